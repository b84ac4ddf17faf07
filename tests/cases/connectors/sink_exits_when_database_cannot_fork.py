"""A sink with TLS must retry while PostgreSQL cannot start a backend process.

The sink's connection ends, and for 2 s the server is at its process limit. With `--control`, only the connection ends.
"""

import glob
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, run_case, wait_until
from connectors_support import start_cluster, start_command, submit_transfer

REQUIREMENTS = ["postgres", "openssl", "prlimit"]
PORT = BASE_PORT + 90
DATABASE_URL = f"postgresql://postgres@127.0.0.1:{PORT}/postgres"
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout data/server.key -out data/server.crt "
    "-subj /CN=database -addext subjectAltName=IP:127.0.0.1"
)


def find_program(name):
    return max(glob.glob(f"/usr/lib/postgresql/*/bin/{name}"))


def run_as_postgres(directory, *command, check=True):
    prefix = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []
    return subprocess.run(
        [*prefix, *command], cwd=directory, check=check, capture_output=True, text=True, timeout=60
    ).stdout


def run_outage(directory):
    def run_query(query):
        return run_as_postgres(directory, find_program("psql"), DATABASE_URL, "-Atc", query, check=False).strip()

    def set_process_limit(limit):
        run_as_postgres(directory, "prlimit", f"--pid={server_pid}", f"--nproc={limit}:")

    server_pid = Path(directory, "data/postmaster.pid").read_text().split()[0]
    original_limit = run_as_postgres(
        directory, "prlimit", f"--pid={server_pid}", "--nproc", "--noheadings", "-oSOFT"
    ).strip()
    url = f"{DATABASE_URL}?sslmode=verify-full&sslrootcert={directory}/data/server.crt"
    with open("sink.log", "w") as log_file, start_command("sink", f"--database={url}", stderr=log_file) as sink:
        submit_transfer(1)
        wait_until(lambda: run_query("SELECT count(*) FROM attestlog_entries") == "1", 30, "the table has an entry")
        backend_pid = run_query("SELECT pid FROM pg_stat_activity WHERE application_name = 'attestlog'")
        if not IS_CONTROL:
            set_process_limit(1)
        os.kill(int(backend_pid), 15)
        time.sleep(2)
        set_process_limit(original_limit)
        submit_transfer(2)
        wait_until(
            lambda: sink.poll() or run_query("SELECT count(*) FROM attestlog_entries") == "2",
            30,
            "it has both entries",
        )
        return [f"the sink exited: {Path('sink.log').read_text().splitlines()[-1]}"] if sink.poll() else []


def find_faults():
    with start_cluster(), tempfile.TemporaryDirectory() as directory:
        if os.geteuid() == 0:
            shutil.chown(directory, "postgres")
        run_as_postgres(directory, find_program("initdb"), "-Atrust", "-Upostgres", "-N", "data")
        run_as_postgres(directory, *CERTIFICATE_COMMAND.split())
        options = f"-p {PORT} -h 127.0.0.1 -c unix_socket_directories= -c ssl=on"
        try:
            run_as_postgres(directory, find_program("pg_ctl"), "start", "-Ddata", "-lserver.log", "-o", options)
            return run_outage(directory)
        finally:
            run_as_postgres(directory, find_program("pg_ctl"), "stop", "-Ddata", "-mimmediate", check=False)


if __name__ == "__main__":
    run_case(find_faults)
