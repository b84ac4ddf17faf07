"""The sink stores a block in parts if the database cannot store it within one timeout."""

from local_cluster import make_transfer, start_cluster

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
            wait_until(sink.poll, "the second part fails", timeout=60)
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
