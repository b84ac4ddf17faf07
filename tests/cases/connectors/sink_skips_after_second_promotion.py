"""A sink with `--from now` must store again every entry that a failover has lost, also on a known timeline number.

A primary has two standbys. The first is promoted, and the sink creates its table there. The trigger is that this server
fails too, and the second standby, which had not followed it yet, is promoted while the sink restarts. Without a shared
WAL archive both promotions choose timeline 2. With `--control` the table is created on the original primary.
"""

import glob
import os
import shutil
import subprocess
import tempfile

from case_support import BASE_PORT, IS_CONTROL, run_case, wait_until
from connectors_support import start_cluster, start_command, submit_transfer

REQUIREMENTS = ["root", "postgres"]
PORTS = {"primary": BASE_PORT + 90, "first": BASE_PORT + 91, "second": BASE_PORT + 92}
DATABASE_URL = "postgresql://postgres@" + ",".join(f"127.0.0.1:{port}" for port in PORTS.values()) + "/postgres"
SINK_ARGUMENTS = ["sink", "--from=now", f"--database={DATABASE_URL}"]


def run_postgres(directory, program, *arguments, check=True):
    prefix = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []
    command = [*prefix, max(glob.glob(f"/usr/lib/postgresql/*/bin/{program}")), *arguments]
    return subprocess.run(command, cwd=directory, check=check, capture_output=True, text=True, timeout=60)


def start_server(directory, name):
    options = f"-p {PORTS[name]} -c unix_socket_directories= -c listen_addresses=127.0.0.1"
    run_postgres(directory, "pg_ctl", "start", "-D", name, "-l", f"{name}.log", "-o", options)


def read_table(directory, name):
    url, query = f"postgresql://postgres@127.0.0.1:{PORTS[name]}", "SELECT position FROM attestlog_entries ORDER BY 1"
    result = run_postgres(directory, "psql", url, "-Atc", query, check=False)
    return list(map(int, result.stdout.split())) if result.returncode == 0 else None


def run_failovers(directory):
    def fail_over(source, target):
        run_postgres(directory, "pg_ctl", "stop", "-D", source, "-mimmediate")
        start_server(directory, target)
        run_postgres(directory, "pg_ctl", "promote", "-D", target)
        return target

    run_postgres(directory, "initdb", "-Atrust", "-Upostgres", "-N", "primary")
    start_server(directory, "primary")
    for name in ["first", "second"]:
        options = ["-h127.0.0.1", f"-p{PORTS['primary']}", "-Upostgres", f"-D{name}", "-RN", "-cfast"]
        run_postgres(directory, "pg_basebackup", *options)
    server = "primary" if IS_CONTROL else fail_over("primary", "first")
    with start_command(*SINK_ARGUMENTS):
        wait_until(lambda: read_table(directory, server) == [], 30, "the table exists")
        expected_positions = [submit_transfer(1)["position"] for _ in range(3)]
        wait_until(lambda: read_table(directory, server) == expected_positions, 30, "the table has the entries")
    fail_over(server, "second")
    with start_command(*SINK_ARGUMENTS) as sink:
        wait_until(lambda: sink.poll() or read_table(directory, "second") is not None, 30, "the table exists again")
        expected_positions.append(submit_transfer(1)["position"])
        wait_until(lambda: sink.poll() or expected_positions[-1] in read_table(directory, "second"), 30, "it follows")
        positions = read_table(directory, "second")
        if sink.poll() or positions == expected_positions:
            return []
        return [f"the sink is running, and the table has the positions {positions}, expected {expected_positions}"]


def find_faults():
    with start_cluster(), tempfile.TemporaryDirectory() as directory:
        if os.geteuid() == 0:
            shutil.chown(directory, "postgres")
        try:
            return run_failovers(directory)
        finally:
            for name in PORTS:
                run_postgres(directory, "pg_ctl", "stop", "-D", name, "-mimmediate", check=False)


if __name__ == "__main__":
    run_case(find_faults)
