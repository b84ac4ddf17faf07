"""The status names the cause of each `pending` or `unauthorized` result while the log advances."""

import os
import subprocess

import pytest
from local_cluster import make_transfer, start_cluster
from operation_requests import make_operation, send_operations, submit_for_codes
from operator_cluster import GUIDE, GUIDE_STEPS

from harness.cluster import GATEWAY, wait_until
from harness.workload import generate_id


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, "--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=10") as cluster:
        yield cluster


def list_messages(cluster, server, kind):
    return [problem["message"] for problem in cluster.fetch_status(server)["problems"] if problem["kind"] == kind]


def wait_for_message(cluster, server, kind, text):
    wait_until(lambda: text in str(list_messages(cluster, server, kind)), f"{server} reports {kind}: {text}", 20)
    assert cluster.read_metric(server, f'problem{{kind="{kind}"}}') == 1


def set_limit(cluster, limit, value):
    """Runs the steps of "A full capacity" in docs/membership.md, with the keys of all operators in one directory."""
    steps = [GUIDE_STEPS[step] for step in ["Propose a higher limit", "Approve the proposal", "Submit the change"]]
    script = "\n".join(['attestlog() { "$BINARY" "$@"; }', *steps, "rm proposal.json *.approval.json"])
    variables = {"BINARY": cluster.binary, "D": cluster.directory, "NAME": "all", "LIMIT": limit, "VALUE": str(value)}
    subprocess.run(["bash", "-euc", script], cwd=cluster.working_directory, env=os.environ | variables, check=True)


@pytest.mark.parametrize(("share_percent", "text"), [(100, "max_keys = 4 is full"), (50, "its share of max_keys = 4")])
def test_full_key_capacity_is_named_until_the_documented_step_raises_it(cluster, share_percent, text):
    set_limit(cluster, "max_keys", 4)
    set_limit(cluster, "signer_share_percent", share_percent)
    payment, key_count = {"kind": "transfer", "debit": "1", "credit": "2", "amount": 1}, 4 * share_percent // 100
    for index in range(key_count):
        assert not list_messages(cluster, GATEWAY, "capacity_full")
        assert submit_for_codes(cluster, payment, key=f"order-{index}") == ["committed"]
    for server in cluster.server_names:
        wait_for_message(cluster, server, "capacity_full", text)

    assert send_operations(cluster, payment, key="last")[1]["results"][0]["status"] == "pending"
    assert submit_for_codes(cluster, payment, key="order-0") == ["committed"]
    assert "capacity_exceeded" not in str(cluster.fetch_json("/v1/log?from=0")["entries"])
    wait_for_message(cluster, GATEWAY, "pending_results", "capacity for idempotency keys is full")
    assert cluster.fetch_status(GATEWAY)["ready"]
    assert cluster.submit_transfers(make_transfer(3, 4, 1))[0]["status"] == "committed"

    assert "membership.md#a-full-capacity" in next(line for line in GUIDE.splitlines() if "`CapacityLow`" in line)
    set_limit(cluster, "max_keys", 1000)
    assert submit_for_codes(cluster, payment, key="last") == ["committed"]
    assert cluster.fetch_json("/v1/accounts/2")["balance"] == str(1_000_000 + key_count + 1)
    wait_until(
        lambda: not any(list_messages(cluster, server, "capacity_full") for server in cluster.server_names),
        "no server reports a full capacity",
    )


def test_full_hold_and_account_capacities_are_named(cluster):
    set_limit(cluster, "max_accounts", 10)
    set_limit(cluster, "max_holds", 1)
    holds = [make_operation("hold", debit="1", credit="2", amount=1, timeout_seconds=600) for _ in range(2)]
    assert submit_for_codes(cluster, *holds) == ["committed", "capacity_exceeded"]
    for text in ["max_accounts = 10 is full", "max_holds = 1 is full"]:
        wait_for_message(cluster, GATEWAY, "capacity_full", text)


def test_ids_from_a_fast_clock_are_named(cluster):
    assert cluster.submit_transfers(make_transfer(1, 2, 1, id=generate_id(3600)))[0]["status"] == "pending"
    wait_for_message(cluster, GATEWAY, "pending_results", "in the future")


def test_debit_of_an_issuer_without_the_scope_is_named_without_the_account(cluster):
    issuer = "987654321"
    cluster.run_command("open-account", issuer, "--currency=XTS", "--issuer")
    token = cluster.run_command("token", "create", "shop", "--scopes=submit").strip()
    transfer = make_operation("transfer", debit=issuer, credit="1", amount=1)
    assert submit_for_codes(cluster, transfer, token=token) == ["unauthorized"]
    wait_for_message(cluster, GATEWAY, "unauthorized_results", "without the token scope `issue`")
    assert issuer not in cluster.fetch_status(GATEWAY)["problem"]
