"""No reply says something false about money: overload after a submission, and linked groups that differ."""

import http.client
import json
from contextlib import ExitStack, closing

import pytest
from attestlog import Client, Genesis, Signer, create_transfer
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("replies"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


def test_burst_of_large_replies_gets_no_refusal(cluster):
    """The requests finish together, and each has too many receipts for its reply to be built inline."""
    request_count, transfer_count = 900, 65
    bodies = [
        json.dumps({"transfers": [make_transfer(1, 2, 1) for _ in range(transfer_count)]}) for _ in range(request_count)
    ]
    with ExitStack() as open_connections:
        connections = []
        with ExitStack() as pause:
            for name in cluster.list_names("sequencer"):
                pause.enter_context(cluster.pause_process(name))
            for body in bodies:
                connection = http.client.HTTPConnection(cluster.get_http_address(GATEWAY), timeout=120)
                connections.append(open_connections.enter_context(closing(connection)))
                connection.request(
                    "POST", "/v1/transfers?receipts=true", body, {"Authorization": f"Bearer {cluster.token}"}
                )
            wait_until(
                lambda: cluster.read_metric(GATEWAY, "gateway_in_flight_operations") == request_count * transfer_count,
                "the gateway has admitted every transfer",
            )
        assert {connection.getresponse().status for connection in connections} == {200}


def test_group_with_a_new_fee_id_is_a_conflict_that_shows_the_paid_fee(cluster):
    payment, fee = make_transfer(3, 4, 100, linked=True), make_transfer(3, 5, 7)
    first_results = cluster.submit_transfers(payment, fee)
    reply = cluster.fetch_json("/v1/transfers", {"transfers": [payment, make_transfer(3, 5, 7)]})
    assert [(result["status"], result.get("group_differs")) for result in reply["results"]] == [("conflict", True)] * 2
    assert [result["entry"]["status"] for result in reply["results"]] == ["committed", "rejected"]
    [paid_fee] = [linked["entry"] for linked in reply["linked_entries"]]
    assert (paid_fee["id"], paid_fee["status"]) == (fee["id"], "committed")

    assert cluster.submit_transfers(payment, fee) == first_results
    [fee_alone] = cluster.submit_transfers(fee)
    assert fee_alone.items() >= (first_results[1] | {"group_differs": True}).items()
    assert cluster.fetch_json("/v1/accounts/5")["balance"] == "1000007"


@pytest.mark.parametrize("has_signer", [False, True], ids=["transfers", "envelopes"])
@pytest.mark.parametrize("amount", [100, 2**63], ids=["committed", "rejected"])
def test_python_client_shows_every_difference_of_a_group(cluster, has_signer, amount):
    genesis = Genesis.load_file(cluster.directory / "genesis.json")
    signer = Signer.load_file(genesis, cluster.directory / "client/operator.key") if has_signer else None
    client = Client(genesis, gateway_urls=[cluster.urls[GATEWAY]], gateway_token=cluster.token, signer=signer)
    payment, fee = create_transfer(6, 7, amount, linked=True), create_transfer(6, 8, 2, linked=True)
    tax = create_transfer(6, 9, 1)
    first_outcomes = client.submit_operations([payment, fee, tax])
    balance = client.read_account(6).balance
    for group in (
        [payment, fee, create_transfer(6, 9, 1)],
        [create_transfer(6, 7, 100, linked=True), fee, tax],
        [payment, create_transfer(6, 9, 3, linked=True), fee, tax],
        [payment, tax],
        [fee, payment, tax],
        [payment, fee._replace(linked=False)],
    ):
        for outcomes in (client.submit_operations(group), client.look_up_outcomes(group)):
            assert {(outcome.status, outcome.group_differs) for outcome in outcomes} == {("conflict", True)}, group
    suffix_status = "committed" if amount == 100 else "conflict"
    assert {(item.status, item.group_differs) for item in client.submit_operations([fee, tax])} == {
        (suffix_status, True)
    }
    repeated = [(item.status, item.entry, item.group_differs) for item in client.submit_operations([payment, fee, tax])]
    assert repeated == [(outcome.status, outcome.entry, False) for outcome in first_outcomes]
    assert client.read_account(6).balance == balance
