"""Recovery after every node but the observer was restored from an older backup."""

import shutil

import pytest
from local_cluster import make_transfer, start_cluster

from harness.cluster import wait_until

OBSERVER = "observer-0"
VERIFIERS = [f"verifier-{index}" for index in range(4)]
RESTORED_NODES = [*VERIFIERS, "sequencer-0", "sequencer-1"]


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, "--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=100") as cluster:
        yield cluster


def lose_payment(cluster, filler_count=0):
    """Commits a payment after a backup and restores every node but the observer. Returns it and its result."""
    backup = cluster.working_directory / "backup"
    cluster.read_block(cluster.submit_transfers(make_transfer(1, 2, 1))[0]["height"] + 2, OBSERVER)
    backup_height = cluster.run_json("backup", OBSERVER, "--output", backup)["height"]
    for _ in range(filler_count):
        cluster.submit_transfers(make_transfer(1, 2, 1))
    # A shorter gap is replayed at once, whatever max_replay_entries is.
    while cluster.submit_transfers(make_transfer(1, 2, 1))[0]["height"] < backup_height + 300:
        pass
    payment = make_transfer(3, 4, 250)
    (result,) = cluster.submit_transfers(payment)
    assert result["status"] == "committed"
    cluster.read_block(result["height"] + 2, OBSERVER)
    cluster.kill_nodes(*RESTORED_NODES)
    for name in RESTORED_NODES:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.run_command("restore", name, "--input", backup)
    return payment, result


def check_payment_survived(cluster, payment, result):
    for name in VERIFIERS:
        wait_until(lambda name=name: (cluster.get_status(name) or {}).get("voting"), f"{name} votes")
    new_payment = make_transfer(5, 6, 1)
    wait_until(lambda: cluster.submit_transfers(new_payment)[0]["status"] == "committed", "a new payment commits")
    assert cluster.submit_transfers(new_payment)[0]["position"] == result["position"] + 1
    for name in ["verifier-3", OBSERVER]:
        path = f"/v1/transfers/{payment['id']}?min_height={result['height']}"
        wait_until(lambda name=name, path=path: cluster.send_request(path, server=name)[0] == 200, "the lookup works")
        found = cluster.fetch_json(path, server=name)
        assert (found["status"], found["position"]) == ("committed", result["position"])


@pytest.mark.parametrize("max_replay_entries", [None, 1000], ids=["replay", "state-sync"])
def test_documented_procedure_keeps_the_payment_that_only_the_observer_holds(cluster, max_replay_entries):
    if max_replay_entries:
        cluster.apply_tuning(max_replay_entries=max_replay_entries)
    # Each filler takes a block, so that the lost blocks span several replies.
    payment, result = lose_payment(cluster, filler_count=200)
    for name in RESTORED_NODES:
        cluster.run_command("cluster", "start", name)
    for name in VERIFIERS[:3]:
        cluster.run_command("cluster", "stop", name)
        cluster.run_command("recover", name, "--accept-risk")
        cluster.run_command("cluster", "start", name)
    check_payment_survived(cluster, payment, result)
    has_synced_state = any("installed the state" in cluster.read_output(name) for name in RESTORED_NODES)
    assert has_synced_state == bool(max_replay_entries)


def test_recover_asks_an_observer_that_is_not_ready(cluster):
    payment, result = lose_payment(cluster)
    cluster.run_command("cluster", "stop", OBSERVER)
    cluster.run_command("cluster", "start", OBSERVER)
    assert not wait_until(lambda: cluster.get_status(OBSERVER), "the observer answers")["ready"]
    assert f"held by {OBSERVER}" in cluster.run_failing_command("recover", VERIFIERS[0])
    for name in VERIFIERS[:3]:
        # Scripts for release 0.3.0 pass --last-view.
        reply = cluster.run_json("recover", name, "--last-view=40", "--accept-risk")
        assert reply["height"] > result["height"]
    cluster.run_command("cluster", "up")
    check_payment_survived(cluster, payment, result)


def test_recovered_cluster_waits_for_a_stopped_observer_whose_disk_recover_read(cluster):
    payment, result = lose_payment(cluster)
    cluster.run_command("cluster", "stop", OBSERVER)
    observer_directory = cluster.get_data_directory(OBSERVER)
    moved_directory = observer_directory.rename(cluster.working_directory / "moved")
    assert f"not consulted: {OBSERVER}" in cluster.run_failing_command("recover", VERIFIERS[0])
    moved_directory.rename(observer_directory)
    for name in VERIFIERS[:3]:
        cluster.run_command("recover", name, "--accept-risk")
    for name in RESTORED_NODES:
        cluster.run_command("cluster", "start", name)
    wait_until(lambda: (cluster.get_status(VERIFIERS[0]) or {}).get("view", 0) > 2, "two views have failed")
    cluster.run_command("cluster", "start", OBSERVER)
    check_payment_survived(cluster, payment, result)
