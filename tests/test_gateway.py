"""The gateway in front of a real cluster. Input errors are tested in crates/gateway/tests."""

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster

from harness.cluster import wait_until
from harness.workload import generate_id


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("gateway"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


def list_statuses(results):
    return [result.get("reason", result["status"]) for result in results]


def read_account_if_ready(cluster):
    status_code, reply = cluster.send_request("/v1/accounts/1")
    return None if status_code == 503 else reply


def test_results_keep_the_order_and_balances_follow(cluster):
    transfers = [
        make_transfer(1, 2, 250, code=7, reference="ab" * 16),
        make_transfer(1, 2, 0),
        make_transfer(1, 1, 5),
        make_transfer(1, 2, 5, linked=True),
        make_transfer(1, 2, 2**64 - 1),
        make_transfer(1, 999, 5),
    ]
    results = cluster.submit_transfers(*transfers)
    assert [result["id"] for result in results] == [transfer["id"] for transfer in transfers]
    expected = ["committed", "zero_amount", "same_account", "linked_failed", "insufficient_funds", "unknown_account"]
    assert list_statuses(results) == expected
    assert set(results[0]) == {"id", "status", "position", "height"}
    assert cluster.fetch_json("/v1/accounts/2")["balance"] == "1000250"

    for server in cluster.urls:
        query = f"from={results[0]['position']}&limit=6&min_height={results[-1]['height']}"
        entries = cluster.fetch_json(f"/v1/log?{query}", server=server)["entries"]
        assert [entry["reason"] or entry["status"] for entry in entries] == expected
        assert (entries[0]["code"], entries[0]["reference"]) == (7, "ab" * 16)


def test_repeated_id_returns_the_first_outcome_or_a_conflict(cluster):
    transfer = make_transfer(3, 4, 10)
    [first] = cluster.submit_transfers(transfer)
    assert cluster.submit_transfers(transfer) == [first]
    [conflict] = cluster.submit_transfers(transfer | {"amount": "11"})
    assert (conflict["status"], conflict["position"]) == ("conflict", first["position"])
    assert conflict["entry"]["amount"] == "10"
    assert transfer["id"].replace("-", "") in conflict["receipt"]
    assert cluster.fetch_json("/v1/accounts/4")["balance"] == "1000010"


def test_unsent_and_future_ids_are_pending(cluster):
    assert cluster.fetch_json(f"/v1/transfers/{generate_id()}")["status"] == "pending"
    assert list_statuses(cluster.submit_transfers(make_transfer(5, 6, 1, id=generate_id(3600)))) == ["pending"]


def test_relayed_envelope_is_checked_and_applied_once(cluster):
    [result] = cluster.submit_transfers(make_transfer(7, 8, 1))
    block = cluster.fetch_json(f"/v1/blocks/{result['height']}?body=true")
    assert block["entry_count"] == 1
    envelope = block["block"][len(block["header"]) : -2]

    [relayed] = cluster.fetch_json("/v1/envelopes", {"envelope": envelope})["results"]
    assert (relayed["status"], relayed["position"]) == ("committed", result["position"])
    assert relayed["receipt"]
    status_code, problem = cluster.send_request("/v1/envelopes", {"envelope": "ffff" + envelope[4:]})
    assert (status_code, "signer 65535" in problem["detail"]) == (403, True)
    assert cluster.fetch_json("/v1/accounts/8")["balance"] == "1000001"


def test_reads_match_the_nodes(cluster):
    results = cluster.submit_transfers(make_transfer(9, 10, 1), make_transfer(10, 9, 2))
    height = results[-1]["height"]
    lookups = cluster.fetch_json("/v1/transfers/lookup", {"ids": [result["id"] for result in results]})
    assert lookups["results"] == results
    block = cluster.fetch_json(f"/v1/blocks/{height}?min_height={height}", server="verifier-1")
    assert cluster.fetch_json(f"/v1/heights?time={block['timestamp']}&min_height={height + 1}")["hash"] == block["hash"]
    assert cluster.fetch_json("/v1/accounts/9?proof=true")["proof"]
    assert cluster.send_request("/v1/accounts/999")[0] == 404
    assert cluster.send_request(f"/v1/blocks/{10**12}")[0] == 404
    assert cluster.send_request(f"/v1/accounts/9?min_height={10**12}")[0] == 503


def test_read_height_does_not_decrease_across_a_restart(cluster):
    status = cluster.fetch_json("/v1/status")
    assert (status["name"], status["ready"]) == ("gateway", True)
    cluster.run_command("cluster", "stop", "gateway")
    assert "the gateway has stopped" in (cluster.directory / "gateway" / "output.log").read_text()
    cluster.run_command("cluster", "start", "gateway")
    first_read = wait_until(lambda: read_account_if_ready(cluster), "the gateway answers a read")
    assert first_read["height"] > status["height"]


def test_history_lists_the_entries_of_an_account(cluster):
    results = cluster.submit_transfers(make_transfer(11, 12, 1), make_transfer(12, 11, 2))
    history = cluster.fetch_json("/v1/accounts/11/history")["entries"]
    assert [entry["position"] for entry in history] == [result["position"] for result in results]


def test_id_from_just_before_the_genesis_commits_within_its_window(start_local_cluster):
    transfer = make_transfer(1, 2, 5, id=generate_id(offset_seconds=-1))
    cluster = start_local_cluster("--accounts=10", "--id-window-after=600s")
    assert cluster.fetch_json(f"/v1/transfers/{transfer['id']}")["status"] == "pending"
    assert list_statuses(cluster.submit_transfers(transfer)) == ["committed"]
