"""The sink must reach a database whose host name has two addresses, of which the first accepts and never answers.

That is how a paused PostgreSQL, or a proxy without a backend, behaves. With --control, the first address refuses.
"""

import socket
import subprocess

from case_support import IS_CONTROL, poll_until
from reports_support import create_cluster, run_isolated_case, start_database

REQUIREMENTS = ["root", "postgres", "ip"]
OBSERVATION_SECONDS = 30


def find_faults():
    with create_cluster() as cluster, socket.socket(socket.AF_INET6) as listener:
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text("127.0.0.1 localhost\n::1 database.test\n127.0.0.1 database.test\n")
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        with start_database() as database:
            cluster.start_servers()
            cluster.run_command("sink", "--database", database.url, "--once")
            assert cluster.submit_transfers(3) == "committed"
            assert socket.getaddrinfo("database.test", database.port)[0][4][0] == "::1"
            if not IS_CONTROL:
                listener.bind(("::1", database.port))
                listener.listen()
            url = database.url.replace("127.0.0.1", "database.test") + "?connect_timeout=2"
            assert database.run_program("psql", url, "-XAtc", "SELECT 1") == "1"
            cluster.start_process("sink", "sink", "--database", url)
            query = "SELECT count(*) FROM attestlog_entries"
            if poll_until(lambda: database.run_query(query) == "3", OBSERVATION_SECONDS):
                return []
            print(cluster.read_log("sink"))
            return [f"the sink stored no row in {OBSERVATION_SECONDS} s, although psql connects with the same URL"]


if __name__ == "__main__":
    run_isolated_case(find_faults)
