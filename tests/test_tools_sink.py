"""The sink connects as libpq does, keeps its password, and outlasts transient failures of PostgreSQL."""

import shutil
import signal
import subprocess
import threading

import pytest
from environment import require_program
from local_cluster import make_transfer, start_cluster
from postgres_server import find_program
from tcp_relay import clear_network_variables, create_certificate, relay_connection, serve_connections

from harness.cluster import wait_until

PASSWORD = "hunter2"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("sink"), "--sequencers=1", "--verifiers=4", "--accounts=100") as cluster:
        make_payments(cluster)
        yield cluster


def make_payments(cluster, count=1):
    """Returns the length of the log."""
    return cluster.submit_transfers(*(make_transfer(1, 2, 1) for _ in range(count)))[-1]["position"] + 1


class RunningSink:
    def __init__(self, cluster, url, log_path):
        self.log_path = log_path
        with log_path.open("w") as log:
            self.process = cluster.start_command("sink", "--database", url, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def wait_for_message(self, text):
        wait_until(
            lambda: text in self.log_path.read_text() or self.process.poll(), f"the sink logs {text}", timeout=60
        )
        assert self.process.poll() is None, self.log_path.read_text()


def wait_for_rows(server, row_count):
    def has_rows():
        exists = server.run_query("SELECT to_regclass('attestlog_entries') IS NOT NULL") == ["t"]
        return exists and server.run_query("SELECT count(*) FROM attestlog_entries") == [str(row_count)]

    wait_until(has_rows, f"the table has {row_count} rows", timeout=60)


@pytest.mark.parametrize(
    "text",
    [
        "jdbc:postgresql://127.0.0.1:PORT/missing?user=postgres&password=SECRET",
        "jdbc:postgresql://postgres:SECRET@127.0.0.1:PORT/db?sslmode=require",
        "jdbc:mysql://127.0.0.1:PORT/db?password=SECRET",
        "postgresql+psycopg2://postgres:SECRET@127.0.0.1:PORT/db?a=b",
        "postgresql://postgres:a/SECRET@127.0.0.1:PORT/db",
        "postgresql://postgres:a?SECRET=b@127.0.0.1:PORT/db",
        "postgresql://postgres:SECRET@127.0.0.1:bad/db",
        "host=127.0.0.1 port=PORT password=a SECRET=b",
        "host=127.0.0.1 port=PORT password='SECRET",
        "host=127.0.0.1|password=SECRET",
    ],
)
def test_errors_never_show_the_password(cluster, text):
    # `|` separates arguments, as a space does in an unquoted string.
    with serve_connections(lambda connection: connection.close()) as port:
        arguments = text.replace("SECRET", PASSWORD).replace("PORT", str(port)).split("|")
        result = cluster.try_command("sink", "--once", "--database", *arguments)
    assert result.returncode and result.stderr and PASSWORD not in result.stdout + result.stderr


def test_server_never_quotes_a_password_after_a_wrong_separator(cluster, postgres_server):
    for suffix in ["&password=", ";Password=", "?user=postgres?password="]:
        message = cluster.run_failing_command("sink", "--once", "--database", postgres_server.url + suffix + PASSWORD)
        assert "separator" in message and PASSWORD not in message


def test_libpq_variables_password_file_and_ssl_modes(cluster, postgres_server, tmp_path, monkeypatch):
    clear_network_variables(monkeypatch)
    server, data = postgres_server, postgres_server.directory / "data"

    def try_sink(*arguments, **variables):
        with monkeypatch.context() as context:
            defaults = {"PGHOST": "localhost", "PGPORT": server.port, "PGUSER": "writer", "PGDATABASE": "postgres"}
            for name, value in (defaults | {"HOME": tmp_path} | variables).items():
                context.setenv(name, str(value))
            result = cluster.try_command("sink", "--once", *arguments)
        return result.stderr if result.returncode else "ok"

    assert "TLS" in try_sink("--database", server.url, PGSSLMODE="require")
    other, issuer = create_certificate(tmp_path, "other"), create_certificate(tmp_path, "issuer")
    create_certificate(tmp_path, "signed", "issuer")
    server.run_query(f"CREATE ROLE writer LOGIN SUPERUSER PASSWORD '{PASSWORD}:x'")
    (data / "pg_hba.conf").write_text("host all postgres all trust\nhostssl all writer all scram-sha-256\n")
    (data / "postgresql.auto.conf").write_text("ssl = on\n")

    def restart_with_certificate(name):
        for source, target in [(f"{name}.pem", "server.crt"), (f"{name}.key", "server.key")]:
            shutil.copy(tmp_path / source, data / target)
            shutil.chown(data / target, data.owner())
        server.crash_server()
        server.start_server()

    restart_with_certificate("signed")
    assert "password" in try_sink()
    assert try_sink(PGPASSWORD=f"{PASSWORD}:x") == "ok"
    (tmp_path / ".pgpass").touch(mode=0o600)
    (tmp_path / ".pgpass").write_text(f"# comment\n*:1:*:writer:wrong\n*:{server.port}:*:writer:{PASSWORD}\\:x\n")
    (tmp_path / ".pg_service.conf").write_text("[other]\nsslmode=require\n[plain]\nsslmode=disable\n")
    for variables, expected in [
        ({"PGSSLMODE": "require"}, "ok"),
        ({"PGSSLMODE": "disable"}, "no encryption"),
        ({"PGSERVICE": "plain"}, "no encryption"),
        ({"PGSSLMODE": "verify_full"}, "sslmode must be"),
        ({"PGSSLMODE": "verify-full"}, "UnknownIssuer"),
        ({"PGSSLMODE": "require", "PGSSLROOTCERT": other}, "UnknownIssuer"),
        ({"PGSSLMODE": "require", "SSL_CERT_FILE": other}, "UnknownIssuer"),
        ({"PGSSLMODE": "verify-full", "PGSSLROOTCERT": issuer}, "ok"),
        ({"PGSSLMODE": "verify-full", "PGSSLROOTCERT": issuer, "PGHOST": "127.0.0.1"}, "not valid for name"),
        ({"PGSSLMODE": "verify-ca", "PGSSLROOTCERT": issuer, "PGHOST": "127.0.0.1"}, "ok"),
    ]:
        result = try_sink(**variables)
        assert result == "ok" if expected == "ok" else expected in result, (variables, result)
    assert "pass its authority as sslrootcert" in try_sink("--database", "sslmode=require")
    assert try_sink("--database", "sslmode=require", PGSSLROOTCERT=issuer) == "ok"
    restart_with_certificate("other")
    url = f"jdbc:postgresql://localhost:{server.port}/postgres?sslmode=verify-full&sslrootcert="
    assert try_sink("--database", f"{url}{other}", PGSSLMODE="disable") == "ok"
    assert "certificate" in try_sink("--database", f"{url}{issuer}")


def test_outlasts_a_read_only_server_and_a_lock_timeout(cluster, postgres_server, tmp_path):
    server = postgres_server

    def change_setting(setting):
        server.run_query(f"ALTER SYSTEM SET {setting}")
        server.run_query("SELECT pg_reload_conf()")

    change_setting("lock_timeout = '100ms'")
    with RunningSink(cluster, server.url, tmp_path / "sink.log") as sink:
        wait_for_rows(server, make_payments(cluster))
        change_setting("default_transaction_read_only = on")
        row_count = make_payments(cluster)
        sink.wait_for_message("read-only")
        change_setting("default_transaction_read_only = off")
        wait_for_rows(server, row_count)
        with subprocess.Popen([find_program("psql"), "-Xq", server.url], stdin=subprocess.PIPE, bufsize=0) as holder:
            holder.stdin.write(b"SET lock_timeout = 0; BEGIN; LOCK attestlog_entries;\n")
            row_count = make_payments(cluster)
            sink.wait_for_message("lock timeout")
        wait_for_rows(server, row_count)
        server.run_query("SET lock_timeout = 0; ALTER TABLE attestlog_entries DROP amount")
        assert sink.process.wait(timeout=60) == 1 and "amount" in sink.log_path.read_text()


def test_outlasts_a_server_that_accepts_and_stays_silent(cluster, postgres_server, tmp_path):
    is_answering = threading.Event()

    def handle_connection(connection):
        if is_answering.is_set():
            relay_connection(connection, postgres_server.port)

    with serve_connections(handle_connection) as port:
        url = f"postgresql://postgres@127.0.0.1:{port}/postgres?connect_timeout=1"
        with RunningSink(cluster, url, tmp_path / "sink.log") as sink:
            sink.wait_for_message("did not answer")
            is_answering.set()
            wait_for_rows(postgres_server, make_payments(cluster))


def test_sink_that_is_cut_off_while_sending_rows_blocks_no_other(cluster, postgres_server, tmp_path):
    is_cut_off = threading.Event()

    def handle_connection(connection):
        is_first = not is_cut_off.is_set()

        def drop_rows(data):
            """Passes everything up to the middle of the first rows, and nothing after."""
            if is_first and is_cut_off.is_set():
                return b""
            if is_first and b"committed" in data:
                is_cut_off.set()
                return data[: data.index(b"committed")]
            return data

        relay_connection(connection, postgres_server.port, drop_rows)

    with serve_connections(handle_connection) as port:
        url = f"postgresql://postgres@127.0.0.1:{port}/postgres"
        with RunningSink(cluster, url, tmp_path / "first.log") as first:
            assert is_cut_off.wait(60)
            first.process.send_signal(signal.SIGSTOP)
            with RunningSink(cluster, postgres_server.url, tmp_path / "second.log"):
                wait_for_rows(postgres_server, make_payments(cluster, 100))
            first.process.send_signal(signal.SIGCONT)
            first.wait_for_message("retrying")
            wait_for_rows(postgres_server, make_payments(cluster))


def test_two_sinks_share_one_pooled_connection_and_leave_no_state(cluster, postgres_server, tmp_path):
    server, pooler_port = postgres_server, postgres_server.port + 1
    (server.directory / "pgbouncer.ini").write_text(
        f"[databases]\npostgres = host=127.0.0.1 port={server.port} user=postgres\n[pgbouncer]\n"
        f"listen_addr = 127.0.0.1\nlisten_port = {pooler_port}\nunix_socket_dir =\nauth_type = any\n"
        "pool_mode = transaction\ndefault_pool_size = 1\n"
    )
    command = [require_program("pgbouncer", "pgbouncer", ["/usr/sbin"]), "pgbouncer.ini"]
    url = f"postgresql://postgres@127.0.0.1:{pooler_port}/postgres"
    with subprocess.Popen(command, cwd=server.directory, user=server.user, stderr=subprocess.DEVNULL) as pooler:
        try:
            wait_until(lambda: subprocess.run([find_program("pg_isready"), "-qd", url]).returncode == 0, "it listens")
            with RunningSink(cluster, url, tmp_path / "0.log"), RunningSink(cluster, url, tmp_path / "1.log"):
                for _ in range(10):
                    wait_for_rows(server, make_payments(cluster, 200))
                setting = "current_setting('idle_in_transaction_session_timeout')"
                statement = f"SELECT count(*), {setting} FROM pg_prepared_statements"
                assert server.run_query(statement, url) == ["0,0"]
            assert (tmp_path / "0.log").read_text() + (tmp_path / "1.log").read_text() == ""
        finally:
            pooler.kill()


def test_table_of_the_first_release_continues_and_gets_its_currencies(cluster, postgres_server):
    arguments = ["sink", "--once", "--database", postgres_server.url]
    # More than one batch of the backfill.
    for _ in range(17):
        make_payments(cluster, 1000)
    cluster.run_command(*arguments)
    new_columns = postgres_server.run_query(
        "SELECT attname FROM pg_attribute WHERE attrelid = 'attestlog_entries'::regclass AND attnum > 14"
    )
    postgres_server.run_query(
        f"ALTER TABLE attestlog_entries {', '.join(f'DROP {name}' for name in new_columns)};"
        "ALTER TABLE attestlog_entries_cursor DROP IF EXISTS backfill_position, DROP IF EXISTS backfill_end"
    )
    row_count = make_payments(cluster)
    cluster.run_command(*arguments)
    assert postgres_server.run_query("SELECT currency, count(*) FROM attestlog_entries GROUP BY 1") == [
        f"XTS,{row_count}"
    ]
