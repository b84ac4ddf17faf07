"""What nodes do across epochs: catching up, leaving, recovering, and switching the protocol version."""

import re
import shutil
import subprocess
import time

import pytest
from faulty_cluster import IS_FULL_SCALE, FaultyCluster, check_gap

from harness.cluster import wait_until

# Any cluster without verifiers 0 and 1 has the five sixths of the stake that a change needs.
STAKES = [1, 1, 6, 6, 6]
# More than the 16 proofs of one reply.
SLEPT_EPOCH_COUNT = 50 if IS_FULL_SCALE else 18


@pytest.fixture
def cluster(tmp_path):
    with FaultyCluster(tmp_path) as cluster:
        yield cluster.start_cluster("--sequencers=2", stakes=STAKES)


def list_problem_kinds(cluster, name):
    return [problem["kind"] for problem in cluster.get_status(name).get("problems", [])]


def wait_until_voting(cluster, name, epoch):
    def is_voting():
        status = cluster.get_status(name)
        return status and status["voting"] and status["epoch"] == epoch

    wait_until(is_voting, f"{name} votes in epoch {epoch}")


def start_on_own_machine(cluster, name, has_disk):
    """Runs `name` from a directory that knows only the genesis, as no other process stores proofs in it."""
    directory = cluster.working_directory / name
    shutil.copytree(cluster.directory / "nodes" / name, directory / "nodes" / name)
    for path in cluster.directory.iterdir():
        if path.is_file() and path.name not in ("epochs.bin", "next-epoch.json", "checkpoint"):
            shutil.copy(path, directory)
    if has_disk:
        shutil.copytree(cluster.directory / "data" / name, directory / "data" / name)
    process = subprocess.Popen([cluster.binary, "node", "--name", name, "--dir", directory], stderr=subprocess.DEVNULL)
    cluster.callback(process.wait)
    cluster.callback(process.kill)


def test_node_that_slept_through_every_known_key_and_a_wiped_one_catch_up(cluster):
    cluster.run_command("cluster", "stop", "verifier-0")
    others = [name for name in cluster.node_names if name != "verifier-0"]
    for _ in range(SLEPT_EPOCH_COUNT):
        cluster.run_command("cluster", "rekey", *others)
    cluster.commit_transfer()
    cluster.run_command("cluster", "stop", "verifier-1")

    start = time.monotonic()
    start_on_own_machine(cluster, "verifier-0", has_disk=True)
    start_on_own_machine(cluster, "verifier-1", has_disk=False)
    for name in ["verifier-0", "verifier-1"]:
        wait_until_voting(cluster, name, SLEPT_EPOCH_COUNT)
        seconds = time.monotonic() - start
        print(f"{name} votes after {seconds:.1f} s")
        assert not IS_FULL_SCALE or seconds <= 30
    height = cluster.outcomes[-1][1]["height"]
    assert len({cluster.read_block(height, name)["hash"] for name in ["verifier-0", "verifier-1", "verifier-2"]}) == 1


def test_removed_verifier_gets_no_blocks_and_does_not_count_in_a_quorum(cluster):
    cluster.run_command("cluster", "remove", "verifier-4")
    start_on_own_machine(cluster, "verifier-4", has_disk=True)
    wait_until(lambda: "retired" in list_problem_kinds(cluster, "verifier-4"), "verifier-4 has retired")
    refusal = "belongs to no other member"
    members = [name for name in cluster.node_names if name != "verifier-4"]
    wait_until(lambda: all(refusal in cluster.read_output(name) for name in members), refusal)
    cluster.commit_transfer()
    height = cluster.outcomes[-1][1]["height"]

    # With verifier-4 the rest would hold 14 of 20, and without it they hold 8 of 14.
    cluster.kill_nodes("verifier-3")
    wait_until(lambda: "no_quorum" in list_problem_kinds(cluster, "sequencer-0"), "the log has stopped")
    assert cluster.read_metric("verifier-4", "final_height") < height
    cluster.run_command("cluster", "start", "verifier-3")
    cluster.commit_transfer()


def test_recover_resumes_the_log_in_a_later_epoch(cluster):
    cluster.run_command("cluster", "set-stake", "verifier-2", "12")
    cluster.commit_transfer()
    data_directory = cluster.get_data_directory("verifier-2")
    cluster.kill_nodes("verifier-2")
    shutil.rmtree(data_directory)

    for name in ["verifier-2", "verifier-3"]:
        cluster.run_command("cluster", "stop", name)
        report = cluster.run_json("recover", name, "--accept-risk")
        cluster.run_command("cluster", "start", name)
    assert report["is_complete"] and report["epoch"] == 1
    cluster.check_recovery()


def test_rolling_upgrade_switches_at_one_height_and_a_node_without_the_version_stops(cluster):
    upgraded_names = [name for name in cluster.node_names if name != "verifier-0"]
    version = cluster.fetch_status("verifier-0")["protocol_version"] + 1
    stop_trickle = cluster.start_trickle()
    for name in upgraded_names:
        cluster.run_command("cluster", "stop", name)
        cluster.get_node_path(name, "faults.json").write_text('{"next_protocol_version": true}')
        cluster.run_command("cluster", "start", name)
        wait_until(lambda name=name: cluster.get_status(name).get("ready"), f"{name} is ready")
        status = cluster.fetch_status(name)
        assert (status["protocol_version"], status["latest_protocol_version"]) == (version - 1, version)
    check_gap("longest payment during the restarts", stop_trickle())

    stop_trickle = cluster.start_trickle()
    cluster.run_command("epoch", "propose", "--protocol-version", str(version), "--output", "proposal.json")
    cluster.run_command("epoch", "approve", "proposal.json", "--output", "approval.json")
    cluster.run_command("epoch", "submit", "proposal.json", "approval.json")
    cluster.commit_transfer()
    check_gap("longest payment during the switch", stop_trickle())

    wait_until(lambda: "verifier-0" not in cluster.list_running_nodes(), "verifier-0 has stopped")
    pattern = rf"epoch 1 uses protocol version {version} from height (\d+) on, and this binary speaks versions"
    height = int(re.search(pattern, cluster.read_output("verifier-0"))[1])
    for name in upgraded_names:
        assert [cluster.read_block(it, name)["epoch"] for it in (height - 1, height)] == [0, 1]
        wait_until(lambda name=name: cluster.read_metric(name, "protocol_version") == version, f"{name} has switched")
    cluster.check_outcomes()
