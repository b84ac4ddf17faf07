"""Successive wipes of real processes under load.

ATTESTLOG_FULL_SCALE=1 runs them on 30 million entries with the default settings, which needs about 15 GB of disk.
Pass -s to see the times.
"""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import LocalCluster, make_transfer
from retention_settings import format_retention

from harness.cluster import wait_until

IS_FULL_SCALE = bool(os.environ.get("ATTESTLOG_FULL_SCALE"))
ENTRY_COUNT, FILL_RATE, LOAD_RATE = (30_000_000, 200_000, 5_000) if IS_FULL_SCALE else (30_000, 6_000, 200)
TIMEOUT_SECONDS = 900 if IS_FULL_SCALE else 120
SHORT_ID_WINDOW = ["--id-window-after=2s", "--id-window-before=1s"]
# A wiped node downloads a state, and its background backfill does not end within the test.
SLOW_SETTINGS = "[tuning]\nmax_replay_entries = 2000\nbackfill_bytes_per_second = 1"
PRUNING_SETTINGS = format_retention("1s") + "[tuning]\nsnapshot_interval_entries = 1000"


class WipedCluster(LocalCluster):
    def fill_log(self, entry_count, rate):
        """Returns the log's last position."""
        report = self.run_json("bench", f"--rate={rate}", f"--duration={entry_count // rate + 1}s")
        assert report["unresolved_count"] == 0
        return self.submit_transfers(make_transfer(1, 2, 1))[0]["position"]

    def start_load(self, rate):
        arguments = ["bench", f"--rate={rate}", "--duration=30m", "--threads=1", "--clients=1"]
        return self.start_command(*arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def start_together(self, names):
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(lambda name: self.run_command("cluster", "start", name), names))

    def wipe_nodes(self, names):
        self.kill_nodes(*names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name))
        self.start_together(names)

    def wait_for_field(self, names, field):
        wait_until(
            lambda: all(self.get_status(name).get(field) for name in names), f"{names}: {field}", TIMEOUT_SECONDS
        )

    def wait_for_problem(self, name, text):
        return wait_until(
            lambda: text in (problem := self.get_status(name).get("problem") or "") and problem, f"{name}: {text!r}"
        )

    def wipe_until(self, names, field):
        start = time.monotonic()
        self.wipe_nodes(names)
        self.wait_for_field(names, field)
        duration = time.monotonic() - start
        missing_counts = [int(self.read_metric(name, "log_missing_blocks")) for name in names]
        print(f"{', '.join(names)}: {field} after {duration:.1f} s, missing blocks {missing_counts}")
        return duration

    def write_settings(self, name, settings):
        self.get_node_path(name, "node.toml").write_text(f"worker_threads = 2\n{settings}\n")

    def restart_with_settings(self, settings):
        self.run_command("cluster", "down")
        for name, text in settings.items():
            self.write_settings(name, text)
        self.run_command("cluster", "up")

    def restore_node(self, name, backup):
        self.run_command("cluster", "stop", name)
        shutil.rmtree(self.get_data_directory(name))
        self.run_command("restore", name, "--input", backup)

    def check_entries(self, name, last_position):
        wait_until(lambda: self.has_whole_log(name), f"{name} holds the whole log", TIMEOUT_SECONDS)
        audit = self.run_json("audit", "--node", name, "--replay")
        print(f"{name}: {audit}")
        assert audit["valid"] and audit["replayed"] and audit["end_position"] > last_position


@pytest.fixture
def cluster(tmp_path):
    with WipedCluster(tmp_path) as cluster:
        yield cluster


@pytest.mark.timeout(3600 if IS_FULL_SCALE else 600)
def test_every_entry_survives_wipes_of_all_nodes_in_turn_and_in_groups(cluster):
    options = ["--accounts=1000000"] if IS_FULL_SCALE else ["--accounts=1000", *SHORT_ID_WINDOW]
    cluster.start_nodes("--sequencers=2", "--verifiers=7", "--observers=1", *options)
    if not IS_FULL_SCALE:
        cluster.restart_with_settings(dict.fromkeys(cluster.node_names, SLOW_SETTINGS))
    last_position = cluster.fill_log(ENTRY_COUNT, FILL_RATE)
    assert last_position >= ENTRY_COUNT
    first_page = cluster.fetch_json("/v1/log?from=0&limit=100")["entries"]
    cluster.start_load(LOAD_RATE)
    if IS_FULL_SCALE:
        # The id window must pass the burst, or a state sync would download a third of the log with it.
        time.sleep(70)
    verifiers, sequencers = cluster.list_names("verifier"), cluster.list_names("sequencer")

    # While a majority holds the log, a verifier votes before it has backfilled, and again after a restart.
    duration = cluster.wipe_until(verifiers[:1], "voting")
    assert duration < 30 or not IS_FULL_SCALE
    cluster.wipe_until(verifiers[1:3], "voting")
    assert not any(map(cluster.has_whole_log, verifiers[:3]))
    cluster.kill_nodes(*verifiers[:5])
    start = time.monotonic()
    cluster.start_together(verifiers[:3])
    cluster.wait_for_field(verifiers[:3], "voting")
    assert cluster.submit_transfers(make_transfer(1, 2, 1))[0]["status"] in ("committed", "rejected")
    print(f"three backfilling verifiers complete a quorum {time.monotonic() - start:.1f} s after their restart")
    assert not any("checking that" in cluster.read_output(name).rsplit("opened the log")[-1] for name in verifiers[:3])
    cluster.start_together(verifiers[3:5])
    cluster.wait_for_field(verifiers, "voting")

    for name in reversed(cluster.node_names):
        cluster.wipe_until([name], "ready")
    for group in [[*verifiers[:2], sequencers[0]], [*verifiers[2:4], "observer-0"], verifiers[4:6]]:
        cluster.wipe_until(group, "ready")
    cluster.wipe_until([verifiers[6], sequencers[1]], "ready")

    cluster.wait_for_field(cluster.node_names, "history_safe")
    assert cluster.run_json("compare")["history_safe"]
    holders = [name for name in verifiers if cluster.has_whole_log(name)]
    assert len(holders) >= 4
    assert cluster.fetch_json("/v1/log?from=0&limit=100", server=holders[0])["entries"] == first_page
    for name in verifiers if IS_FULL_SCALE else holders[:1]:
        cluster.check_entries(name, last_position)


def test_first_block_survives_when_each_node_is_wiped_once_the_last_has_rejoined(cluster):
    """It uses only the settings of release 0.1.0, which loses the block."""
    cluster.start_nodes("--sequencers=1", "--verifiers=4", "--accounts=1000", *SHORT_ID_WINDOW)
    cluster.restart_with_settings(dict.fromkeys(cluster.node_names, SLOW_SETTINGS))
    first_hash = cluster.read_block(1)["hash"]
    cluster.fill_log(12_000, 6_000)
    for name in cluster.node_names:
        cluster.wipe_until([name], "voting" if cluster.stakes[name] else "ready")
    holders = [name for name in cluster.node_names if cluster.has_whole_log(name)]
    assert holders, "no node holds the first block"
    assert cluster.read_block(1, holders[0])["hash"] == first_hash


@pytest.fixture(scope="module")
def pruned_cluster(tmp_path_factory):
    """The verifiers and the sequencer have pruned past the backup `early`, and two observers hold the whole log.

    Its tests run in order, and each leaves less of that.
    """
    with WipedCluster(tmp_path_factory.mktemp("pruned")) as cluster:
        cluster.start_nodes("--sequencers=1", "--verifiers=4", "--observers=2", "--accounts=1000", *SHORT_ID_WINDOW)
        cluster.fill_log(1_000, 1_000)
        cluster.early_height = cluster.run_json("backup", "observer-0", "--output=early")["height"]
        pruning_names = [*cluster.list_names("verifier"), "sequencer-0"]
        settings = dict.fromkeys(cluster.node_names, SLOW_SETTINGS) | dict.fromkeys(pruning_names, PRUNING_SETTINGS)
        cluster.restart_with_settings(settings)
        cluster.start_load(500)
        min_height = cluster.early_height + 100
        wait_until(
            lambda: all(cluster.get_status(name).get("history_start_height", 0) > min_height for name in pruning_names),
            "the verifiers have pruned",
        )
        yield cluster


def test_pruned_heights_delay_no_vote_and_survive_wipes_of_both_observers(pruned_cluster):
    cluster = pruned_cluster
    cluster.wipe_until(["verifier-3"], "voting")
    for name in ["observer-0", "observer-1"]:
        cluster.wipe_until([name], "ready")
        assert cluster.has_whole_log(name)
    cluster.wait_for_field(cluster.node_names, "history_safe")


def test_pruned_backup_restored_without_retention_is_backfilled(pruned_cluster):
    cluster = pruned_cluster
    cluster.run_command("backup", "verifier-0", "--output=pruned")
    cluster.restore_node("verifier-2", "pruned")
    cluster.write_settings("verifier-2", "")
    cluster.start_together(["verifier-2"])

    def is_complete():
        is_reported = cluster.get_status("verifier-2") and cluster.read_metric("verifier-2", "log_missing_blocks") == 0
        assert not is_reported or cluster.has_whole_log("verifier-2")
        return is_reported

    wait_until(is_complete, "verifier-2 has backfilled")
    cluster.check_entries("verifier-2", 1_000)


def test_lost_range_is_named_and_gates_a_wiped_node_until_it_is_accepted(pruned_cluster):
    cluster = pruned_cluster
    cluster.run_command("cluster", "down")
    for name in cluster.node_names:
        cluster.write_settings(name, "")
    for name in ["verifier-2", "observer-1"]:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.restore_node("observer-0", "early")
    cluster.start_together(["verifier-2"])
    wait_until(lambda: cluster.get_status("verifier-2"), "verifier-2 answers")
    assert cluster.read_metric("verifier-2", "log_missing_blocks") > 0
    cluster.start_together([name for name in cluster.server_names if name != "verifier-2"])

    # Only observer-0 had the blocks below the lost range.
    assert cluster.read_block(1, "verifier-0")["height"] == 1
    # A node names a wider range until every peer has stated its holdings, whereas `compare` asks all of them.
    pattern = rf"no reachable node holds heights {cluster.early_height + 1} to (\d+);"

    def match_lost_range():
        match = re.search(pattern, cluster.try_command("compare").stderr)
        return match and match[0] in (cluster.get_status("verifier-2").get("problem") or "") and match

    description, last_height = wait_until(match_lost_range, "compare and verifier-2 name the lost range").group(0, 1)
    heights = f"{cluster.early_height + 1}-{last_height}"
    assert f"accept-loss --heights {heights}`" in cluster.wait_for_problem("verifier-2", description)
    cluster.wait_for_problem("verifier-0", description)
    assert not cluster.fetch_status("verifier-2")["ready"] and not cluster.fetch_status("verifier-0")["history_safe"]
    comparison = cluster.try_command("compare", "--json")
    assert comparison.returncode == 1 and description in comparison.stderr
    assert not json.loads(comparison.stdout)["identical"]

    assert "holds blocks" in cluster.run_failing_command("accept-loss", "--heights=1-5")
    assert "above the final height" in cluster.run_failing_command("accept-loss", "--heights=900000000-900000001")
    assert cluster.run_json("accept-loss", "--heights", heights)["nodes"] == cluster.node_names
    cluster.wait_for_field(["verifier-2"], "voting")
    cluster.wait_for_field(cluster.node_names, "history_safe")
    assert cluster.run_json("compare")["identical"]
    # `history_safe` needs only a majority to hold each block, and a backup needs this node to.
    wait_until(lambda: cluster.read_metric("verifier-0", "log_missing_blocks") == 0, "verifier-0 has backfilled")
    backup = cluster.run_json("backup", "verifier-0", "--output=after-loss")
    assert backup["missing_ranges"] == [[cluster.early_height + 1, int(last_height)]]
    assert backup["has_state"] and not backup["may_lack_final_entries"]
    cluster.wipe_until(["verifier-1"], "voting")
