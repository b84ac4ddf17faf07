"""The feed and the sink hold every entry exactly once, whatever is killed under load."""

import csv
import json
import signal

from harness.cluster import wait_until

COLUMNS = "position,height,id,debit,credit,amount,status,reason,kind,code,reference,signer,currency"


def start_load(cluster):
    return cluster.start_command("bench", "--rate", 2000, "--duration", "10m")


def stop_load_and_export(cluster, load):
    """Returns the rows of the whole log."""
    load.kill()
    load.wait()
    # A zero amount guarantees a rejection.
    cluster.try_command("transfer", "--debit=1", "--credit=2", "--amount=0")
    cluster.run_command("export", "transfers", "--output", "log.csv")
    with (cluster.working_directory / "log.csv").open() as file:
        rows = list(csv.DictReader(file))
    assert {"committed", "rejected"} <= {row["status"] for row in rows}
    return rows


def wait_for_growth(get_size):
    size = get_size()
    wait_until(lambda: get_size() > size, "the copy grows")


def kill_each_possible_source(cluster, get_size):
    """A reader may use any verifier or observer, and keeps it until it fails, so this reaches its source."""
    for name, node in cluster.get_nodes().items():
        if node["role"] != "sequencer":
            cluster.kill_nodes(name)
            wait_for_growth(get_size)
            cluster.run_command("cluster", "up")


def format_json_value(value):
    return "" if value is None else str(value).lower() if isinstance(value, bool) else str(value)


def test_feed_file_survives_kills_of_the_feed_and_its_sources(start_local_cluster):
    cluster = start_local_cluster("--accounts=1000")
    path = cluster.working_directory / "feed.jsonl"
    path.touch()
    load = start_load(cluster)

    def get_size():
        return path.stat().st_size

    for _ in range(5):
        feed = cluster.start_command("feed", "--output", path)
        wait_for_growth(get_size)
        feed.kill()
        feed.wait()
    feed = cluster.start_command("feed", "--output", path)
    wait_for_growth(get_size)
    assert "another feed" in cluster.run_failing_command("feed", "--output", path)
    kill_each_possible_source(cluster, get_size)
    cluster.kill_nodes(*cluster.get_nodes())
    cluster.run_command("cluster", "up")

    expected = stop_load_and_export(cluster, load)
    wait_until(lambda: path.read_text().count("\n") >= len(expected), "the feed has the whole log")
    assert feed.poll() is None
    entries = [json.loads(line) for line in path.read_text().splitlines()[: len(expected)]]
    # JSON omits the optional columns that are null.
    empty_row = dict.fromkeys(list(expected[0])[15:], "")
    rows = [empty_row | {name: format_json_value(value) for name, value in entry.items()} for entry in entries]
    assert rows == expected
    resumed = cluster.run_command("feed", "--once", "--from", len(expected) // 2).splitlines()
    assert [json.loads(line) for line in resumed[:100]] == entries[len(expected) // 2 :][:100]


def test_sink_survives_kills_of_the_sink_its_sources_and_the_database(start_local_cluster, postgres_server):
    cluster = start_local_cluster("--accounts=1000")
    arguments = ["sink", "--database", postgres_server.url, "--table", "entries"]
    cluster.run_command(*arguments, "--once")
    load = start_load(cluster)

    def get_size():
        return int(postgres_server.run_query("SELECT end_position FROM entries_cursor")[0])

    for _ in range(5):
        sink = cluster.start_command(*arguments)
        wait_for_growth(get_size)
        sink.kill()
    sinks = [cluster.start_command(*arguments) for _ in range(2)]
    kill_each_possible_source(cluster, get_size)
    postgres_server.crash_server()
    postgres_server.start_server()
    for sink in sinks:
        sink.send_signal(signal.SIGSTOP)
        wait_for_growth(get_size)
        wait_for_growth(get_size)
        sink.send_signal(signal.SIGCONT)

    rows = stop_load_and_export(cluster, load)
    wait_until(lambda: get_size() >= len(rows), "the sink has the whole log")
    assert [sink.poll() for sink in sinks] == [None, None]
    actual = postgres_server.run_query(f"SELECT {COLUMNS} FROM entries WHERE position < {len(rows)} ORDER BY position")
    assert actual == [",".join(row[name] for name in COLUMNS.split(",")) for row in rows]


def test_sink_refuses_a_table_that_is_not_its_own(start_local_cluster, postgres_server):
    cluster = start_local_cluster("--accounts=10")
    cluster.run_command("transfer", "--debit=1", "--credit=2", "--amount=3")
    for table, statement, expected in [
        ("foreign_cluster", "UPDATE foreign_cluster_cursor SET cluster_id = 'ab'", "belongs to the cluster ab"),
        ("forked", "UPDATE forked_cursor SET height = 1, chain_head = repeat('0', 64)", "no longer contains"),
        ("truncated", "TRUNCATE truncated", "something else has changed it"),
        ("unrelated", "DROP TABLE unrelated_cursor", "only one of the tables"),
    ]:
        arguments = ["sink", "--database", postgres_server.url, "--table", table]
        cluster.run_command(*arguments, "--once")
        postgres_server.run_query(statement)
        assert expected in cluster.run_failing_command(*arguments)
