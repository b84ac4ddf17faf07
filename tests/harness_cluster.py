"""Steps shared by the tests that use the fault harness or its encoders."""

import socket
import subprocess
import sys
from contextlib import contextmanager

from environment import REPOSITORY

from harness.formats import compute_cluster_id, encode_envelope
from harness.workload import create_transfers

# Currencies, an issuer and balances at the limits make every rejection reason occur.
ACCOUNT_ROWS = [
    "id,currency,balance,kind",
    *(f"{254_700_000_000 + 7919 * index},KES,300000,wallet" for index in range(5)),
    "7,KES,-1000,issuer",
    "8,UGX,300000,wallet",
    f"9,KES,{2**64 - 1},wallet",
    *(f"{255_600_000_000 + 104_729 * index},KES,50000,wallet" for index in range(200)),
]


def write_accounts_file(directory):
    path = directory / "accounts.csv"
    path.write_text("\n".join(ACCOUNT_ROWS))
    return path


def open_socket(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=60)


def submit_marker(cluster):
    """Commits one transfer, which shows that the cluster works, and returns its position."""
    _, reply = cluster.create_client("gateway").send_request(
        "/v1/transfers", {"transfers": create_transfers([(9, 10, 1)])}
    )
    assert reply["results"][0]["status"] == "committed"
    return reply["results"][0]["position"]


@contextmanager
def expect_no_entries(cluster):
    """Fails if the block adds an entry to the log, or a process exits."""
    position = submit_marker(cluster)
    yield
    assert submit_marker(cluster) == position + 1
    assert all(cluster.fetch_status(name)["ready"] for name in cluster.server_names)


def sign_envelope(cluster, transfers, signer_index=0, key_path=None, cluster_id=None):
    """The default signer is the operator."""
    seed = bytes.fromhex((key_path or cluster.directory / "client" / "operator.key").read_text())
    return encode_envelope(cluster_id or compute_cluster_id(cluster.genesis), signer_index, seed, transfers)


def run_harness(cluster, record_directory, *options):
    """Records, injects, collects and checks. A failure leaves the record and the nodes' logs in pytest's directory."""
    paths = ["--dir", cluster.directory, "--binary", cluster.binary, "--record", record_directory]
    command = [sys.executable, "-m", "harness", "run", *map(str, [*paths, *options])]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    assert result.returncode == 0, f"{record_directory}\n{result.stdout}\n{result.stderr}"
