"""An observer's account history equals the log, in pages and by time, also after its index is lost."""

import json
import shutil
from pathlib import Path

from local_cluster import wait_until


def read_history(cluster, account, *options):
    entries, position = [], 0
    while position is not None:
        page = cluster.run_json("history", account, "--from", position, *options)
        entries += page["entries"]
        position = page["next"]
    return entries


def test_history_equals_the_feed(start_local_cluster):
    cluster = start_local_cluster("--accounts=200")
    load = cluster.start_command("bench", "--rate=1000", "--duration=4s")
    wait_until(lambda: cluster.run_json("history", 1)["entries"], "load arrives")
    cluster.kill_nodes("observer-0")
    cluster.run_command("cluster", "up")
    assert load.wait() == 0
    cluster.run_command("freeze", 1)
    log = [json.loads(line) for line in cluster.run_command("feed", "--once").stdout.splitlines()]

    def select_entries(account):
        return [entry for entry in log if str(account) in (entry["debit"], entry["credit"])]

    for account in [1, 77, 200]:
        assert read_history(cluster, account, "--limit=500") == select_entries(account)
    assert read_history(cluster, 0) == []

    expected = select_entries(77)
    from_time, to_time = expected[2]["timestamp"], expected[-2]["timestamp"]
    assert read_history(cluster, 77, "--limit=3", "--from-time", from_time, "--to-time", to_time) == [
        entry for entry in expected if from_time <= entry["timestamp"] < to_time
    ]

    cluster.kill_nodes("observer-0")
    shutil.rmtree(Path(cluster.get_nodes()["observer-0"]["data_directory"]) / "history")
    cluster.run_command("cluster", "up")
    wait_until(lambda: cluster.run_command("history", 1, check=False).returncode == 0, "the index is rebuilt")
    assert read_history(cluster, 1, "--limit=10000") == select_entries(1)
