"""A sink must store again every entry that a database failover has lost, or stop.

The sink runs with `--from now`. The trigger is that the promoted standby was cut off before the table was created.
With `--control` it is cut off just afterwards. Either way it lacks the first three entries. In a second scenario
the sink restarts during the failover.
"""

import contextlib
import glob
import os
import shutil
import subprocess
import tempfile

from case_support import BASE_PORT, IS_CONTROL, run_case, wait_until
from connectors_support import start_cluster, start_command, submit_transfer

REQUIREMENTS = ["root", "postgres"]
PORTS = {"primary": BASE_PORT + 90, "standby": BASE_PORT + 91}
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
    """Returns the positions in the table on the server `name`, or None if it has no table."""
    url, query = f"postgresql://postgres@127.0.0.1:{PORTS[name]}", "SELECT position FROM attestlog_entries ORDER BY 1"
    result = run_postgres(directory, "psql", url, "-Atc", query, check=False)
    return list(map(int, result.stdout.split())) if result.returncode == 0 else None


def run_failover(directory, restarts_sink):
    def copy_primary():
        run_postgres(
            directory,
            "pg_basebackup",
            "-h127.0.0.1",
            f"-p{PORTS['primary']}",
            "-Upostgres",
            "-Dstandby",
            "-RN",
            "-cfast",
        )

    run_postgres(directory, "initdb", "-Atrust", "-Upostgres", "-N", "primary")
    start_server(directory, "primary")
    if not IS_CONTROL:
        copy_primary()
    with contextlib.ExitStack() as stack:
        sink = stack.enter_context(start_command(*SINK_ARGUMENTS))
        wait_until(lambda: read_table(directory, "primary") == [], 30, "the table exists")
        if IS_CONTROL:
            copy_primary()
        expected_positions = [submit_transfer(1)["position"] for _ in range(3)]
        wait_until(lambda: read_table(directory, "primary") == expected_positions, 30, "the primary has the entries")
        run_postgres(directory, "pg_ctl", "stop", "-Dprimary", "-mimmediate")
        if restarts_sink:
            stack.close()
        start_server(directory, "standby")
        run_postgres(directory, "pg_ctl", "promote", "-Dstandby")
        if restarts_sink:
            sink = stack.enter_context(start_command(*SINK_ARGUMENTS))
        wait_until(lambda: sink.poll() or read_table(directory, "standby") is not None, 30, "the standby has the table")
        expected_positions.append(submit_transfer(1)["position"])
        wait_until(
            lambda: sink.poll() or expected_positions[-1] in read_table(directory, "standby"),
            30,
            "it has the last entry",
        )
        positions = read_table(directory, "standby")
        if sink.poll() or positions == expected_positions:
            return []
        return [f"the sink is running, and the table has the positions {positions}, expected {expected_positions}"]


def run_scenario(restarts_sink):
    with tempfile.TemporaryDirectory() as directory:
        if os.geteuid() == 0:
            shutil.chown(directory, "postgres")
        try:
            return run_failover(directory, restarts_sink)
        finally:
            for name in PORTS:
                run_postgres(directory, "pg_ctl", "stop", "-D", name, "-mimmediate", check=False)


def find_faults():
    with start_cluster():
        faults = run_scenario(restarts_sink=False)
        # Otherwise the second scenario's new server, at the same addresses, would count as another failover.
        shutil.rmtree("cluster/sink-starts")
        return faults + run_scenario(restarts_sink=True)


if __name__ == "__main__":
    run_case(find_faults)
