"""A sink with a backlog must make progress if the database stores about 900 rows a second.

The trigger is a row trigger that takes 1 ms. `--slow-link` uses a link of 1 Mbit/s to an unchanged table instead.
"""

import contextlib
import socket
import sys
import threading
import time

from case_support import IS_CONTROL
from reports_support import create_cluster, run_isolated_case, start_database

REQUIREMENTS = ["root", "postgres", "ip"]
BACKLOG_ROW_COUNT = 24_000
OBSERVATION_SECONDS = 50
LINK_BYTES_PER_SECOND = 125_000


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(8192):
            time.sleep(len(data) / LINK_BYTES_PER_SECOND)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, port):
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def find_faults():
    with create_cluster() as cluster, start_database() as database:
        cluster.start_servers()
        url = database.url
        cluster.run_command("sink", "--database", url, "--once")
        if "--slow-link" in sys.argv:
            listener = socket.create_server(("127.0.0.1", database.port + 1))
            threading.Thread(target=serve_proxy, args=(listener, database.port), daemon=True).start()
            url = url.replace(str(database.port), str(database.port + 1))
        else:
            database.run_query(
                "CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql "
                "AS 'BEGIN PERFORM pg_sleep(0.001); RETURN NEW; END';"
                "CREATE TRIGGER delay_row BEFORE INSERT ON attestlog_entries FOR EACH ROW EXECUTE FUNCTION delay_row()"
            )
        # The control has the same database, and a backlog that fits one timeout.
        row_count = 5000 if IS_CONTROL else BACKLOG_ROW_COUNT
        for _ in range(row_count // 500):
            if (status := cluster.submit_transfers(500)) != "committed":
                raise RuntimeError(f"a batch has the status {status}")
        cluster.start_process("sink", "sink", "--database", url)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            time.sleep(1)
            stored_count = int(database.run_query("SELECT count(*) FROM attestlog_entries"))
            if stored_count >= 5000:
                return []
        print(cluster.read_log("sink"))
        return [f"the sink stored {stored_count} of {row_count} rows in {OBSERVATION_SECONDS} s"]


if __name__ == "__main__":
    run_isolated_case(find_faults)
