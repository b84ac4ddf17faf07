"""The tools on a disk that lags, a node that is behind, a log that every node has pruned, and a restored log."""

import json
import shutil
import signal
import subprocess
from contextlib import contextmanager

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from proof_checks import look_up_receipt, renew_documents
from retention_settings import format_retention
from test_history_gate import OPTIONS, SHORT_ID_WINDOW, lose_first_blocks
from test_tools_import_batches import Payroll
from test_tools_sink import RunningSink

from harness.cluster import wait_until

NODE = "observer-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("lagging"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


@pytest.fixture(scope="module", params=[True, False], ids=["retention", "removed_retention"])
def pruned_cluster(tmp_path_factory, request):
    with start_cluster(tmp_path_factory.mktemp("pruned"), *OPTIONS, *SHORT_ID_WINDOW) as cluster:
        height = commit_payment(cluster, "verifier-0")
        [entry] = cluster.fetch_json("/v1/log?from=0&limit=1")["entries"]
        cluster.pruned_receipt = look_up_receipt(cluster, entry["id"])
        lose_first_blocks(cluster, height, keep_retention=request.param)
        cluster.run_command("cluster", "up")
        yield cluster


@contextmanager
def suspend_pruning(cluster):
    """Otherwise slow commands outlast the retention of the test's own payment."""

    def replace_retention(old_age, new_age):
        cluster.run_command("cluster", "down")
        for path in cluster.directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text().replace(format_retention(old_age), format_retention(new_age)))
        cluster.run_command("cluster", "up")

    replace_retention("1s", "1h")
    try:
        yield
    finally:
        replace_retention("1h", "1s")


def commit_payment(cluster, name=NODE):
    """Returns the payment's height as soon as the node `name` serves it."""
    height = cluster.submit_transfers(make_transfer(1, 2, 1))[0]["height"]
    cluster.read_block(height, name)
    return height


@pytest.mark.parametrize("name", [NODE, "verifier-1", "sequencer-1"])
def test_backup_and_audit_include_what_the_node_has_just_served(cluster, tmp_path, name):
    for index in range(5):
        height = commit_payment(cluster, name)
        assert cluster.run_json("backup", name, "--output", tmp_path / str(index))["height"] >= height
        height = commit_payment(cluster, name)
        assert cluster.run_json("audit", "--node", name, "--min-height", height)["height"] >= height


def test_backup_without_a_token_includes_the_last_payment(cluster, tmp_path):
    token_path = cluster.directory / "client/token"
    for index in range(3):
        height = commit_payment(cluster)
        moved_path = token_path.rename(tmp_path / "token")
        try:
            assert cluster.run_json("backup", NODE, "--output", tmp_path / str(index))["height"] >= height
        finally:
            moved_path.rename(token_path)


def test_node_that_is_behind_gives_no_backup_and_is_not_called_invalid(cluster, tmp_path):
    commit_payment(cluster)
    cluster.run_command("cluster", "stop", NODE)
    height = commit_payment(cluster, "verifier-0")
    assert "may lack final entries" in cluster.run_failing_command("backup", NODE, "--output", tmp_path)
    assert cluster.run_json("backup", NODE, "--output", tmp_path, "--allow-gaps")["height"] < height
    error = cluster.run_failing_command("audit", "--node", NODE, "--min-height", height)
    assert "it is behind" in error and "invalid" not in error
    assert "is invalid" in cluster.run_failing_command("audit", "--archive", tmp_path, "--min-height", height)

    audit = cluster.start_command("audit", "--node", NODE, "--min-height", height)
    cluster.run_command("cluster", "start", NODE)
    assert audit.wait() == 0


@pytest.mark.parametrize("to_time", ["9999-12-31T23:59:59Z", "9999-12-31T23:59:59.9999999999-23:59"])
def test_times_at_the_extremes_are_accepted(cluster, to_time):
    height, from_time = commit_payment(cluster, "verifier-0"), "0001-01-01T00:00:00Z"
    for server in ["gateway", "verifier-0"]:
        page = cluster.fetch_json(f"/v1/accounts/1/history?from_time={from_time}&to_time={to_time}", server=server)
        assert page["entries"][-1]["height"] == height
        for time in [from_time, to_time]:
            assert cluster.send_request(f"/v1/heights?time={time}", server=server)[0] == 404
    page = cluster.run_json("history", 1, "--from-time", from_time, "--to-time", to_time)
    assert page["entries"][-1]["height"] == height
    assert cluster.run_json("history", 1, "--from-time", to_time)["entries"] == []
    assert "needs a later final block" in cluster.run_failing_command("cutoff", to_time)
    assert "before the genesis" in cluster.run_failing_command("cutoff", from_time)


def test_tools_name_retention_on_a_pruned_log(pruned_cluster):
    node_sources = [[], ["--node=verifier-0"], ["--url", pruned_cluster.urls["verifier-0"]]]
    block_commands = [["audit"], ["audit", "--replay"], ["cutoff", "1"], ["export", "transfers", "--output=log.csv"]]
    state_commands = [
        ["export", "balances", "--output=balances.csv", "--height=1"],
        ["export", "statement", "--output=statement.csv", "--account=1"],
    ]
    for arguments in [
        ["feed"],
        *(command + source for command in block_commands + state_commands for source in node_sources),
        *([*command, "--url", pruned_cluster.urls["gateway"]] for command in block_commands),
    ]:
        error = pruned_cluster.run_failing_command(*arguments)
        assert "retention has pruned" in error and "invalid" not in error, arguments


def test_sink_stops_on_a_pruned_log_and_can_start_later(pruned_cluster, postgres_server, tmp_path):
    cluster = pruned_cluster
    cluster.run_command("cluster", "stop", "verifier-3")
    with RunningSink(cluster, postgres_server.url, tmp_path / "sink.log") as sink:
        sink.wait_for_message("waiting for the nodes that did not answer")
        cluster.run_command("cluster", "start", "verifier-3")
        assert sink.process.wait(60) == 1
        error = sink.log_path.read_text().splitlines()[-1]
        assert "retention has pruned" in error and "--from oldest" in error

    def read_oldest_position():
        return json.loads(cluster.try_command("feed", "--from=oldest", "--once").stdout.splitlines()[0])["position"]

    def copy_positions(start):
        cluster.run_command("sink", "--database", postgres_server.url, f"--table=t_{start}", "--from", start, "--once")
        return [int(row) for row in postgres_server.run_query(f"SELECT position FROM t_{start} ORDER BY 1")]

    with suspend_pruning(cluster):
        assert copy_positions("now") == copy_positions("now") == []
        position = cluster.submit_transfers(make_transfer(1, 2, 1))[0]["position"]
        assert copy_positions("now") == copy_positions(position) == [position]
        first_position = read_oldest_position()
        assert copy_positions("oldest") == list(range(first_position, position + 1))
        assert "retention has pruned" in cluster.run_failing_command("feed", "--from", first_position - 1)


@pytest.mark.parametrize("pruned_cluster", [True], ids=["retention"], indirect=True)
def test_followers_continue_if_only_empty_blocks_are_pruned(pruned_cluster, postgres_server, tmp_path):
    cluster, path = pruned_cluster, tmp_path / "feed.jsonl"
    sink_arguments = ["sink", "--database", postgres_server.url, "--from=now", "--once"]
    feed_arguments = ["feed", "--output", tmp_path / "stopped.jsonl", "--from=now", "--once"]
    cluster.run_command(*sink_arguments)
    cluster.run_command(*feed_arguments)
    feed = cluster.start_command("feed", "--output", path, "--from=now", "--report-lag=1ms", stderr=subprocess.PIPE)
    assert any(b"lag_p50_ms" in line for line in feed.stderr)
    feed.send_signal(signal.SIGSTOP)
    # Beyond the blocks that the feed can have requested.
    height = cluster.wait_for_head()["height"] + 10
    wait_until(
        lambda: all(cluster.get_status(name).get("history_start_height", 0) > height for name in cluster.node_names),
        f"height {height} is pruned",
    )
    # A restart drops the caches of recent blocks.
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")
    position = cluster.submit_transfers(make_transfer(1, 2, 1))[0]["position"]
    feed.send_signal(signal.SIGCONT)
    cluster.run_command(*sink_arguments)
    assert postgres_server.run_query("SELECT position FROM attestlog_entries") == [str(position)]
    cluster.run_command(*feed_arguments)
    assert json.loads((tmp_path / "stopped.jsonl").read_text())["position"] == position
    wait_until(lambda: feed.poll() or path.read_text().endswith("\n"), "the feed writes")
    assert feed.poll() is None, feed.stderr.read()[-2000:]
    feed.kill()
    assert json.loads(path.read_text())["position"] == position


@pytest.mark.parametrize("pruned_cluster", [True], ids=["retention"], indirect=True)
def test_backup_of_a_pruned_log_names_its_first_height(pruned_cluster, tmp_path):
    height = commit_payment(pruned_cluster, "verifier-0")
    summary = pruned_cluster.run_json("backup", "verifier-0", "--output", tmp_path)
    assert 1 < summary["first_height"] <= height <= summary["height"]
    error = pruned_cluster.run_failing_command("audit", "--archive", tmp_path)
    assert f"begins at height {summary['first_height']}" in error and "invalid" not in error


@pytest.mark.parametrize("pruned_cluster", [True], ids=["retention"], indirect=True)
def test_receipt_of_a_pruned_block_is_not_still_valid_while_a_node_that_may_hold_it_is_down(pruned_cluster):
    def list_counts():
        sources = [[], ["--url", pruned_cluster.urls["gateway"]]]
        results = [renew_documents(pruned_cluster, [pruned_cluster.pruned_receipt], *source)[0] for source in sources]
        return [[json.loads(it.stdout)[f"{name}_count"] for name in ("still_valid", "unavailable")] for it in results]

    pruned_cluster.run_command("cluster", "stop", "verifier-3")
    try:
        assert list_counts() == [[0, 1]] * 2
    finally:
        pruned_cluster.run_command("cluster", "up")
    wait_until(lambda: list_counts() == [[1, 0]] * 2, "the gateway reaches every node")


def test_feed_and_import_stop_if_their_blocks_were_pruned_meanwhile(tmp_path):
    with start_cluster(tmp_path, *OPTIONS, *SHORT_ID_WINDOW) as cluster:
        payroll = Payroll(cluster, tmp_path)
        payroll.run_import("--batch=april")
        stopped_feed = ["feed", "--output", tmp_path / "feed.jsonl"]
        cluster.run_command(*stopped_feed, "--once")
        feed = cluster.start_command("feed", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert feed.stdout.readline()
        feed.send_signal(signal.SIGSTOP)
        # Closes the connections, so that the feed's last request cannot return the next block.
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        lose_first_blocks(cluster, commit_payment(cluster, "verifier-0"), keep_retention=True)
        cluster.run_command("cluster", "up")

        feed.send_signal(signal.SIGCONT)
        assert "retention has pruned" in feed.communicate(timeout=60)[1].splitlines()[-1]
        assert "retention has pruned" in cluster.run_failing_command(*stopped_feed)
        assert "the same rows were imported" in payroll.run_refused_import()
        report = payroll.run_import("--batch=april")
        assert report["sent_count"] == 0 and "every row was committed" in report["notice"], report
        assert "pruned" in (error := payroll.run_refused_import("--batch=may")) and "--pay-again" in error
        cluster.run_command("cluster", "stop", "verifier-3")
        error = payroll.run_refused_import("--batch=may")
        assert "run the same command again" in error and "--pay-again" not in error
        cluster.run_command("cluster", "up")
        assert payroll.read_paid_amount() == 140
        assert payroll.run_import("--batch=may", "--pay-again")["sent_count"] == 3


def test_tools_do_not_report_entries_that_a_restore_has_lost(tmp_path):
    data, backup = tmp_path / "cluster/data", tmp_path / "backup"
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        cluster.run_command("cluster", "down")
        shutil.copytree(data, backup)
        cluster.run_command("cluster", "up")
        payroll = Payroll(cluster, tmp_path)
        payroll.run_import("--batch=april")
        # Enough blocks that the restored log stays shorter for minutes.
        cluster.run_command("bench", "--rate=500", "--duration=3s")
        height = commit_payment(cluster)
        cluster.run_command("cluster", "down")
        cluster.roll_back_machines(backup)
        cluster.run_command("cluster", "up")

        for source in [[], ["--node", NODE], ["--url", cluster.urls["gateway"]]]:
            error = cluster.run_failing_command("audit", "--min-height", height, *source)
            assert str(height) in error and "invalid" not in error, source
        assert cluster.run_json("export", "transfers", "--output=log.csv")["row_count"] == 0
        assert payroll.read_paid_amount() == 0
        assert [payroll.run_import("--batch=april")["sent_count"] for _ in range(2)] == [3, 0]
        assert payroll.read_paid_amount() == 140
