"""What works, and what is refused, while the history gate of a real process is closed."""

import shutil

import pytest
from local_cluster import make_transfer, start_cluster
from retention_settings import format_retention

from harness.cluster import wait_until

SEQUENCER = "sequencer-0"
OPTIONS = ["--sequencers=1", "--verifiers=4", "--observers=0", "--accounts=100"]
SHORT_ID_WINDOW = ["--id-window-after=2s", "--id-window-before=1s"]
PRUNING_SETTINGS = format_retention("1s") + "tuning.snapshot_interval_entries = 500\n"


def commit_new_transfer(cluster, debit=1, credit=2):
    """Returns a committed transfer and its result. A stall can outlast SHORT_ID_WINDOW, which expires an id."""

    def try_transfer():
        (result,) = cluster.submit_transfers(transfer := make_transfer(debit, credit, 1))
        assert result["status"] in ("committed", "expired", "pending"), result
        return result["status"] == "committed" and (transfer, result)

    return wait_until(try_transfer, "a transfer commits")


def wipe_node(cluster, name):
    cluster.kill_nodes(name)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.run_command("cluster", "start", name)


def lose_first_blocks(cluster, last_height=1, keep_retention=False):
    """Prunes at least up to `last_height` on every node, stops the cluster, and by default removes the retention."""
    settings = {path: path.read_text() for path in (cluster.directory / "nodes").glob("*/node.toml")}
    cluster.run_command("cluster", "down")
    for path, text in settings.items():
        path.write_text(PRUNING_SETTINGS + text)
    cluster.run_command("cluster", "up")

    def has_pruned():
        cluster.submit_transfers(*[make_transfer(1, 2, 1) for _ in range(200)])
        return all(cluster.fetch_status(name)["history_start_height"] > last_height for name in cluster.node_names)

    wait_until(has_pruned, "every node has pruned", 120)
    cluster.run_command("cluster", "down")
    if not keep_retention:
        for path, text in settings.items():
            path.write_text(text)


@pytest.fixture(scope="module")
def lossy_cluster(tmp_path_factory):
    """No node holds the block of `lost_payment`. Its tests run in order."""
    with start_cluster(tmp_path_factory.mktemp("lossy"), *OPTIONS, *SHORT_ID_WINDOW) as cluster:
        cluster.lost_payment, result = commit_new_transfer(cluster)
        lose_first_blocks(cluster, result["height"])
        cluster.run_command("cluster", "up")
        yield cluster


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        yield cluster


def test_gateway_pays_through_a_sequencer_that_waits_at_its_gate(lossy_cluster):
    cluster = lossy_cluster
    commit_new_transfer(cluster, 3, 4)
    wipe_node(cluster, SEQUENCER)
    wait_until(lambda: "accept-loss" in (cluster.get_status(SEQUENCER).get("problem") or ""), "the gate is closed")
    wait_until(lambda: cluster.submit_transfers(make_transfer(3, 4, 1))[0]["status"] == "committed", "it commits")
    assert not cluster.fetch_status(SEQUENCER)["ready"]
    assert cluster.send_request("/v1/accounts/3?min_height=0", server=SEQUENCER)[0] == 503


def test_id_in_an_accepted_loss_is_unknown_instead_of_pending(lossy_cluster):
    cluster = lossy_cluster
    end_height = max(cluster.fetch_status(name)["history_start_height"] for name in cluster.list_names("verifier"))
    cluster.run_command("accept-loss", f"--heights=1-{end_height}", "--force")
    wait_until(lambda: all(cluster.get_status(name).get("history_safe") for name in cluster.node_names), "it is read")

    def has_read_loss(name):
        reply = cluster.send_request("/v1/transfers/lookup", {"ids": [cluster.lost_payment["id"]]}, server=name)[1]
        assert reply["results"][0]["status"] in ("pending", "unknown"), name
        return reply["results"][0]["status"] == "unknown"

    # A node is safe once its peers accept the loss, up to a second before it reads its own file.
    wait_until(lambda: all(map(has_read_loss, cluster.node_names)), "every node has read it", 5)
    (result,) = cluster.submit_transfers(cluster.lost_payment)
    assert (result["status"], result.get("reason")) == ("unknown", "history_pruned")


def test_backup_of_a_node_that_has_not_caught_up_since_its_restore_is_refused(cluster):
    """Its log has no gap, and ends below acknowledged blocks, like that of a wiped node that replays."""
    name = "verifier-0"
    cluster.read_block(1, name)
    cluster.run_command("backup", name, "--output=early")
    (result,) = cluster.submit_transfers(make_transfer(1, 2, 1))
    cluster.kill_nodes(*cluster.node_names)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.run_command("restore", name, "--input=early")
    cluster.run_command("cluster", "start", name)
    wait_until(lambda: "handshake" in (cluster.get_status(name).get("problem") or ""), f"{name} waits for its peers")
    cluster.run_command("cluster", "stop", name)
    assert "has not caught up" in cluster.run_failing_command("backup", name, "--output=refused")
    assert cluster.run_json("backup", name, "--output=partial", "--allow-gaps")["height"] < result["height"]

    cluster.run_command("cluster", "up")
    cluster.read_block(result["height"] + 2, name)
    assert cluster.run_json("backup", name, "--output=whole")["height"] >= result["height"]
