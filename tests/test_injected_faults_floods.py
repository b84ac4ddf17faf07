"""A member that floods its peers, and relays that lie. `ATTESTLOG_IDLE_CORES=1` also checks the latency."""

import re

import pytest
from faulty_cluster import HAS_IDLE_CORES, IS_FULL_SCALE, SEQUENCERS, VERIFIERS, FaultyCluster

from harness.cluster import wait_until

OBSERVER = "observer-0"
NODES = [*VERIFIERS, *SEQUENCERS, OBSERVER]
# The read caches, and the queued frames of a flooder's Bulk and Sync lanes. At full scale, the load's own blocks that
# wait to be sealed and its ids come on top.
MAX_GROWTH_BYTES = (128 + 2 * 32 + (2 * 128 if IS_FULL_SCALE else 0)) << 20
# By default the allocator also retains the frames that were freed in the last 30 s.
MAX_DEFAULT_GROWTH_BYTES = 450 << 20
MAX_LOG_BYTES = 1 << 20
EMPTY_FRAME_MESSAGE = "the frame has 0 bytes"


@pytest.fixture
def purge_delay_ms() -> int | None:
    """`None` keeps the allocator's default."""
    return None


@pytest.fixture
def cluster(tmp_path, monkeypatch, purge_delay_ms):
    if purge_delay_ms is not None:
        monkeypatch.setenv("MIMALLOC_PURGE_DELAY", str(purge_delay_ms))
    with FaultyCluster(tmp_path) as cluster:
        yield cluster.start_rotating_cluster("--observers=1")


def list_throttled_peers(cluster, name):
    text = cluster.send_raw_request(name, "/metrics")[2].decode()
    series = re.findall(r'^attestlog_peer_throttled_seconds_total\{peer="([^"]+)".* (\S+)$', text, re.MULTILINE)
    return {peer for peer, seconds in series if float(seconds)}


def wait_until_throttled(cluster, flooder):
    wait_until(lambda: flooder in list_throttled_peers(cluster, VERIFIERS[0]), f"{flooder} waits")


def run_load(cluster, seconds):
    report = cluster.start_load(seconds)()
    assert report["unresolved_count"] == report["expired_count"] == 0
    assert not HAS_IDLE_CORES or report["max_ms"] <= 1000
    return report["p99_ms"]


@pytest.mark.parametrize(
    ("purge_delay_ms", "max_growth_bytes"), [(None, MAX_DEFAULT_GROWTH_BYTES), (0, MAX_GROWTH_BYTES)]
)
def test_flooding_members_are_throttled_and_honest_ones_are_not(cluster, max_growth_bytes):
    flooders = [OBSERVER, VERIFIERS[-1], SEQUENCERS[-1]]
    honest_nodes = [name for name in NODES if name not in flooders]
    seconds = 20 if HAS_IDLE_CORES else 3
    healthy_p99_ms = run_load(cluster, seconds)
    assert not any(list_throttled_peers(cluster, name) for name in NODES)
    initial_bytes = {name: cluster.read_metric(name, "resident_memory_bytes") for name in honest_nodes}

    for flooder, flood in [*((name, "costly") for name in flooders), (VERIFIERS[-2], "empty")]:
        cluster.set_faults([flooder], flood=flood)
        if flood == "empty" and not HAS_IDLE_CORES:
            # Exceeding the budgets of 11 peers takes this flooder a whole core. The next test has 2 peers.
            wait_until(lambda: EMPTY_FRAME_MESSAGE in cluster.read_output(VERIFIERS[0]), "empty frames arrive")
        else:
            wait_until_throttled(cluster, flooder)
        if HAS_IDLE_CORES and flooder in SEQUENCERS:
            # A faulty sequencer may cost one pause, so its p99 counts from 10 s on.
            run_load(cluster, 10)
        p99_ms = run_load(cluster, seconds)
        print(f"{flooder}, {flood}: p99 {p99_ms} ms, and {healthy_p99_ms} ms without it")
        assert not HAS_IDLE_CORES or p99_ms <= 1.5 * healthy_p99_ms
        cluster.set_faults([flooder])

    for name in honest_nodes:
        assert list_throttled_peers(cluster, name) <= {*flooders, VERIFIERS[-2]}, name
        assert len(cluster.read_output(name)) < MAX_LOG_BYTES, name
        if name != VERIFIERS[-2]:
            growth_bytes = cluster.read_metric(name, "resident_memory_bytes") - initial_bytes[name]
            print(f"{name} grew by {growth_bytes / 1e6:.0f} MB")
            assert growth_bytes < max_growth_bytes, name
    assert EMPTY_FRAME_MESSAGE in cluster.read_output(VERIFIERS[0])
    cluster.check_recovery()


def test_flood_of_empty_frames_is_throttled(faulty_cluster):
    cluster, flooder = faulty_cluster.start_cluster("--sequencers=1", "--observers=0", stakes=[3, 1]), VERIFIERS[1]
    cluster.set_faults([flooder], flood="empty")
    wait_until_throttled(cluster, flooder)
    run_load(cluster, 2)
    assert list_throttled_peers(cluster, VERIFIERS[0]) == {flooder}
    assert len(cluster.read_output(VERIFIERS[0])) < MAX_LOG_BYTES
    cluster.check_recovery()


def test_large_control_frame_closes_the_connection_unread(cluster):
    cluster.set_faults([OBSERVER], flood="oversized")
    wait_until(lambda: "disconnected after an invalid frame" in cluster.read_output(VERIFIERS[0]), "a frame is refused")
    run_load(cluster, 3)
    assert all(len(cluster.read_output(name)) < MAX_LOG_BYTES for name in NODES)
    cluster.check_recovery()


def test_lying_relays_with_just_under_a_third_of_the_stake_lose_no_block(cluster):
    cluster.apply_tuning(**{"dissemination.method": "stripes", "dissemination.max_direct_egress_bytes": 0})
    for fault in ["corrupt", "withhold"]:
        cluster.set_faults(VERIFIERS[:2], relay=fault)
        print(f"{fault}: p99 {run_load(cluster, 3)} ms")
        assert f"fault={fault.capitalize()}" in cluster.read_output(VERIFIERS[0])
    assert not any(list_throttled_peers(cluster, name) - {*VERIFIERS[:2]} for name in NODES)
    cluster.check_recovery()
