"""A read reflects every earlier receipt of any client, or fails."""

import csv
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster

from harness.cluster import GATEWAY, SECOND_GATEWAY, Cluster, wait_until
from harness.partition import ProxyNetwork
from harness.second_gateway import run_second_gateway

OBSERVER = "observer-0"
OPT_OUT_HINT = "min_height=0 still answers"


def pay(cluster, credit, server=GATEWAY):
    """Commits one unit to `credit`, and returns the result."""
    (result,) = cluster.fetch_json("/v1/transfers", {"transfers": [make_transfer(1, credit, 1)]}, server)["results"]
    assert result["status"] == "committed"
    return result


def check_reads(cluster, server, receipt, credit, balance, read_index, query=""):
    """Checks one kind of read, because the first read raises the server's height for the others."""

    def fetch(path, body=None):
        return cluster.fetch_json(f"{path}{'&' if '?' in path else '?'}{query}", body, server)

    checks = [
        lambda: int(fetch(f"/v1/accounts/{credit}")["balance"]) == balance,
        lambda: int(fetch(f"/v1/accounts/{credit}?proof=true")["balance"]) == balance,
        lambda: fetch(f"/v1/transfers/{receipt['id']}")["status"] == "committed",
        lambda: fetch("/v1/transfers/lookup", {"ids": [receipt["id"]]})["results"][0]["status"] == "committed",
        lambda: fetch(f"/v1/blocks/{receipt['height']}")["height"] == receipt["height"],
        lambda: [entry["id"] for entry in fetch(f"/v1/log?from={receipt['position']}")["entries"]] == [receipt["id"]],
    ]
    if server in (GATEWAY, SECOND_GATEWAY, OBSERVER):
        checks.append(lambda: fetch(f"/v1/accounts/{credit}/history")["entries"][-1]["id"] == receipt["id"])
    assert checks[read_index % len(checks)](), f"read {read_index % len(checks)} of {server} is stale"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The peers talk through proxies that a test can cut."""
    directory = tmp_path_factory.mktemp("fresh")
    with start_cluster(directory, *SMALL_CLUSTER_OPTIONS) as cluster:
        cluster.network = ProxyNetwork(cluster)
        with cluster.network.route_peers(), run_second_gateway(cluster, directory / "gateway-2.log"):
            yield cluster


@contextmanager
def isolate_nodes(cluster, *names):
    """The nodes stay `ready`, and clients still reach them."""
    others = [name for name in cluster.node_names if name not in names]
    cluster.network.cut_links = {link for name in names for other in others for link in [(name, other), (other, name)]}
    try:
        yield
    finally:
        cluster.network.cut_links = set()
    height = pay(cluster, 2)["height"]
    for name in names:
        cluster.read_block(height, name)


class DistantNetwork(ProxyNetwork):
    def wait_for_link(self, link):
        time.sleep(0.15)


def create_distant_client(cluster, network, cleanup):
    """Returns a view of `cluster` in which every node but the observer is behind `network`, and no disk is local."""
    addresses = {
        addresses["client"]: network.start_proxy(("client", name), addresses["client"], cleanup)
        for name, addresses in cluster.addresses["nodes"].items()
        if name != OBSERVER
    }
    directory = cluster.create_linked_directory(addresses, cleanup)
    (directory / "data").unlink()
    return Cluster(directory, cluster.binary, cluster.working_directory)


def read_exported_ids(client, path, *options):
    client.run_command("export", "transfers", "--output", path, *options)
    with path.open() as file:
        return [row["id"] for row in csv.DictReader(file)]


def test_gateway_reflects_the_receipts_of_another_gateway(cluster):
    for index in range(140):
        payer, reader = [GATEWAY, SECOND_GATEWAY][:: 1 if index % 2 else -1]
        check_reads(cluster, reader, pay(cluster, 10, payer), 10, 1_000_001 + index, index)


def test_node_runs_the_round_for_its_caller(cluster):
    for index in range(42 * 3):
        server = ["verifier-1", "sequencer-0", OBSERVER][index // 42]
        check_reads(cluster, server, pay(cluster, 11), 11, 1_000_001 + index, index, "fresh=true")


def test_tools_read_past_a_near_stale_observer(cluster, tmp_path):
    with isolate_nodes(cluster, OBSERVER), ExitStack() as cleanup:
        client = create_distant_client(cluster, DistantNetwork(cluster), cleanup)
        for index in range(3):
            receipt = pay(cluster, 12)
            assert int(client.run_json("balance", 12)["balance"]) == 1_000_001 + index
            assert read_exported_ids(client, tmp_path / "log.csv")[-1] == receipt["id"]
            assert json.loads(client.run_command("feed", "--once").splitlines()[-1])["id"] == receipt["id"]


def test_tools_fail_if_they_reach_only_a_stale_node(cluster, tmp_path):
    export = ["export", "transfers", "--output", tmp_path / "log.csv"]
    observer_url = ["--url", cluster.urls[OBSERVER]]
    old_id = pay(cluster, 13)["id"]
    cluster.fetch_json("/v1/accounts/13?min_height=" + str(pay(cluster, 2)["height"]), server=OBSERVER)
    with isolate_nodes(cluster, OBSERVER), ExitStack() as cleanup:
        new_id = pay(cluster, 13)["id"]
        network = ProxyNetwork(cluster)
        network.cut_links = {("client", name) for name in cluster.node_names}
        cleanup.callback(network.cut_links.clear)
        client = create_distant_client(cluster, network, cleanup)
        commands = [
            *((client, command) for command in (export, ["feed", "--once"], ["balance", 13], ["audit"])),
            *((client, command) for command in (["lookup", new_id], ["history", 13], [*export, *observer_url])),
            (client, ["export", "balances", "--output", tmp_path / "balances.csv"]),
            (cluster, [*export, "--node", OBSERVER]),
        ]
        with ThreadPoolExecutor(len(commands)) as pool:
            for result in pool.map(lambda item: item[0].try_command(*item[1]), commands):
                assert result.returncode == 1 and "--min-height 0" in result.stderr, result

        assert client.run_json("balance", 13, "--min-height", 0)["balance"] == "1000001"
        for options in ([], observer_url):
            ids = read_exported_ids(client, tmp_path / "log.csv", "--min-height", 0, *options)
            assert old_id in ids and new_id not in ids


def test_only_fresh_reads_need_a_quorum(cluster):
    pay(cluster, 14)
    with isolate_nodes(cluster, OBSERVER):
        status_code, problem = cluster.send_request("/v1/accounts/14?fresh=true", server=OBSERVER)
        assert status_code == 503 and OPT_OUT_HINT in problem["detail"]
        assert cluster.send_request("/v1/accounts/14", server=OBSERVER)[0] == 200

    with cluster.pause_process("verifier-0"):
        status_code, problem = cluster.send_request("/v1/accounts/14")
        assert status_code == 503 and OPT_OUT_HINT in problem["detail"] and "6 of 9" in problem["detail"]
        assert cluster.fetch_json("/v1/accounts/14?min_height=0")["balance"] == "1000001"
        assert cluster.send_request("/v1/status")[0] == 200
    assert cluster.fetch_json("/v1/accounts/14")["balance"] == "1000001"


def test_wiped_verifiers_do_not_count(tmp_path):
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        pay(cluster, 2)
        cluster.kill_nodes("verifier-0")
        shutil.rmtree(cluster.get_data_directory("verifier-0"))
        cluster.run_command("cluster", "start", "verifier-0")
        wait_until(lambda: cluster.get_status("verifier-0"), "verifier-0 answers")
        status_code, problem = cluster.send_request("/v1/accounts/2")
        assert status_code == 503 and "6 of 9" in problem["detail"]


def test_stopped_cluster_is_read_only_if_its_disks_hold_a_quorum(tmp_path):
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        old_id = pay(cluster, 2)["id"]
        cluster.read_block(pay(cluster, 2)["height"], OBSERVER)
        cluster.run_command("cluster", "stop", OBSERVER)
        receipt = pay(cluster, 2)
        cluster.read_block(receipt["height"], "verifier-0")
        cluster.run_command("cluster", "down")
        assert read_exported_ids(cluster, tmp_path / "log.csv")[-1] == receipt["id"]

        for name in set(cluster.node_names) - {OBSERVER}:
            shutil.rmtree(cluster.get_data_directory(name))
        assert "--min-height 0" in cluster.run_failing_command("export", "transfers", "--output", "log.csv")
        ids = read_exported_ids(cluster, tmp_path / "log.csv", "--min-height", 0)
        assert old_id in ids and receipt["id"] not in ids


def test_reads_are_fresh_with_a_block_interval_and_across_a_restart(tmp_path):
    with (
        start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS, "--block-interval=200ms") as cluster,
        run_second_gateway(cluster, tmp_path / "gateway-2.log"),
    ):
        for index in range(7):
            check_reads(cluster, SECOND_GATEWAY, pay(cluster, 10), 10, 1_000_001 + index, index)
        pay(cluster, 10)
        cluster.kill_nodes(*cluster.server_names)
        cluster.run_command("cluster", "up")
        assert cluster.fetch_json("/v1/accounts/10", server=SECOND_GATEWAY)["balance"] == "1000008"


@pytest.mark.parametrize("is_longer", [False, True], ids=["shorter", "longer"])
def test_running_gateway_does_not_serve_a_restored_log(tmp_path, is_longer):
    """While the restored log overtakes the old one, the gateway is paused, so that it sees no lower block."""
    data_directory, backup_directory = tmp_path / "cluster/data", tmp_path / "backup"
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        cluster.run_command("cluster", "down")
        shutil.copytree(data_directory, backup_directory)
        cluster.run_command("cluster", "up")
        if not is_longer:
            cluster.run_command("bench", "--rate=500", "--duration=2s")
        lost_height = pay(cluster, 2)["height"]
        cluster.kill_nodes(*cluster.node_names)
        gateway_pid = cluster.get_pids()[GATEWAY]
        os.kill(gateway_pid, signal.SIGSTOP)
        with ExitStack() as resume:
            resume.callback(os.kill, gateway_pid, signal.SIGCONT)
            cluster.roll_back_machines(backup_directory)
            for name in cluster.node_names:
                cluster.run_command("cluster", "start", name)
            while is_longer and cluster.get_status(OBSERVER).get("height", 0) < lost_height + 100:
                cluster.run_command("bench", "--rate=500", "--duration=1s")

        def has_stopped():
            for path in ("/v1/accounts/2", "/v1/accounts/2?min_height=0"):
                assert cluster.send_request(path)[0] == 503
            return "log_changed" in [problem["kind"] for problem in cluster.fetch_status(GATEWAY).get("problems", [])]

        wait_until(has_stopped, "the gateway names the cause")
        status_code, problem = cluster.send_request("/v1/transfers", {"transfers": [make_transfer(1, 2, 1)]})
        assert status_code == 503 and "restored from an older backup" in problem["detail"]
        cluster.run_command("cluster", "stop", GATEWAY)
        cluster.run_command("cluster", "up")
        assert pay(cluster, 2)["status"] == "committed"
