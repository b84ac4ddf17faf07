"""Runs each script AREA/NAME.py as a test. docs/testing.md describes the constants that a script can set."""

import ast
import contextlib
import functools
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from environment import REPOSITORY, require_library, require_program, reserve_ports
from postgres_server import find_program

CASE_DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 540
PACKAGES = {"java": "default-jdk-headless", "ip": "iproute2", "nft": "nftables"}
IS_CONTROL = bool(os.environ.get("ATTESTLOG_CONTROL"))


class FaultFoundError(AssertionError):
    """The scenario completed with a wrong result. Any other error means that it could not run."""


@functools.cache
def can_create_namespaces():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "--mount", "true"]).returncode == 0


def check_requirement(name):
    match name:
        case "root":
            if not can_create_namespaces():
                pytest.skip("needs root, with the permission to create network and mount namespaces")
        case "libfaketime":
            require_library("faketime/libfaketimeMT.so.1", name)
        case "postgres":
            find_program("initdb")
        case _:
            require_program(name, PACKAGES.get(name, name))


def read_constant(path, name, default=False):
    """Parses the script, because importing it needs the environment of a running case."""
    source = path.read_text()
    for statement in ast.parse(source).body if name in source else []:
        if isinstance(statement, ast.Assign) and ast.unparse(statement.targets[0]) == name:
            return ast.literal_eval(statement.value)
    return default


def create_parameter(path):
    marks = []
    if read_constant(path, "IS_EXPECTED_TO_FAIL") and not IS_CONTROL:
        marks.append(pytest.mark.xfail(raises=FaultFoundError, reason="known issue"))
    if read_constant(path, "NEEDS_IDLE_CORES") and not os.environ.get("ATTESTLOG_IDLE_CORES"):
        marks.append(pytest.mark.skip(reason="needs 7 idle cores; run it alone with ATTESTLOG_IDLE_CORES=1"))
    if read_constant(path, "IS_LATENCY_SENSITIVE"):
        marks.append(pytest.mark.latency_sensitive)
    return pytest.param(path, id=f"{path.parent.name}/{path.stem}", marks=marks)


def list_cases():
    paths = sorted(CASE_DIRECTORY.glob("*/*.py"))
    return [create_parameter(path) for path in paths if not path.stem.endswith("_support")]


@pytest.mark.parametrize("path", list_cases())
def test_case(path, tmp_path):
    for name in read_constant(path, "REQUIREMENTS", []):
        check_requirement(name)
    output_path = tmp_path / "output"
    with reserve_ports() as base_port, output_path.open("w") as output_file:
        python_path = os.pathsep.join(
            map(str, [CASE_DIRECTORY, CASE_DIRECTORY.parent, REPOSITORY / "clients/python/src"])
        )
        environment = os.environ | {"ATTESTLOG_BASE_PORT": str(base_port), "PYTHONPATH": python_path}
        command = [sys.executable, "-u", path, *(["--control"] if IS_CONTROL else [])]
        process = subprocess.Popen(command, env=environment, stdout=output_file, stderr=output_file, process_group=0)
        try:
            process.wait(TIMEOUT_SECONDS)
        finally:
            # SIGINT runs the `finally` blocks that stop the case's cluster.
            process.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(30)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    output = output_path.read_text(errors="replace")
    # The interpreter also exits with 1 after an import or syntax error.
    if process.returncode == 1 and any(line.startswith("FAIL: ") for line in output.splitlines()):
        raise FaultFoundError(output)
    assert process.returncode == 0 and "PASS" in output.splitlines(), output
