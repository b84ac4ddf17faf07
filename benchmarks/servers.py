"""Cluster directories, and the nodes and gateways that run in them on this machine."""

from __future__ import annotations

import json
import shutil
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .plan import Node

# Enough for 3,000 clients.
SUBMITTER_COUNT = 3072
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Variant:
    """A binary, with lines for each node.toml."""

    name: str
    binary: Path
    settings: list[str]

    def run_command(self, *arguments: object) -> str:
        return subprocess.check_output([self.binary, *map(str, arguments)], text=True)

    def create_cluster(self, directory: Path, nodes: list[Node], init_options: list[object]) -> None:
        self.run_command("init", "--dir", directory, "--submitters", SUBMITTER_COUNT, *init_options)
        for node in nodes:
            lines = [f'listen.http = "127.0.0.1:{node.http_port}"', *self.settings, ""]
            (directory / "nodes" / node.name / "node.toml").write_text("\n".join(lines))


def format_hosts_file(nodes: list[Node], gateway_port: int) -> str:
    rows = [f"{node.name},{node.host},{node.port},{node.stake or ''}" for node in nodes]
    return "\n".join(["name,host,port,stake", *rows, f"gateway,127.0.0.1,{gateway_port},", ""])


class Server:
    """The process of a node, or of the gateway."""

    def __init__(self, name: str, http_port: int, binary: Path, directory: Path, log_path: Path) -> None:
        self.name, self.log_path, self.data_directory = name, log_path, directory / "data" / name
        self.url = f"http://127.0.0.1:{http_port}"
        self.token = (directory / "client/token").read_text().strip()
        arguments = ["gateway"] if name == "gateway" else ["node", "--name", name]
        self.command = [str(binary), *arguments, "--dir", str(directory)]
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def delete_data(self) -> None:
        shutil.rmtree(self.data_directory)

    def request_text(self, path: str) -> str:
        """Returns an empty string if the server does not answer."""
        request = urllib.request.Request(self.url + path, headers={"Authorization": f"Bearer {self.token}"})
        try:
            with OPENER.open(request, timeout=1) as response:
                return str(response.read().decode())
        except OSError:
            return ""

    def read_status(self) -> dict[str, Any]:
        return dict(json.loads(self.request_text("/v1/status") or "{}"))

    def find_exit_error(self) -> str | None:
        if (exit_status := self.process.poll()) is None:
            return None
        return f"{self.name} exited with status {exit_status}: {self.log_path.read_text()[-300:]}"

    def wait_until_ready(self, deadline: float) -> str | None:
        """Returns an error if the process exits or the monotonic `deadline` passes first."""
        while not self.request_text("/health/ready"):
            if error := self.find_exit_error():
                return error
            if time.monotonic() > deadline:
                return f"{self.name} was not ready within --start-timeout: {self.read_status().get('problem')}"
            time.sleep(0.1)
        return None
