"""A small cluster of real processes, driven through the `attestlog` binary in ATTESTLOG_BIN."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path


def get_binary_path():
    return Path(os.environ["ATTESTLOG_BIN"]).resolve()


def wait_until(condition, description, timeout=120):
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.05)
    return value


class LocalCluster(ExitStack):
    """Commands run in `working_directory`, whose subdirectory `cluster` is the cluster directory."""

    def __init__(self, working_directory):
        super().__init__()
        self.working_directory = working_directory
        self.directory = working_directory / "cluster"

    def start_nodes(self, *options):
        """Leaving the context stops the nodes. ATTESTLOG_TEST_BASE_PORT fixes their ports."""
        base_port = os.environ.get("ATTESTLOG_TEST_BASE_PORT")
        self.callback(self.run_command, "cluster", "down", check=False)
        self.run_command("cluster", "up", *options, *(["--base-port", base_port] if base_port else []))
        return self

    def build_command(self, arguments):
        return [get_binary_path(), *map(str, arguments), "--dir", self.directory]

    def run_command(self, *arguments, check=True):
        command = self.build_command(arguments)
        result = subprocess.run(command, cwd=self.working_directory, capture_output=True, text=True)
        assert not check or result.returncode == 0, f"{arguments} failed: {result.stderr}"
        return result

    def run_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def run_failing_command(self, *arguments):
        """Returns the error message."""
        result = self.run_command(*arguments, check=False)
        assert result.returncode == 1, f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}"
        return result.stderr

    def start_command(self, *arguments, **options):
        """Runs a command in the background. Leaving the context kills it."""
        process = subprocess.Popen(self.build_command(arguments), cwd=self.working_directory, **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def get_nodes(self):
        return {node["name"]: node for node in self.run_json("cluster", "status")["nodes"]}

    def kill_nodes(self, *names):
        nodes = self.get_nodes()
        for name in names:
            os.kill(nodes[name]["pid"], signal.SIGKILL)
        wait_until(lambda: not any(self.get_nodes()[name]["pid"] for name in names), f"{names} have exited")
