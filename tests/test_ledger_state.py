"""Holds, limits and full runs of keys survive snapshots, state sync and replay."""

import csv
import re
import shutil
import time

import pytest
from local_cluster import start_cluster
from operation_requests import make_operation, read_account, submit_for_codes, submit_operations

from harness.cluster import wait_until

RUN_KEY_COUNT = 32_768
# The load generator uses only funded wallets of the currency that has the most.
ACCOUNTS = (
    "id,currency,balance,kind,frozen,min_balance,max_balance\n"
    "1,KES,-40,wallet,,-100,\n2,KES,0,wallet,debit,,50\n3,KES,0,wallet,,,\n"
) + "".join(f"{account},XTS,1000000,wallet,,,\n" for account in range(10, 1010))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ledger-state")
    (directory / "accounts.csv").write_text(ACCOUNTS)
    with start_cluster(directory, "--sequencers=1", "--verifiers=4", "--accounts-file=accounts.csv") as cluster:
        cluster.apply_tuning(snapshot_interval_entries=20_000, max_replay_entries=20_000)
        yield cluster


def read_usage(cluster, name, resource):
    """Returns 0 until the node has reported it."""
    text = cluster.send_raw_request(name, "/metrics")[2].decode()
    match = re.search(rf'^attestlog_capacity_used{{resource="{resource}",scope="total"}} (\d+)$', text, re.MULTILINE)
    return int(match[1]) if match else 0


def send_load(cluster, *options):
    report = cluster.run_json("bench", "--unlinked", "--drain-timeout=5m", *options)
    assert report["unresolved_count"] == 0
    return report


def test_genesis_limits_and_freezes_apply(cluster):
    transfers = [(1, 3, 61), (1, 2, 51), (2, 3, 1), (1, 2, 50)]
    operations = [
        make_operation("transfer", debit=debit, credit=credit, amount=amount) for debit, credit, amount in transfers
    ]
    codes = submit_for_codes(cluster, *operations)
    assert codes == ["insufficient_funds", "balance_limit_exceeded", "account_frozen", "committed"]
    cluster.run_command("export", "balances", "--height=0", "--output=genesis.csv")


def test_key_of_a_full_run_and_a_hold_survive_a_state_sync_and_a_restart(cluster):
    hold = make_operation("hold", debit=1, credit=3, amount=7, timeout_seconds=86_400)
    retry = {name: value for name, value in hold.items() if name != "id"}
    results = submit_operations(cluster, hold, key="first")
    assert results[0]["status"] == "committed"
    while read_usage(cluster, "sequencer-0", "keys") <= RUN_KEY_COUNT:
        send_load(cluster, "--rate=12000", "--duration=3s", "--keys", "--hold-share=0.2", "--open-holds=2000")
    send_load(cluster, "--rate=200", "--duration=1s", "--keys", "--hold-share=0.2", "--open-holds=5", "--gateway")

    wait_until(lambda: cluster.get_status("verifier-0").get("history_safe"), "verifier-0 may be emptied")
    cluster.kill_nodes("verifier-0")
    shutil.rmtree(cluster.get_data_directory("verifier-0"))
    cluster.run_command("cluster", "up")
    wait_until(lambda: cluster.get_status("verifier-0").get("voting"), "verifier-0 votes")
    assert "installed the state" in cluster.read_output("verifier-0")
    # No quorum forms now unless the wiped verifier finds the key.
    cluster.kill_nodes("verifier-1")
    assert submit_operations(cluster, retry, key="first") == results

    wait_until(
        lambda: list((cluster.get_data_directory("sequencer-0") / "snapshots").glob("*.snapshot")), "a snapshot exists"
    )
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")
    assert submit_operations(cluster, retry, key="first") == results
    assert read_account(cluster, 1, "held", "min_balance") == ("7", "-100")
    assert submit_for_codes(cluster, make_operation("capture", hold_id=results[0]["id"])) == ["committed"]
    assert cluster.run_json("audit", "--node=sequencer-0", "--replay")["valid"]


def test_holds_that_expire_in_one_second_are_all_released(cluster):
    def list_committed(kind):
        cluster.run_command("export", "transfers", "--output=log.csv")
        with (cluster.working_directory / "log.csv").open() as file:
            return [row for row in csv.DictReader(file) if (row["kind"], row["status"]) == (kind, "committed")]

    earlier_ids = {row["id"] for row in list_committed("hold")}
    options = ["--hold-share=1", "--open-holds=1000000", f"--holds-expire-at={time.time() + 3}"]
    send_load(cluster, "--rate=5000", "--duration=1s", *options)
    hold_ids = sorted({row["id"] for row in list_committed("hold")} - earlier_ids)
    assert hold_ids
    wait_until(
        lambda: sorted(row["hold_id"] for row in list_committed("expire_hold")) == hold_ids, "each is released once"
    )
