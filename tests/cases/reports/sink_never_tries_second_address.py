"""The sink must reach a database whose host name has two addresses, of which the first drops packets.

The control leaves the first address refusing connections instead of dropping them.

Situation: iotaledger-archive/iri#1581.
"""

import socket
import subprocess

from case_support import IS_CONTROL, wait_until
from reports_support import create_cluster, run_isolated_case, set_packet_rules, start_database

REQUIREMENTS = ["root", "postgres", "ip", "nft"]
OBSERVATION_SECONDS = 45


def find_faults():
    with create_cluster() as cluster, start_database() as database:
        cluster.start_servers()
        cluster.run_command("sink", "--database", database.url, "--once")
        if (status := cluster.submit_transfers(3)) != "committed":
            raise RuntimeError(f"the transfers have the status {status}")
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text("127.0.0.1 localhost\n::1 database.test\n127.0.0.1 database.test\n")
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        addresses = [
            result[4][0] for result in socket.getaddrinfo("database.test", database.port, type=socket.SOCK_STREAM)
        ]
        if addresses != ["::1", "127.0.0.1"]:
            raise RuntimeError(f"database.test resolves to {addresses}")
        if not IS_CONTROL:
            set_packet_rules("meta nfproto ipv6 meta mark set 1")
        url = database.url.replace("127.0.0.1", "database.test")
        print("psql returns", database.run_program("psql", f"{url}?connect_timeout=2", "-XAtc", "SELECT 1"))
        cluster.start_process("sink", "sink", "--database", url)
        try:
            wait_until(
                lambda: database.run_query("SELECT count(*) FROM attestlog_entries") == "3",
                OBSERVATION_SECONDS,
                "3 rows",
            )
        except TimeoutError:
            print(cluster.read_log("sink"))
            return [f"the sink stored no row in {OBSERVATION_SECONDS} s, although psql connects to the same host name"]
    return []


if __name__ == "__main__":
    run_isolated_case(find_faults)
