"""What tests need from the machine: the binaries, other programs and free ports."""

import os
import random
import shutil
import socket
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[1]
LOOPBACK = "127.0.0.1"
# Above the ports that `cluster up` chooses by itself, and below the ephemeral ones.
# crates/cli/tests/cluster.rs follows the same scheme.
PORT_BLOCK_SIZE = 128
PORT_BLOCK_STARTS = range(20_000, 32_000, PORT_BLOCK_SIZE)


def get_binary_path(variable="ATTESTLOG_BIN"):
    assert variable in os.environ, f"{variable} is not set; scripts/test builds the binary and sets it"
    return Path(os.environ[variable]).resolve()


def require_program(name, package, directories=()):
    """Returns the path of a program in PATH or `directories`. Without it, the test is skipped, or fails in CI."""
    path = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), *map(str, directories)]))
    return path or report_missing_file(name, package)


def require_library(name, package):
    """Like `require_program`, for a shared library to preload."""
    path = next(Path("/usr/lib").glob(f"*/{name}"), None)
    return str(path) if path else report_missing_file(name, package)


def report_missing_file(name, package):
    report = pytest.fail if os.environ.get("CI") else pytest.skip
    report(f"{name} was not found; install the Debian package {package} or its equivalent")


@contextmanager
def reserve_ports():
    """Yields the first of PORT_BLOCK_SIZE - 1 free ports.

    A listener on the block's first port keeps concurrent tests out of the block, also while its servers are down.
    """
    for start in random.sample(PORT_BLOCK_STARTS, len(PORT_BLOCK_STARTS)):
        if listener := try_listen(start):
            with listener:
                if all(map(is_port_free, range(start + 1, start + PORT_BLOCK_SIZE))):
                    yield start + 1
                    return
    pytest.fail(f"no block of {PORT_BLOCK_SIZE} ports is free in {PORT_BLOCK_STARTS}")


def try_listen(port):
    with suppress(OSError):
        return socket.create_server((LOOPBACK, port))


def is_port_free(port):
    if listener := try_listen(port):
        listener.close()
    return listener is not None
