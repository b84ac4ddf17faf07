"""Every page and past balance equals an independent model's, on nodes and through a gateway that some nodes lie to."""

import shutil

import pytest
from history_model import check_accounts, create_model, fetch_page
from local_cluster import start_cluster
from operation_requests import make_operation, open_wallet, submit_for_codes

from harness.cluster import GATEWAY

OBSERVER = "observer-0"


def test_pages_equal_the_model_under_load_and_lies_and_after_a_rebuild(faulty_cluster):
    cluster = faulty_cluster.start_cluster("--sequencers=1", "--observers=1", stakes=[2, 2, 2, 3])
    model = create_model(cluster, seed=1)
    load = cluster.start_command("bench", "--rate=300", "--duration=300s", "--threads=1")
    for lie in ("balance", "absence"):
        cluster.set_faults(["verifier-0", "sequencer-0"], client_lie=lie)
        for _ in range(40):
            model.run_step()
        statuses = check_accounts(cluster, model, [GATEWAY, OBSERVER])
    assert statuses >= {"committed", "rejected", "duplicate_key"}

    cluster.kill_nodes(OBSERVER)
    shutil.rmtree(cluster.get_data_directory(OBSERVER) / "history")
    cluster.run_command("cluster", "up")
    check_accounts(cluster, model, [OBSERVER])
    load.kill()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("pages"), "--sequencers=1", "--verifiers=1", "--accounts=10") as cluster:
        yield cluster


def test_past_balance_needs_an_opened_account_and_a_final_time(cluster):
    assert submit_for_codes(cluster, make_operation("transfer", debit="1", credit="2", amount=1)) == ["committed"]
    time = fetch_page(cluster, GATEWAY, "/v1/accounts/1/history", order="desc")["entries"][0]["timestamp"]
    account = open_wallet(cluster, "1", balance=5)
    for server in (GATEWAY, "verifier-0"):
        for at, message in [
            (time, "did not exist"),
            ("9000-01-01T00:00:00Z", "not final"),
            ("2001-01-01T00:00:00Z", "genesis"),
        ]:
            status_code, reply = cluster.send_request(f"/v1/accounts/{account}?at={at}&fresh=true", server=server)
            assert status_code == 404 and message in reply["detail"], reply


@pytest.mark.parametrize(
    ("path", "name"),
    [
        ("1/history?order=newest", "order"),
        ("1/history?reference=seventeen-letters", "reference"),
        ("1?at=yesterday", "at"),
        ("1?at=2030-01-01T00:00:00Z&proof=true", "proof"),
    ],
)
def test_invalid_parameter_is_named(cluster, path, name):
    status_code, reply = cluster.send_request(f"/v1/accounts/{path}")
    assert status_code == 400 and name in reply["detail"], reply
