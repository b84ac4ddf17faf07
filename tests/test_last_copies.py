"""Verifier 5 alone keeps the blocks that the other nodes prune."""

import pytest
from local_cluster import make_transfer, start_cluster
from retention_settings import format_retention
from test_history_gate import PRUNING_SETTINGS, SHORT_ID_WINDOW, commit_new_transfer

from harness.cluster import wait_until

FULL_NODE = "verifier-5"
OPTIONS = ["--sequencers=1", "--verifiers=6", "--observers=0", "--accounts=100", *SHORT_ID_WINDOW]


def wait_until_pruned(cluster, names):
    _, result = commit_new_transfer(cluster)

    def has_pruned():
        cluster.submit_transfers(*[make_transfer(1, 2, 1) for _ in range(200)])
        return all(cluster.fetch_status(name)["history_start_height"] > result["height"] for name in names)

    wait_until(has_pruned, f"{names} have pruned")


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        cluster.run_command("cluster", "down")
        for path in [cluster.get_node_path(name, "node.toml") for name in cluster.node_names if name != FULL_NODE]:
            path.write_text(PRUNING_SETTINGS + path.read_text())
        cluster.run_command("cluster", "up")
        yield cluster


def test_dead_verifier_leaves_a_pruning_cluster_after_every_node_restarted(cluster):
    others = [name for name in cluster.node_names if name != "verifier-4"]
    wait_until_pruned(cluster, [name for name in others if name != FULL_NODE])
    cluster.kill_nodes(*cluster.node_names)
    for name in others:
        cluster.run_command("cluster", "start", name)
    cluster.run_command("cluster", "remove", "verifier-4")
    wait_until(lambda: all(cluster.get_status(name).get("history_safe") for name in others), "the others are safe")


def test_deleted_snapshots_are_replaced_before_the_interval_has_passed(cluster):
    name = "verifier-0"
    wait_until_pruned(cluster, [name])
    cluster.run_command("cluster", "stop", name)
    path = cluster.get_node_path(name, "node.toml")
    path.write_text(path.read_text().replace(PRUNING_SETTINGS, format_retention("1s")))
    cluster.run_command("cluster", "start", name)
    wait_until(lambda: cluster.get_status(name).get("voting"), f"{name} votes")
    directory = cluster.get_data_directory(name) / "snapshots"
    for path in directory.glob("*.snapshot"):
        path.unlink()
    wait_until(lambda: list(directory.glob("*.snapshot")), "a new snapshot exists", 30)
