"""Access to a cluster through its directory, its HTTP API and the `attestlog` command."""

import http.client
import json
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from functools import cached_property, partial
from pathlib import Path
from typing import TypeVar

from harness.formats import Json
from harness.model import load_genesis

GATEWAY = "gateway"
SECOND_GATEWAY = "gateway-2"
LOOPBACK = "127.0.0.1"
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)
Value = TypeVar("Value")


class HarnessError(Exception):
    """A step that the harness depends on failed."""


def get_time_us() -> int:
    return time.time_ns() // 1000


def wait_until(condition: Callable[[], Value | None], description: str, timeout: float = 120) -> Value:
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(0.05)
    return value


class HttpClient:
    """One keep-alive connection to one server, for one thread."""

    def __init__(self, server: str, address: str, token: str, timeout: float) -> None:
        self.server = server
        self.connection = http.client.HTTPConnection(address, timeout=timeout)
        self.headers = {"Authorization": f"Bearer {token}"}

    def send_request(self, path: str, body: Json | None = None) -> tuple[int, Json]:
        """Returns the status code and the reply. Code 0 is a transport error. A `body` makes the request a POST."""
        return self.start_request(path, body)()

    def start_request(
        self, path: str, body: Json | None = None, key: str | None = None
    ) -> Callable[[], tuple[int, Json]]:
        """Sends a request with the idempotency `key`, and returns the function that reads its reply."""

        def report_error(error: Exception) -> tuple[int, Json]:
            self.connection.close()
            return 0, {"detail": repr(error)}

        def read_reply() -> tuple[int, Json]:
            try:
                response = self.connection.getresponse()
                return response.status, json.loads(response.read())
            except TRANSPORT_ERRORS as error:
                return report_error(error)

        try:
            method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
            self.connection.request(method, path, data, self.headers | ({"Idempotency-Key": key} if key else {}))
        except TRANSPORT_ERRORS as error:
            return partial(report_error, error)
        return read_reply


class Cluster:
    """Reads each file of `directory` at its first use. Commands run in `working_directory`."""

    def __init__(self, directory: Path, binary: Path, working_directory: Path | None = None) -> None:
        self.directory = directory
        self.binary = binary
        self.working_directory = working_directory
        self.second_gateway_address = ""

    @cached_property
    def genesis(self) -> Json:
        return load_genesis(self.directory)

    @cached_property
    def token(self) -> str:
        return (self.directory / "client" / "token").read_text().strip()

    @cached_property
    def addresses(self) -> Json:
        return tomllib.loads((self.directory / "addresses.toml").read_text())

    @cached_property
    def stakes(self) -> dict[str, int]:
        return {node["name"]: node["stake"] for node in self.genesis["nodes"]}

    @cached_property
    def node_names(self) -> list[str]:
        return list(self.stakes)

    @cached_property
    def server_names(self) -> list[str]:
        return [*self.node_names, GATEWAY]

    def list_names(self, role: str) -> list[str]:
        return [node["name"] for node in self.genesis["nodes"] if node["role"] == role]

    def create_linked_directory(self, new_addresses: dict[str, str], cleanup: ExitStack) -> Path:
        """Returns a cluster directory of symbolic links, whose own `addresses.toml` replaces some addresses."""
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        for path in self.directory.resolve().iterdir():
            if path.name != "addresses.toml":
                (directory / path.name).symlink_to(path)
        text = (self.directory / "addresses.toml").read_text()
        for old_address, new_address in new_addresses.items():
            text = text.replace(f'"{old_address}"', f'"{new_address}"')
        (directory / "addresses.toml").write_text(text)
        return directory

    def get_http_address(self, server: str) -> str:
        if server == SECOND_GATEWAY:
            return self.second_gateway_address
        return str(self.addresses[GATEWAY] if server == GATEWAY else self.addresses["nodes"][server]["http"])

    def create_client(self, server: str, timeout: float = 20) -> HttpClient:
        return HttpClient(server, self.get_http_address(server), self.token, timeout)

    def get_status(self, server: str) -> Json:
        """Returns an empty object if `server` does not answer."""
        client = self.create_client(server, timeout=1)
        status_code, reply = client.send_request("/v1/status")
        client.connection.close()
        return reply if status_code == 200 else {}

    def has_whole_log(self, server: str) -> bool:
        status = self.get_status(server)
        return bool(status.get("ready") and status["history_start_height"] <= 1)

    def build_command(self, *arguments: object) -> list[str]:
        return [str(self.binary), *map(str, arguments), "--dir", str(self.directory)]

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            self.build_command(*arguments), cwd=self.working_directory, capture_output=True, text=True
        )

    def run_command(self, *arguments: object) -> str:
        result = self.try_command(*arguments)
        if result.returncode:
            raise HarnessError(f"{' '.join(result.args)} exited with {result.returncode}: {result.stderr[-2000:]}")
        return result.stdout

    def run_json(self, *arguments: object) -> Json:
        reply: Json = json.loads(self.run_command(*arguments, "--json"))
        return reply

    def get_pids(self) -> dict[str, int]:
        """Returns the running processes of a local cluster."""
        status = self.run_json("cluster", "status")
        pids = {node["name"]: node["pid"] for node in status["nodes"]} | {GATEWAY: status["gateway_pid"]}
        return {name: pid for name, pid in pids.items() if pid}
