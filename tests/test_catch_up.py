"""Catch-up, repair, retention, backup and recovery on real processes."""

import shutil
import subprocess
from datetime import datetime, timedelta

import pytest
from local_cluster import LocalCluster
from retention_settings import format_archives, format_retention, list_block_objects

from harness.cluster import wait_until

NODE = "verifier-3"
VERIFIERS = [f"verifier-{index}" for index in range(4)]
LOAD_RATE = 1000


class CatchUpCluster(LocalCluster):
    """Two sequencers and four verifiers with a short id window, for tests under a light load."""

    def start_cluster(self):
        options = ["--accounts=200000", "--id-window-after=3s", "--id-window-before=1s"]
        return self.start_nodes("--sequencers=2", "--verifiers=4", *options)

    def start_load(self):
        arguments = ["bench", f"--rate={LOAD_RATE}", "--duration=10m", "--threads=1", "--clients=1"]
        self.start_command(*arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def stop_node(self, name, *, wipe=False, settings=None):
        self.run_command("cluster", "stop", name)
        if wipe:
            shutil.rmtree(self.get_data_directory(name))
        if settings is not None:
            self.get_node_path(name, "node.toml").write_text(f"worker_threads = 2\n{settings}\n")

    def start_node(self, name):
        self.run_command("cluster", "start", name)

    def wait_for_seconds_of_log(self, seconds):
        """Waits until the block timestamps have advanced by `seconds`."""

        def get_time():
            return datetime.fromisoformat(self.wait_until_ready("verifier-0")["timestamp"])

        end = get_time() + timedelta(seconds=seconds)
        wait_until(lambda: get_time() >= end, f"the log has advanced by {seconds} s")

    def wait_for_status(self, name, condition, description):
        return wait_until(
            lambda: (status := self.get_status(name)) and condition(status) and status, f"{name} {description}"
        )

    def wait_until_ready(self, name):
        return self.wait_for_status(name, lambda status: status["ready"], "is ready")

    def wait_for_output(self, name, message, count=1):
        wait_until(lambda: self.read_output(name).count(message) >= count, f"{name} logs {message!r}")

    def wait_until_voting(self, name):
        """Also checks that the node agrees with verifier-0."""
        status = self.wait_for_status(name, lambda status: status["voting"], "votes")
        block = self.read_block(status["height"], "verifier-0")
        assert (block["hash"], block["state_root"]) == (status["chain_head"], status["state_root"])

    def check_rejoined(self, name):
        """Checks that quorums form with the node's votes, and that its own log is complete and replays."""
        self.wait_until_voting(name)
        self.stop_node("verifier-1")
        self.wait_for_seconds_of_log(1)
        self.wait_for_status(name, lambda status: status["history_start_height"] == 1, "has backfilled")
        assert not any("throttling a peer" in self.read_output(node) for node in self.node_names)
        audit = self.run_json("audit", "--node", name, "--replay")
        assert audit["valid"] and audit["replayed"] and audit["end_position"] > 0

    def list_segments(self, directory):
        return sorted((directory / "segments").glob("*.segment"))


@pytest.fixture
def cluster(tmp_path):
    with CatchUpCluster(tmp_path) as cluster:
        cluster.start_cluster().start_load()
        yield cluster


@pytest.mark.parametrize("wipe", [False, True], ids=["far_behind", "wiped"])
def test_verifier_downloads_the_state_and_backfills(cluster, wipe):
    cluster.wait_for_seconds_of_log(1)
    cluster.stop_node(NODE, wipe=wipe, settings="[tuning]\nmax_replay_entries = 5000")
    cluster.wait_for_seconds_of_log(7)
    cluster.start_node(NODE)
    cluster.check_rejoined(NODE)
    assert "installed the state" in cluster.read_output(NODE)
    cluster.wait_for_output(NODE, "backfilled the log")


def test_verifier_and_sequencer_catch_up_at_once(cluster):
    names = [NODE, "sequencer-1"]
    for name in names:
        cluster.stop_node(name, wipe=True, settings="[tuning]\nmax_replay_entries = 5000")
    cluster.wait_for_seconds_of_log(6)
    for name in names:
        cluster.start_node(name)
    cluster.wait_until_ready("sequencer-1")
    cluster.stop_node("sequencer-0")
    cluster.check_rejoined(NODE)
    assert all("installed the state" in cluster.read_output(name) for name in names)


def kill_after_message(cluster, message):
    """Starts NODE, and kills it once it logs `message` again. Returns False if it got the whole log without that."""
    count = cluster.read_output(NODE).count(message)

    def has_logged():
        return cluster.read_output(NODE).count(message) > count

    cluster.start_node(NODE)
    wait_until(lambda: has_logged() or cluster.has_whole_log(NODE), f"{NODE} logs {message!r}")
    cluster.kill_nodes(NODE)
    return has_logged()


def test_verifier_killed_in_each_phase_finishes_later(cluster):
    # Slow servers make each phase long enough to be seen.
    for name in VERIFIERS[:3]:
        cluster.stop_node(name, settings="[tuning]\nserve_bytes_per_second = 150000")
        cluster.start_node(name)
        cluster.wait_until_voting(name)
    cluster.stop_node(NODE, wipe=True, settings="[tuning]\nmax_replay_entries = 50000")
    cluster.wait_for_seconds_of_log(6)
    # Each block costs a replay 100 entries, so a shorter log would need no download.
    cluster.wait_for_status(VERIFIERS[0], lambda status: status["height"] > 600, "has over 600 blocks")
    for message in ["downloading the state height", "stored the state", "backfilling the log"]:
        # A phase can take under 100 ms. If the previous kill came too late, the node has finished this one too.
        if not kill_after_message(cluster, message):
            cluster.start_node(NODE)
            cluster.wait_until_ready(NODE)
            assert cluster.run_json("audit", "--node", NODE, "--replay")["valid"]
            cluster.stop_node(NODE, wipe=True)
            assert kill_after_message(cluster, message), f"a wiped node did not log {message!r}"
    for name in VERIFIERS[:3]:
        cluster.stop_node(name, settings="")
        cluster.start_node(name)
    cluster.start_node(NODE)
    cluster.check_rejoined(NODE)


def test_flipped_bit_in_an_old_segment_is_repaired(cluster):
    data_directory = cluster.get_data_directory(NODE)
    wait_until(lambda: cluster.list_segments(data_directory), "a segment is sealed")
    cluster.stop_node(NODE)
    path = cluster.list_segments(data_directory)[0]
    content = bytearray(path.read_bytes())
    content[len(content) // 3] ^= 1
    path.write_bytes(content)
    assert "height" in cluster.run_failing_command("audit", "--node", NODE)
    cluster.start_node(NODE)
    cluster.wait_for_output(NODE, "the log is damaged")
    cluster.check_rejoined(NODE)


def test_pruned_log_is_audited_from_its_archive_and_a_wiped_node_gives_up_on_it(cluster):
    archive = cluster.working_directory / "archive"
    for name in cluster.node_names:
        settings = format_retention("1s", [archive] if name == "verifier-0" else [], is_writer=True)
        cluster.stop_node(name, settings=f"{settings}[tuning]\nsnapshot_interval_entries = 2000")
        cluster.start_node(name)
        cluster.wait_until_ready(name)
    for name in cluster.node_names:
        cluster.wait_for_status(name, lambda status: status["history_start_height"] > 1, "has pruned")
    mount_point = cluster.working_directory / "mount"
    cluster.stop_node(NODE, wipe=True, settings=format_archives([mount_point]))
    cluster.start_node(NODE)
    cluster.wait_until_voting(NODE)
    cluster.wait_for_output(NODE, "postponed the backfill")
    assert "ERROR" not in cluster.read_output(NODE)
    assert "invalid catch-up reply" not in cluster.read_output(NODE)
    backup = cluster.working_directory / "backup"
    assert "lacks heights 1 to" in cluster.run_failing_command("backup", NODE, "--output", backup)
    assert not cluster.wait_until_ready(NODE)["history_safe"]
    mount_point.symlink_to(archive)
    cluster.wait_for_status(NODE, lambda status: status["history_safe"], "lists the archive")
    wait_until(lambda: cluster.send_request("/v1/blocks/1", server=NODE)[0] == 200, f"{NODE} reads the archive")

    cluster.stop_node("verifier-0", wipe=True)
    audit = cluster.run_json("audit", "--archive", archive, "--replay")
    assert audit["valid"] and audit["replayed"] and audit["height"] > 0

    cluster.start_node("verifier-0")
    height = cluster.wait_until_ready("verifier-0")["height"]
    wait_until(lambda: list_block_objects(archive, height + 1), "verifier-0 archives again")

    snapshot_directory = cluster.get_data_directory("verifier-0") / "snapshots"
    snapshot_directory.rename(cluster.working_directory / "snapshots")
    status = cluster.wait_for_status("verifier-0", lambda status: "snapshot" in status.get("problem", ""), "reports it")
    assert "maintenance" in [problem["kind"] for problem in status["problems"]]


def test_online_backup_is_auditable_and_its_restore_is_amnesiac(cluster):
    cluster.wait_for_seconds_of_log(2)
    backup = cluster.working_directory / "backup"
    height = cluster.run_json("backup", NODE, "--output", backup)["height"]
    assert cluster.run_json("audit", "--archive", backup, "--replay")["height"] == height > 0
    cluster.wait_for_seconds_of_log(1)

    cluster.stop_node(NODE)
    assert "already holds a log" in cluster.run_failing_command("restore", NODE, "--input", backup)
    shutil.rmtree(cluster.get_data_directory(NODE))
    assert cluster.run_json("restore", NODE, "--input", backup)["height"] == height
    cluster.start_node(NODE)
    cluster.check_rejoined(NODE)
    assert "restored from a backup" in cluster.read_output(NODE)


def test_recover_resumes_the_log_after_half_of_the_stake_lost_its_disks(cluster):
    cluster.wait_for_seconds_of_log(2)
    backup = cluster.working_directory / "backup"
    cluster.run_command("backup", "verifier-2", "--output", backup)
    cluster.wait_for_seconds_of_log(1)
    names = ["verifier-2", "verifier-3"]
    for name in names:
        cluster.stop_node(name, wipe=True)
    cluster.run_command("restore", "verifier-2", "--input", backup)
    before = cluster.fetch_status("verifier-0")
    for name in names:
        cluster.start_node(name)
    for name in names:
        cluster.wait_for_status(name, lambda status: "stake 2 of 4" in status.get("problem", ""), "lacks a quorum")

    assert "must be stopped" in cluster.run_failing_command("recover", "verifier-2", "--accept-risk")
    assert "no verifier named" in cluster.run_failing_command("recover", "sequencer-0", "--accept-risk")
    cluster.stop_node("verifier-2")
    assert "--accept-risk" in cluster.run_failing_command("recover", "verifier-2")
    for name in reversed(VERIFIERS[:3]):
        cluster.stop_node(name)
        report = cluster.run_json("recover", name, "--accept-risk")
        assert report["is_complete"] == (name == "verifier-0")
        cluster.start_node(name)

    # verifier-3 has not approved, and rejoins by the normal rule.
    cluster.wait_until_voting("verifier-2")
    cluster.check_rejoined("verifier-3")
    assert cluster.fetch_json(f"/v1/blocks/{before['height']}", server="verifier-3")["hash"] == before["chain_head"]


def test_wiped_nodes_that_will_download_the_state_do_not_build_the_genesis_state(tmp_path):
    """A node asks its peers first only with 2 million accounts, and a last block that is 20 s old."""
    with CatchUpCluster(tmp_path) as cluster:
        cluster.start_nodes("--sequencers=2", "--verifiers=1", "--observers=1", "--accounts=2000000")
        cluster.wait_for_seconds_of_log(21)
        for name in ["sequencer-1", "observer-0"]:
            cluster.stop_node(name, wipe=True, settings="[tuning]\nmax_replay_entries = 1000")
            cluster.start_node(name)
            cluster.wait_until_ready(name)
            output = cluster.read_output(name)
            assert "installed the state" in output and output.count("loaded the state") == 1
