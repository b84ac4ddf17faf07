"""Expensive reads neither fail nor delay payments. `ATTESTLOG_FULL_SCALE=1` also checks the latency."""

import json
import os
import random
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from faulty_cluster import IS_FULL_SCALE
from local_cluster import make_transfer, start_cluster
from read_load import follow_log, read_old_pages, resend_payments, run_read_load

from harness.cluster import GATEWAY, wait_until

RATE, LOG_SECONDS, LOAD_SECONDS = (25_000, 120, 20) if IS_FULL_SCALE else (1_000, 4, 2)
VERIFIERS = [f"verifier-{index}" for index in range(4)]
MAX_VERIFIER_GROWTH_BYTES = 768 << 20
# Also applies to the loads that are expected to exceed the relative limit.
MAX_KNOWN_P99_MS = 250


class DelayedPaymentsError(AssertionError):
    pass


# Only the full scale checks the latency. Some runs stay within the limit.
known_to_delay_payments = pytest.mark.xfail(
    IS_FULL_SCALE, raises=DelayedPaymentsError, strict=False, reason="known issue"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=2", "--verifiers=4", "--accounts=100000", "--id-window-after=4s"]
    with start_cluster(tmp_path_factory.mktemp("reads"), *options) as cluster:
        cluster.run_command("bench", f"--rate={RATE}", f"--duration={LOG_SECONDS}s", "--unlinked")
        cluster.healthy_p99_ms = start_payments(cluster)()
        yield cluster


def start_payments(cluster):
    """Returns a function that waits for the end of the load, and returns its p99."""
    options = [f"--rate={RATE}", f"--duration={LOAD_SECONDS}s", "--gateway", "--unlinked", "--json"]
    load = cluster.start_command("bench", *options, stdout=subprocess.PIPE)

    def wait_for_p99():
        report = json.loads(load.communicate()[0])
        assert report["unresolved_count"] == report["refused_count"] == 0
        return report["p99_ms"]

    return wait_for_p99


def get_log_length(cluster):
    block = cluster.read_block(cluster.wait_for_head()["height"])
    return block["first_position"] + block["entry_count"]


def measure_cores(cluster):
    """Returns the processor time that the busiest verifier uses in one second."""
    pids = cluster.get_pids()

    def read_seconds():
        fields = [Path(f"/proc/{pids[name]}/stat").read_text().rsplit(")", 1)[1].split() for name in VERIFIERS]
        return [(int(values[11]) + int(values[12])) / os.sysconf("SC_CLK_TCK") for values in fields]

    start_seconds = read_seconds()
    time.sleep(1)
    return max(end - start for start, end in zip(start_seconds, read_seconds(), strict=True))


def check_payments_beside(cluster, server, client_count, client, *arguments):
    initial_bytes = cluster.read_metric(VERIFIERS[0], "resident_memory_bytes")
    wait_for_p99 = start_payments(cluster)
    address, client_count = cluster.get_http_address(server), client_count if IS_FULL_SCALE else 8
    counts = run_read_load(address, cluster.token, LOAD_SECONDS, client_count, client, *arguments)
    p99_ms = wait_for_p99()
    growth_bytes = cluster.read_metric(VERIFIERS[0], "resident_memory_bytes") - initial_bytes
    assert growth_bytes < MAX_VERIFIER_GROWTH_BYTES
    if not IS_FULL_SCALE:
        wait_until(lambda: measure_cores(cluster) < 0.1, "the verifiers are idle", timeout=30)
    else:
        time.sleep(2)
        cores = measure_cores(cluster)
        print(f"p99 {p99_ms} ms against {cluster.healthy_p99_ms}, {growth_bytes / 1e6:.0f} MB, {cores:.2f} cores after")
        print({name: count // LOAD_SECONDS for name, count in counts.items()}, "a second")
        assert cores < 0.1 and p99_ms <= MAX_KNOWN_P99_MS
        if p99_ms > 1.5 * cluster.healthy_p99_ms:
            raise DelayedPaymentsError(f"the p99 is {p99_ms} ms, and {cluster.healthy_p99_ms} ms without the reads")


@pytest.mark.parametrize(
    ("server", "client_count"), [pytest.param(GATEWAY, 64, marks=known_to_delay_payments), (VERIFIERS[0], 2000)]
)
def test_readers_of_large_pages(cluster, server, client_count):
    check_payments_beside(cluster, server, client_count, read_old_pages, get_log_length(cluster))


def test_live_feeds(cluster):
    check_payments_beside(cluster, GATEWAY, 1000, follow_log, get_log_length(cluster))


@pytest.mark.parametrize(
    "client_count", [4, pytest.param(100, marks=known_to_delay_payments)] if IS_FULL_SCALE else [4]
)
def test_retries_of_old_payments(cluster, client_count):
    # Entries from all over the first half of the log, which is past the id window.
    positions = random.Random(1).sample(range(RATE * LOG_SECONDS // 2), 20_000 if IS_FULL_SCALE else 200)
    entries = [cluster.fetch_json(f"/v1/log?from={start}&limit=1&min_height=0")["entries"][0] for start in positions]
    outcomes = [entry for entry in entries if entry["status"] in ("committed", "rejected")]
    check_payments_beside(cluster, GATEWAY, client_count, resend_payments, outcomes, 1000 if IS_FULL_SCALE else 50)


def start_request(cluster, stack, path, token, framing):
    host, port = cluster.get_http_address(GATEWAY).rsplit(":", 1)
    connection = stack.enter_context(socket.create_connection((host, int(port)), timeout=60))
    connection.sendall(
        f"POST {path} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {token}\r\n{framing}\r\n\r\n".encode()
    )
    return connection


@pytest.mark.parametrize("sent_bytes", [1, 4_000_000])
def test_stalled_lookup_bodies_do_not_fail_payments(cluster, sent_bytes):
    token = cluster.run_command("token", "create", f"reader-{sent_bytes}", "--scopes=read").strip()
    with ExitStack() as stack:
        for _ in range(70):
            connection = start_request(cluster, stack, "/v1/transfers/lookup", token, f"content-length: {4 << 20}")
            try:
                connection.sendall(b" " * sent_bytes)
            except ConnectionError:
                continue  # The token's quota is exhausted.
        transfers = [make_transfer(90_000, 90_001, 1) for _ in range(1000)]
        assert "pending" not in {result["status"] for result in cluster.submit_transfers(*transfers)}
        assert cluster.fetch_json("/v1/transfers/lookup", {"ids": [transfer["id"] for transfer in transfers]})


def test_concurrent_chunked_payments_are_accepted(cluster):
    with ExitStack() as stack:
        framing = "transfer-encoding: chunked"
        connections = [start_request(cluster, stack, "/v1/transfers", cluster.token, framing) for _ in range(200)]
        for connection in connections:
            body = json.dumps({"transfers": [make_transfer(90_002, 90_003, 1)]})
            connection.sendall(f"{len(body):x}\r\n{body}\r\n".encode())
        for connection in connections:
            connection.sendall(b"0\r\n\r\n")
        assert {connection.recv(12) for connection in connections} == {b"HTTP/1.1 200"}
