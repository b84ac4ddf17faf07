"""A delay that is injected into real processes appears in the stage that docs/stages.md names for it.

Each bound is a minimum that the delay itself guarantees, so a slow machine does not affect it.
"""

import json
import statistics
import subprocess
import time
import tomllib
from functools import partial
from typing import Any

import pytest
from environment import LOOPBACK
from faulty_cluster import SEQUENCERS, FaultyCluster
from local_cluster import LocalCluster
from tcp_relay import relay_connection, serve_connections

from harness.cluster import GATEWAY, wait_until

STAKES = [1, 1, 1, 1]
DELAY_MS = 40
SMALL_ENVELOPES = ["--envelope-size=1", "--unlinked"]


def get_checked_stages(report: dict[str, Any]) -> Any:
    stages = report["stages"]
    for breakdown in [stages["median"], stages["slowest_percent"], *stages["slowest_payments"]]:
        assert min(breakdown["stages_ms"].values()) >= 0
        assert sum(breakdown["stages_ms"].values()) == pytest.approx(breakdown["latency_ms"])
    assert report["offered_count"] / 32 < stages["sampled_count"] < report["offered_count"] / 8
    return stages


def measure_stages(cluster: LocalCluster, *options: str, rate: int = 500, duration: str = "4s") -> Any:
    arguments = ["bench", f"--rate={rate}", f"--duration={duration}", "--threads=1", *SMALL_ENVELOPES, *options]
    return get_checked_stages(cluster.run_json(*arguments))


def read_mean_ms(cluster: LocalCluster, server: str, stage: str) -> float:
    metric = "gateway_payment_stage_seconds" if server == GATEWAY else "payment_stage_seconds"
    seconds, count = (cluster.read_metric(server, f'{metric}_{part}{{stage="{stage}"}}') for part in ("sum", "count"))
    return float(1000 * seconds / max(count, 1))


def test_block_interval_is_timer_wait_in_the_report_the_merge_and_the_metrics(faulty_cluster: FaultyCluster) -> None:
    cluster = faulty_cluster.start_cluster("--block-interval=200ms", stakes=STAKES)
    stages = measure_stages(cluster, "--histogram=host.json")
    assert stages["median"]["stages_ms"]["wait_timer"] > 50
    assert set(stages["median"]["leader_shares"]) | set(stages["median"]["origin_shares"]) <= set(SEQUENCERS)
    leader_shares = stages["median"]["leader_shares"]
    assert read_mean_ms(cluster, max(leader_shares, key=leader_shares.get), "wait_timer") > 50
    assert read_mean_ms(cluster, min(stages["median"]["origin_shares"]), "receipt_building") > 0

    merge_command = [cluster.binary, "bench", "merge", "host.json", "host.json"]
    run_merge = partial(subprocess.check_output, cwd=cluster.working_directory, text=True)
    merged = json.loads(run_merge([*merge_command, "--json"]))["stages"]
    assert merged["sampled_count"] == 2 * stages["sampled_count"]
    assert merged["median"]["stages_ms"] == pytest.approx(stages["median"]["stages_ms"])
    expected_row = [f"{merged[name]['stages_ms']['wait_timer']:.2f}" for name in ("median", "slowest_percent")]
    assert ["wait_timer", *expected_row] in [line.split() for line in run_merge(merge_command).splitlines()]

    assert "stages" not in cluster.run_json("bench", "--rate=500", "--duration=1s", "--no-stages", *SMALL_ENVELOPES)


def test_slow_disks_of_half_of_the_verifiers_are_in_both_syncs(faulty_cluster: FaultyCluster) -> None:
    cluster, slow_verifiers = faulty_cluster.start_cluster(stakes=STAKES), ["verifier-1", "verifier-2"]
    cluster.set_faults(slow_verifiers, disk={"sync_delay_ms": DELAY_MS})
    stages = measure_stages(cluster)
    for stage in ("attest_sync", "commit_sync"):
        assert stages["median"]["stages_ms"][stage] > DELAY_MS / 2
        assert read_mean_ms(cluster, "verifier-1", stage) > DELAY_MS / 2
    assert stages["median"]["stages_ms"]["wait_pipeline"] > 0
    assert statistics.mode(payment["last_attester"] for payment in stages["slowest_payments"]) in slow_verifiers


def test_slow_relay_between_client_and_origin_is_network_time(faulty_cluster: FaultyCluster) -> None:
    def delay_request(data: bytes) -> bytes:
        time.sleep(DELAY_MS / 1000)
        return data

    cluster = faulty_cluster.start_cluster(stakes=STAKES)
    path = cluster.directory / "addresses.toml"
    text = path.read_text()
    for name in SEQUENCERS:
        address = tomllib.loads(text)["nodes"][name]["client"]
        relay = partial(relay_connection, port=int(address.rpartition(":")[2]), filter_request=delay_request)
        text = text.replace(f'"{address}"', f'"{LOOPBACK}:{cluster.enter_context(serve_connections(relay))}"')
    path.write_text(text)
    stages_ms = measure_stages(cluster, "--clients=2")["median"]["stages_ms"]
    assert stages_ms["network_to_origin"] + stages_ms["network_to_client"] >= DELAY_MS


def test_payments_that_their_origins_drop_are_copied_after_the_retry_timeout(faulty_cluster: FaultyCluster) -> None:
    cluster = faulty_cluster.start_cluster(stakes=STAKES)
    cluster.set_faults(SEQUENCERS[1:], sequencer="false_credit")
    # The load ends before the first retry timeout of 330 ms, so three quarters of it go to a faulty sequencer first.
    # Clients that share their connections would all choose the same one, which can be the honest one.
    median = measure_stages(cluster, "--clients=100", "--isolated-clients", rate=6000, duration="250ms")["median"]
    assert median["copied_share"] > 0.5 and median["stages_ms"]["client_retry"] > 40
    assert median["origin_shares"] == pytest.approx({SEQUENCERS[0]: 1})


def test_gateway_exports_the_stages_of_its_client(faulty_cluster: FaultyCluster) -> None:
    cluster = faulty_cluster.start_cluster(stakes=STAKES)
    stop_trickle = cluster.start_trickle()
    for stage in ("client_backlog", "client_signing", "client_certificate", "client_receipt"):
        wait_until(partial(read_mean_ms, cluster, GATEWAY, stage), f"{stage} has a duration")
    stop_trickle()
