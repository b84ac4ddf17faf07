"""A private PostgreSQL server on loopback."""

import os
import shutil
import subprocess
from pathlib import Path

from environment import require_program


def find_program(name):
    """Debian keeps the server programs out of PATH."""
    return require_program(name, "postgresql", sorted(Path("/usr/lib/postgresql").glob("*/bin"), reverse=True))


class PostgresServer:
    def __init__(self, directory, port):
        # Only the server's package creates the user `postgres`.
        find_program("initdb")
        self.directory = directory
        self.port = port
        self.url = f"postgresql://postgres@127.0.0.1:{self.port}/postgres"
        # The server refuses to run as root.
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(directory, self.user)
        self.run_program("initdb", "--username=postgres", "--auth=trust", "--no-sync")

    def run_program(self, name, *arguments):
        command = [find_program(name), "--pgdata", self.directory / "data", *arguments]
        subprocess.run(command, cwd=self.directory, user=self.user, check=True, stdout=subprocess.DEVNULL)

    def start_server(self):
        options = f"-h 127.0.0.1 -p {self.port} -k ''"
        self.run_program("pg_ctl", "start", "--log", self.directory / "server.log", "--options", options)

    def crash_server(self):
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def run_query(self, statement, url=None):
        """Returns the rows as CSV lines."""
        command = [
            find_program("psql"),
            "--no-psqlrc",
            "--csv",
            "--tuples-only",
            "--command",
            statement,
            url or self.url,
        ]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
