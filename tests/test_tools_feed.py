"""The feed resumes exactly, and both followers stop when the log no longer extends what they delivered."""

import json
import shutil
import signal
import subprocess

import pytest
from local_cluster import start_cluster

from harness.cluster import wait_until

CLUSTER_OPTIONS = ["--sequencers=1", "--verifiers=4", "--accounts=1000"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("feed"), *CLUSTER_OPTIONS) as cluster:
        yield cluster


def make_payment(cluster):
    return cluster.run_json("transfer", "--debit=1", "--credit=2", "--amount=1")["position"]


def read_positions(path):
    """A rotated file may end in a partial line, which the next file has whole."""
    return [json.loads(line)["position"] for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def copy_and_truncate(path, rotated_path):
    shutil.copy(path, rotated_path)
    path.write_text("")


@pytest.mark.parametrize("rotate", [shutil.move, copy_and_truncate])
def test_rotations_and_kills_under_load_lose_and_repeat_nothing(cluster, tmp_path, rotate):
    path, first_position = tmp_path / "feed.jsonl", make_payment(cluster)
    rotated_paths = [tmp_path / f"old-{index}.jsonl" for index in range(12)]
    arguments = ["feed", "--output", path, "--from", first_position]
    load = cluster.start_command("bench", "--rate=2000", "--duration=10m")
    feed = cluster.start_command(*arguments)
    try:
        for index, rotated_path in enumerate(rotated_paths):
            wait_until(lambda: read_positions(path), "the feed writes to a new file", timeout=30)
            if index % 3:
                rotate(path, rotated_path)
            if index % 3 != 1:
                feed.kill()
                feed.wait()
                if not index % 3:
                    rotate(path, rotated_path)
                feed = cluster.start_command(*arguments)
    finally:
        for process in [load, feed]:
            process.kill()
            process.wait()
    last_position = make_payment(cluster)
    cluster.run_command(*arguments, "--once")
    positions = [position for file_path in [*rotated_paths, path] for position in read_positions(file_path)]
    assert positions[-1] >= last_position and positions == list(range(first_position, positions[-1] + 1))


def test_from_now_survives_a_kill_before_its_first_entry_and_deletion(cluster, tmp_path):
    path = tmp_path / "feed.jsonl"
    arguments = ["feed", "--output", path, "--from=now"]
    feed = cluster.start_command(*arguments, "--report-lag=1ms", stderr=subprocess.PIPE)
    assert b"lag_p50_ms" in feed.stderr.readline()
    feed.kill()
    feed.wait()
    position = make_payment(cluster)
    cluster.run_command(*arguments, "--once")
    assert read_positions(path)[-1:] == [position]

    path.unlink()
    position = make_payment(cluster)
    feed = cluster.start_command(*arguments)
    for expected in [position, position + 1]:
        assert wait_until(lambda: read_positions(path), "the feed creates its file again", timeout=30) == [expected]
        # The feed stops after a deletion if its write overlapped the last read.
        assert read_positions(path) == [expected]
        path.unlink()
        make_payment(cluster)
    wait_until(lambda: read_positions(path), "the feed creates its file again", timeout=30)
    feed.send_signal(signal.SIGTERM)
    assert feed.wait() == 0 and read_positions(path) == [position + 2]


def test_file_of_the_first_release_continues(cluster, tmp_path):
    path, first_position = tmp_path / "feed.jsonl", make_payment(cluster)
    make_payment(cluster)
    entries = map(json.loads, cluster.run_command("feed", "--once", "--from", first_position).splitlines())
    entries = [{name: value for name, value in entry.items() if name != "currency"} for entry in entries]
    released_text = "".join(json.dumps(entry, separators=(",", ":")) + "\n" for entry in entries)[:-1]
    path.write_text(released_text)
    last_position = make_payment(cluster)
    cluster.run_command("feed", "--once", "--output", path)
    assert path.read_text().startswith(released_text)
    assert read_positions(path) == list(range(first_position, last_position + 1))


def test_followers_stop_when_the_log_is_restored_or_foreign(cluster, tmp_path, postgres_server):
    path, data, backup = tmp_path / "feed.jsonl", tmp_path / "cluster/data", tmp_path / "backup"
    followers = [["feed", "--output", path], ["sink", "--database", postgres_server.url]]
    with start_cluster(tmp_path, *CLUSTER_OPTIONS) as restored:
        make_payment(restored)
        restored.run_command("cluster", "down")
        shutil.copytree(data, backup)
        restored.run_command("cluster", "up")
        # Enough blocks that the restored log stays shorter for minutes.
        restored.run_command("bench", "--rate=500", "--duration=3s")
        last_position = make_payment(restored)
        for arguments in followers:
            restored.run_command(*arguments, "--once")
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
        processes = [restored.start_command(*arguments, **options) for arguments in followers]
        stream = restored.start_command("feed", "--from", last_position, **options | {"stdout": subprocess.PIPE})
        assert stream.stdout.readline()
        restored.run_command("cluster", "down")
        restored.roll_back_machines(backup)
        restored.run_command("cluster", "up")
        for process in [*processes, stream]:
            assert "restored from an older backup" in process.communicate(timeout=60)[1] and process.returncode == 1
        assert read_positions(path) == list(range(last_position + 1))

        # With the output rotated away, only the cursor knows what was delivered.
        path.unlink()
        for is_longer in [False, True]:
            if is_longer:
                height = int(postgres_server.run_query("SELECT height FROM attestlog_entries_cursor")[0])
                load = restored.start_command("bench", "--rate=1000", "--duration=10m")
                restored.read_block(height + 100)
                load.kill()
            for arguments in followers:
                assert "restored from an older backup" in restored.run_failing_command(*arguments, "--once")
    for arguments in followers:
        assert "belongs to the cluster" in cluster.run_failing_command(*arguments, "--once")
    assert read_positions(path) == []
