"""Ids whose window has passed: expired, older than the genesis, or pruned. The tests share a cluster, in order."""

import json
import time
from uuid import UUID

import pytest
from attestlog import Client, Genesis, Operation, ProofVerifier
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from retention_settings import format_retention

from harness.cluster import GATEWAY, wait_until
from harness.workload import generate_id

RETENTION_SETTINGS = format_retention("1s") + "tuning.snapshot_interval_entries = 100\n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = [*SMALL_CLUSTER_OPTIONS, "--id-window-after=3s", "--id-window-before=1s"]
    with start_cluster(tmp_path_factory.mktemp("old-ids"), *options) as cluster:
        yield cluster


def create_dated_transfer(cluster, seconds_after_genesis):
    offset_seconds = cluster.genesis["timestamp_us"] / 1e6 + seconds_after_genesis - time.time()
    return make_transfer(5, 6, 1, id=generate_id(offset_seconds))


def create_python_client(cluster, with_nodes):
    node_urls = [url for name, url in cluster.urls.items() if with_nodes and name != GATEWAY]
    genesis, token = Genesis.load_file(cluster.directory / "genesis.json"), cluster.token
    return Client(
        genesis, gateway_urls=[cluster.urls[GATEWAY]], gateway_token=token, node_urls=node_urls, node_token=token
    )


def convert_transfer(transfer):
    return Operation(UUID(transfer["id"]), *(int(transfer[name]) for name in ("debit", "credit", "amount")))


def collect_answers(cluster, transfer):
    """Resends and looks up `transfer` through every client. Returns the distinct statuses with their reasons."""
    fields = [f"--{name}={transfer[name]}" for name in ("id", "debit", "credit", "amount")]
    results = [
        *cluster.submit_transfers(transfer),
        cluster.send_request(f"/v1/transfers/{transfer['id']}")[1],
        *cluster.fetch_json("/v1/transfers/lookup", {"ids": [transfer["id"]]})["results"],
        json.loads(cluster.try_command("transfer", *fields, "--json").stdout),
        json.loads(cluster.try_command("lookup", transfer["id"], "--json").stdout),
    ]
    answers = {(result["status"], result.get("reason")) for result in results}
    for with_nodes in (False, True):
        client, operation = create_python_client(cluster, with_nodes), convert_transfer(transfer)
        outcomes = [client.submit_operation(operation), *client.look_up_outcomes([operation.id])]
        answers |= {(outcome.status, outcome.reason) for outcome in outcomes}
    return answers


def test_expired_needs_statements_from_verifiers(cluster):
    transfer = create_dated_transfer(cluster, 0.01)
    path = f"/v1/transfers/{transfer['id']}"
    wait_until(lambda: cluster.send_request(path)[1].get("status") == "expired", "the id expires")
    wait_until(lambda: "absence" in cluster.fetch_json(path, server="verifier-0"), "a verifier signs the absence")
    assert cluster.fetch_json(path, server="verifier-0")["status"] == "pending"

    assert collect_answers(cluster, transfer) == {("expired", None)}
    outcome = create_python_client(cluster, with_nodes=False).submit_operation(convert_transfer(transfer))
    assert ProofVerifier(Genesis.load_file(cluster.directory / "genesis.json")).is_expired(outcome.id, outcome.absence)


@pytest.mark.parametrize("seconds_after_genesis", [-86_400, -0.5])
def test_id_older_than_the_genesis_is_unknown(cluster, seconds_after_genesis):
    transfer = create_dated_transfer(cluster, seconds_after_genesis)
    path = f"/v1/transfers/{transfer['id']}"
    wait_until(lambda: cluster.send_request(path)[1].get("status") in ("unknown", "expired"), "the window passes")
    assert collect_answers(cluster, transfer) == {("unknown", "before_genesis")}


def prune_history(cluster, names, height):
    cluster.run_command("cluster", "down")
    for name in names:
        path = cluster.get_node_path(name, "node.toml")
        path.write_text(RETENTION_SETTINGS + path.read_text())
    cluster.run_command("cluster", "up")
    load = cluster.start_command("bench", "--rate=200", "--duration=300s")
    for name in names:
        wait_until(lambda name=name: cluster.fetch_status(name)["history_start_height"] > height, f"{name} prunes")
    load.kill()


def test_pruned_id_is_found_on_an_observer_and_unknown_without_one(cluster):
    results = []
    while [result["status"] for result in results] != ["committed"]:
        results = cluster.submit_transfers(transfer := make_transfer(7, 8, 9))
    prune_history(cluster, [name for name in cluster.node_names if name != "observer-0"], results[0]["height"])
    assert collect_answers(cluster, transfer) == {("committed", None)}
    prune_history(cluster, ["observer-0"], results[0]["height"])
    # `unknown` needs the answer of every node.
    path = f"/v1/transfers/{transfer['id']}"

    def is_unknown(name):
        status = cluster.send_request(path, server=name)[1].get("status")
        assert status in ("unknown", "pending", 503), name
        return status == "unknown"

    for name in cluster.node_names:
        wait_until(lambda name=name: is_unknown(name), name)
    assert collect_answers(cluster, transfer) == {("unknown", "history_pruned")}
