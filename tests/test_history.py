"""An account's history equals the log, in pages and by time, also after a kill, a gap or retention."""

import json
import re
import shutil

from history_model import remove_balance
from retention_settings import format_retention

from harness.cluster import wait_until

OBSERVER = "--node=observer-0"


def read_history(cluster, account, *options):
    entries, position = [], 0
    while position is not None:
        page = cluster.run_json("history", account, "--from", position, *options)
        entries += map(remove_balance, page["entries"])
        position = page["next"]
    return entries


def read_log(cluster):
    """A history has no `currency`, since it is of one account."""
    entries = map(json.loads, cluster.run_command("feed", "--once").splitlines())
    return [{name: value for name, value in entry.items() if name != "currency"} for entry in entries]


def select_entries(log, account):
    return [entry for entry in log if str(account) in (entry["debit"], entry["credit"])]


def commit_operation(cluster, *arguments):
    """Returns the operation's id. Repeats the command if a stall has outlasted the id window of 2 s."""

    def try_command():
        result = cluster.try_command(*arguments, "--json")
        reply = json.loads(result.stdout or "{}")
        assert reply.get("status") in ("committed", "expired"), result
        return reply["status"] == "committed" and reply["id"]

    return wait_until(try_command, f"{arguments} commits")


def restart_observer(cluster, settings):
    cluster.run_command("cluster", "stop", "observer-0")
    cluster.get_node_path("observer-0", "node.toml").write_text(settings)
    cluster.run_command("cluster", "up")


def test_history_equals_the_feed(start_local_cluster):
    cluster = start_local_cluster("--accounts=200")
    load = cluster.start_command("bench", "--rate=1000", "--duration=4s")
    wait_until(lambda: cluster.run_json("history", 1)["entries"], "load arrives")
    cluster.kill_nodes("observer-0")
    cluster.run_command("cluster", "up")
    assert load.wait() == 0
    cluster.run_command("freeze", 1)
    log = read_log(cluster)

    for account in [1, 77, 200]:
        for source in [[], [OBSERVER]]:
            assert read_history(cluster, account, "--limit=500", *source) == select_entries(log, account)
    assert read_history(cluster, 0) == []

    # The traffic is random and skewed, so a given account may have too few entries to fill a page.
    account = next(account for account in range(77, 201) if len(select_entries(log, account)) >= 10)
    expected = select_entries(log, account)
    from_time, to_time = expected[2]["timestamp"], expected[-2]["timestamp"]
    assert read_history(cluster, account, "--limit=3", "--from-time", from_time, "--to-time", to_time) == [
        entry for entry in expected if from_time <= entry["timestamp"] < to_time
    ]

    cluster.kill_nodes("observer-0")
    shutil.rmtree(cluster.get_data_directory("observer-0") / "history")
    cluster.run_command("cluster", "up")
    wait_until(lambda: cluster.try_command("history", 1, OBSERVER).returncode == 0, "the index is rebuilt")
    assert read_history(cluster, 1, OBSERVER, "--limit=10000") == select_entries(log, 1)


def test_history_refuses_a_gap_until_it_is_backfilled(start_local_cluster):
    cluster = start_local_cluster("--accounts=200", "--id-window-after=2s", "--id-window-before=1s")
    cluster.run_command("cluster", "stop", "observer-0")
    cluster.run_command("bench", "--rate=1000", "--duration=8s")
    # The observer downloads the state and the id window, and at this rate nearly no older block.
    restart_observer(cluster, "[tuning]\nmax_replay_entries = 1000\nbackfill_bytes_per_second = 1\n")
    commit_operation(cluster, "freeze", 1)
    log = read_log(cluster)

    assert read_history(cluster, 1, OBSERVER, "--from-time", log[-1]["timestamp"]) == log[-1:]
    assert re.search(
        "not indexed yet|cannot read the log", cluster.run_failing_command("history", 77, OBSERVER, "--limit=10000")
    )
    restart_observer(cluster, "")
    wait_until(lambda: cluster.try_command("history", 77, OBSERVER).returncode == 0, "the gap is backfilled")
    assert read_history(cluster, 77, OBSERVER, "--limit=10000") == select_entries(log, 77)


def test_history_names_the_time_from_which_retention_has_kept_it(start_local_cluster):
    cluster = start_local_cluster("--accounts=200", "--id-window-after=2s", "--id-window-before=1s")
    restart_observer(cluster, format_retention("1s") + "[tuning]\nsnapshot_interval_entries = 100\n")
    load = cluster.start_command("bench", "--rate=200", "--duration=120s")
    pattern = re.compile(r"retention has removed .* history after \d{4}-")
    wait_until(lambda: pattern.search(cluster.try_command("history", 1, OBSERVER).stderr), "pruning begins")
    load.kill()

    freeze_id = commit_operation(cluster, "freeze", 1)
    [entry] = [entry for entry in read_log(cluster) if entry["id"] == freeze_id]
    assert entry in read_history(cluster, 1, OBSERVER, "--from-time", entry["timestamp"])


def test_observer_answers_for_a_period_that_the_verifiers_have_pruned(start_local_cluster):
    cluster = start_local_cluster("--accounts=200", "--id-window-after=2s", "--id-window-before=1s")
    first_id = commit_operation(cluster, "transfer", "--debit=1", "--credit=2", "--amount=1")
    verifiers = [f"verifier-{index}" for index in range(4)]
    cluster.run_command("cluster", "down")
    for name in verifiers:
        settings = format_retention("1s") + "[tuning]\nsnapshot_interval_entries = 100\n"
        cluster.get_node_path(name, "node.toml").write_text(settings)
    cluster.run_command("cluster", "up")
    load = cluster.start_command("bench", "--rate=200", "--duration=120s")

    def is_pruned(name):
        return "retention has removed" in cluster.try_command("history", 1, "--node", name).stderr

    wait_until(lambda: all(map(is_pruned, verifiers)), "every verifier has pruned")
    load.kill()
    assert cluster.run_json("history", 1, "--limit=1")["entries"][0]["id"] == first_id
