"""The sink outlasts a database that is slower than its timeout, or that loses the table."""

import shutil
import subprocess

import pytest
from local_cluster import make_transfer, start_cluster
from postgres_server import PostgresServer

from harness.cluster import wait_until

# The whole block times out, and the second part fails.
SLOW_TABLE_SCRIPT = """
CREATE FUNCTION delay_rows() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep(60) FROM new_rows HAVING count(*) = 40; RETURN NULL; END';
CREATE TRIGGER delay_rows AFTER INSERT ON attestlog_entries REFERENCING NEW TABLE AS new_rows
    EXECUTE FUNCTION delay_rows();
CREATE FUNCTION refuse_rows() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN ASSERT (SELECT coalesce(min(position), 0) = 0 FROM new_rows), ''second part''; RETURN NULL; END';
CREATE TRIGGER refuse_rows AFTER INSERT ON attestlog_entries REFERENCING NEW TABLE AS new_rows
    EXECUTE FUNCTION refuse_rows()
"""
# Every insertion takes longer than the first `statement_timeout`.
SLOW_GROUP_SCRIPT = """
CREATE FUNCTION delay_rows() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep(16) FROM new_rows HAVING count(*) > 0; RETURN NULL; END';
CREATE TRIGGER delay_rows AFTER INSERT ON attestlog_entries REFERENCING NEW TABLE AS new_rows
    EXECUTE FUNCTION delay_rows()
"""
ONE_VERIFIER = ["--sequencers=1", "--verifiers=1", "--accounts=100"]
REVERSE_SPLIT_HASH = (
    "UPDATE attestlog_entries_cursor SET chain_head = left(chain_head, 65) || reverse(right(chain_head, 64))"
)


def test_slow_block_is_split_between_groups_and_resumed_inside(tmp_path, postgres_server):
    server, arguments = postgres_server, ["sink", "--database", postgres_server.url]
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=4", "--accounts=100") as cluster:
        cluster.run_command(*arguments, "--once")
        server.run_query(SLOW_TABLE_SCRIPT)
        server.run_query(
            "CREATE ROLE writer LOGIN; GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO writer"
        )
        arguments[-1] = server.url.replace("postgres@", "writer@")
        # Each group is larger than a quarter of the block.
        transfers = [make_transfer(1, 2, 1, linked=index % 20 < 19) for index in range(40)]
        assert len({result["height"] for result in cluster.submit_transfers(*transfers)}) == 1
        sink = cluster.start_command(*arguments)
        try:
            wait_until(sink.poll, "the second part fails", timeout=120)
        finally:
            sink.kill()
        assert server.run_query("SELECT count(*) FROM attestlog_entries") == ["20"]
        server.run_query("DROP TRIGGER refuse_rows ON attestlog_entries")

        # As after a restore that replaced the block.
        server.run_query(REVERSE_SPLIT_HASH)
        assert "restored" in cluster.run_failing_command(*arguments, "--once")
        server.run_query(REVERSE_SPLIT_HASH)

        cluster.submit_transfers(make_transfer(1, 2, 1))
        cluster.run_command(*arguments, "--once")
        assert server.run_query("SELECT position FROM attestlog_entries ORDER BY 1") == list(map(str, range(41)))


def test_missing_table_starts_at_the_new_present_only_on_the_same_server(tmp_path, postgres_server):
    arguments = ["sink", "--database", postgres_server.url, "--from=now", "--once"]
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=4", "--accounts=100") as cluster:
        cluster.run_command(*arguments)
        cluster.submit_transfers(make_transfer(1, 2, 1))
        postgres_server.run_query("DROP TABLE attestlog_entries, attestlog_entries_cursor")
        cluster.run_command(*arguments)
        assert postgres_server.run_query("SELECT start_position FROM attestlog_entries_cursor") == ["1"]

        # Another server process with the same timeline number, as after the promotion of a sibling standby.
        cluster.submit_transfers(make_transfer(1, 2, 1))
        postgres_server.run_query("DROP TABLE attestlog_entries, attestlog_entries_cursor")
        postgres_server.crash_server()
        postgres_server.start_server()
        cluster.run_command(*arguments)
        assert postgres_server.run_query("SELECT position FROM attestlog_entries") == ["1"]


def test_new_table_outlives_the_crash_of_a_backend_with_asynchronous_commits(tmp_path, postgres_server):
    server, arguments = postgres_server, ["sink", "--database", postgres_server.url, "--from=now", "--once"]
    settings = "synchronous_commit = off\nwal_writer_delay = 10s\n"
    (server.directory / "data" / "postgresql.auto.conf").write_text(settings)
    with start_cluster(tmp_path, *ONE_VERIFIER) as cluster:
        server.crash_server()
        server.start_server()
        # The WAL writer flushes the first commit at once, and then waits for wal_writer_delay.
        cluster.run_command(*arguments, "--table=first")
        cluster.run_command(*arguments)
        with pytest.raises(subprocess.CalledProcessError):
            server.run_query("COPY (SELECT) TO PROGRAM 'kill -9 $PPID'")
        cluster.submit_transfers(make_transfer(1, 2, 1))
        log_path = server.directory / "server.log"
        wait_until(lambda: "ready to accept" in log_path.read_text().partition("reinitializing")[2], "it has recovered")
        cluster.run_command(*arguments)
        assert server.run_query("SELECT position FROM attestlog_entries") == ["0"]


def test_linked_group_that_outlasts_the_timeout_is_stored(tmp_path, postgres_server):
    server, arguments = postgres_server, ["sink", "--database", postgres_server.url]
    with start_cluster(tmp_path, *ONE_VERIFIER) as cluster:
        cluster.run_command(*arguments, "--once")
        server.run_query(SLOW_GROUP_SCRIPT)
        cluster.submit_transfers(make_transfer(1, 2, 1, linked=True), make_transfer(1, 2, 1))
        cluster.start_command(*arguments)
        wait_until(lambda: server.run_query("SELECT count(*) FROM attestlog_entries") == ["2"], "both rows", 150)


def test_table_starts_at_its_first_position_on_another_system_at_the_same_address(tmp_path, postgres_server):
    """A logical replica has its own system identifier, and lacks a table that was created after it."""
    server, arguments = postgres_server, ["sink", "--database", postgres_server.url, "--once"]
    with start_cluster(tmp_path, *ONE_VERIFIER) as cluster:
        cluster.submit_transfers(make_transfer(1, 2, 1))
        cluster.run_command(*arguments, "--from=now")
        cluster.submit_transfers(make_transfer(1, 2, 1))
        for start, expected_positions in [("now", ["1"]), ("oldest", ["0", "1"])]:
            server.crash_server()
            shutil.rmtree(server.directory / "data")
            PostgresServer(server.directory, server.port).start_server()
            cluster.run_command(*arguments, f"--from={start}")
            assert server.run_query("SELECT position FROM attestlog_entries ORDER BY 1") == expected_positions


def test_sink_that_cannot_record_its_start_continues_a_table_and_creates_none(tmp_path, postgres_server):
    server, arguments = postgres_server, ["sink", "--database", postgres_server.url, "--once"]
    with start_cluster(tmp_path, *ONE_VERIFIER) as cluster:
        # Unlike a mode, it stops root too.
        (cluster.directory / "sink-starts").symlink_to("missing/directory")
        cluster.submit_transfers(make_transfer(1, 2, 1))
        assert "pass --from 1 for a new table" in cluster.run_failing_command(*arguments, "--from=now")
        cluster.run_command(*arguments, "--from=1")
        cluster.submit_transfers(make_transfer(1, 2, 1))
        cluster.run_command(*arguments, "--from=now")
        assert server.run_query("SELECT position FROM attestlog_entries") == ["1"]


@pytest.mark.xfail(raises=AssertionError, reason="known issue: without the table and --dir, a restart is a first run")
def test_sink_that_has_lost_its_directory_and_its_table_skips_no_entry(tmp_path, postgres_server):
    server, arguments = postgres_server, ["sink", "--database", postgres_server.url, "--from=now", "--once"]
    with start_cluster(tmp_path, *ONE_VERIFIER) as cluster:
        cluster.run_command(*arguments)
        cluster.submit_transfers(make_transfer(1, 2, 1))
        shutil.rmtree(cluster.directory / "sink-starts")
        server.run_query("DROP TABLE attestlog_entries, attestlog_entries_cursor")
        server.crash_server()
        server.start_server()
        if cluster.try_command(*arguments).returncode == 0:
            assert server.run_query("SELECT position FROM attestlog_entries") == ["0"]
