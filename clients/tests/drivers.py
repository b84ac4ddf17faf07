"""The Rust, Python and Java clients behind one interface, each in a process of its own.

A command is one line of tab-separated fields, and so is its reply, which begins with `ok` or the name of an error.
"""

import os
import subprocess
import sys
from typing import NamedTuple
from uuid import UUID

from attestlog import serialize_operations
from environment import REPOSITORY, require_program
from proof_builder import GENESIS

LANGUAGES = ["rust", "python", "java"]
SOURCE_DIRECTORY = REPOSITORY / "clients/tests"
# Written by scripts/build-clients.
BUILD_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "clients"
LONG_TIMEOUT = 120


class ClientError(Exception):
    """The message begins with `invalid`, `refused`, `unavailable`, `diverged`, `verification` or `unconfirmed`."""


class Outcome(NamedTuple):
    id: UUID
    status: str
    reason: str
    position: int | None
    receipt: bytes


def build_java_command(source, jar=BUILD_DIRECTORY / "attestlog.jar"):
    """Compiles and runs one source file. `-Xcheck:jni` aborts on a misuse of the native interface."""
    return [require_program("java", "default-jdk-headless"), "-ea", "-Xcheck:jni", "-cp", jar, source]


class Driver:
    def __init__(self, language):
        command = {
            "rust": lambda: [BUILD_DIRECTORY / "attestlog-suite-driver"],
            "python": lambda: [sys.executable, SOURCE_DIRECTORY / "python_driver.py"],
            "java": lambda: build_java_command(SOURCE_DIRECTORY / "java/SuiteDriver.java"),
        }[language]()
        self.language = language
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=get_python_environment()
        )

    def run_command(self, *fields):
        print(*fields, sep="\t", file=self.process.stdin, flush=True)
        status, *reply = self.process.stdout.readline().removesuffix("\n").split("\t")
        assert status, f"the {self.language} driver has exited"
        if status != "ok":
            raise ClientError(f"{status}: {reply[0]}")
        return reply

    def create_client(self, *gateways, nodes=(), genesis=GENESIS, tokens=("submit", "read"), signer="", trust=("", "")):
        """A server is a URL or has a `url`. `signer` is `INDEX:SEED`, and `trust` as from `get_trust`."""
        urls = [" ".join(getattr(server, "url", server) for server in servers) for servers in (gateways, nodes)]
        [index] = self.run_command("open", genesis.json_text, urls[0], tokens[0], urls[1], tokens[1], signer, *trust)
        return DriverClient(self, index)

    def kill_process(self):
        with self.process:
            self.process.kill()


class DriverClient(NamedTuple):
    driver: Driver
    index: str

    def run_command(self, command, timeout, *arguments):
        return self.driver.run_command(command, self.index, int(1000 * timeout), *arguments)

    def submit(self, *operations, key="", timeout=LONG_TIMEOUT):
        return list(map(parse_outcome, self.run_command("submit", timeout, serialize_operations(operations), key)))

    def look_up(self, *operations, timeout=LONG_TIMEOUT):
        return list(map(parse_outcome, self.run_command("look_up", timeout, serialize_operations(operations))))

    def read_balance(self, account_id, timeout=LONG_TIMEOUT):
        """Returns None for an account that does not exist."""
        [balance] = self.run_command("read_balance", timeout, account_id)
        return int(balance) if balance else None

    def get_trust(self):
        """Returns the epoch proofs in hex, and the checkpoint."""
        return self.run_command("get_trust", LONG_TIMEOUT, "")

    def verify_receipt(self, receipt):
        """Returns the entry's position."""
        return int(self.run_command("verify_receipt", LONG_TIMEOUT, receipt.hex())[0])

    def renew_receipt(self, receipt, timeout=LONG_TIMEOUT):
        return bytes.fromhex(self.run_command("renew_receipt", timeout, receipt.hex())[0])

    def follow_log(self, cursor, entry_count):
        """Returns the next cursor, and the positions of `entry_count` or more entries. `cursor` may be a position."""
        cursor = f"{cursor}:0:0:{'0' * 64}" if isinstance(cursor, int) else cursor
        cursor, *positions = self.run_command("follow", LONG_TIMEOUT, cursor, entry_count)
        return cursor, list(map(int, positions))


def get_python_environment():
    return os.environ | {"PYTHONPATH": str(REPOSITORY / "clients/python/src")}


def parse_outcome(text):
    operation_id, status, reason, position, receipt = text.split(",")
    return Outcome(UUID(operation_id), status, reason, int(position) if position else None, bytes.fromhex(receipt))


def get_statuses(outcomes):
    return [outcome.reason or outcome.status for outcome in outcomes]
