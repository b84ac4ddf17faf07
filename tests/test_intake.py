"""Sequencers that stream their clients' envelopes, while they or the leader fail. See docs/intake.md."""

import json
import os
import signal
import subprocess

import pytest
from faulty_cluster import GATEWAY_SIGNER, HAS_IDLE_CORES, SEQUENCERS, check_gap

from harness.cluster import GATEWAY, wait_until

STAKES = [1, 1, 1, 1]
SMALL_ENVELOPES = ["--envelope-size=1", "--unlinked"]


def start_cluster_with_standby_origin(cluster):
    """The term is long, so that the leader changes only because of a fault.

    Returns the leader and the standbys. The gateway submits to the first standby.
    """
    cluster.start_cluster(stakes=STAKES).apply_tuning(term="1h")

    def find_roles():
        previous_counts = cluster.count_admitted_envelopes()
        cluster.commit_transfer()
        origins = [name for name, count in cluster.count_admitted_envelopes().items() if count > previous_counts[name]]
        leader = cluster.wait_for_head()["sequencer"]
        if len(origins) == 1 and leader not in origins:
            return leader, origins + [name for name in SEQUENCERS if name not in (leader, *origins)]
        # A gateway selects a random sequencer at each start.
        cluster.run_command("cluster", "stop", GATEWAY)
        cluster.run_command("cluster", "up")

    return wait_until(find_roles, "the gateway submits to one standby")


def test_clients_send_one_copy_and_spread_out_and_two_generators_share_a_cluster(faulty_cluster):
    cluster = faulty_cluster.start_cluster(stakes=STAKES)
    # Clients that share their connections choose one sequencer together.
    arguments = ["bench", "--rate=300", "--duration=3s", "--threads=1", "--isolated-clients", *SMALL_ENVELOPES]
    assert cluster.run_json(*arguments, "--clients=8")["unresolved_count"] == 0
    # Of the 900 envelopes, only late ones are copied to the other sequencers. A busy machine makes some late,
    # so for CI the simulator's `load_below_the_capacity_is_carried` requires that there are none.
    first_counts = cluster.count_admitted_envelopes()
    # Each client may hedge 4% of its envelopes, and one more.
    max_hedge_count = 900 // 25 + 8
    late_count = (sum(first_counts.values()) - 900 - max_hedge_count) / (len(SEQUENCERS) - 1)
    assert late_count <= (0 if HAS_IDLE_CORES else 450)

    processes = [
        cluster.start_command(
            *arguments, "--json", "--clients=64", f"--first-submitter={first}", stdout=subprocess.PIPE
        )
        for first in (0, 64)
    ]
    assert [json.loads(process.communicate()[0])["unresolved_count"] for process in processes] == [0, 0]
    counts = [count - first_counts[name] for name, count in cluster.count_admitted_envelopes().items()]
    assert min(counts) > 0 and max(counts) < sum(counts) / 2, counts
    assert "--first-submitter is 512" in cluster.run_failing_command(*arguments, "--first-submitter=512")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
@pytest.mark.parametrize("role", ["leader", "origin", "every_standby"])
def test_every_transfer_is_resolved_while_a_sequencer_is_down(faulty_cluster, role, fault):
    cluster = faulty_cluster
    leader, standbys = start_cluster_with_standby_origin(cluster)
    names = {"leader": [leader], "origin": standbys[:1], "every_standby": standbys}[role]
    pids = [cluster.get_pids()[name] for name in names]
    stop_trickle = cluster.start_trickle()
    wait_for_report = cluster.start_load(4, "--clients=32", "--isolated-clients", *SMALL_ENVELOPES)
    try:
        for pid in pids:
            os.kill(pid, fault)
        report = wait_for_report()
        check_gap("longest latency", stop_trickle())
    finally:
        for pid in pids if fault == signal.SIGSTOP else []:
            os.kill(pid, signal.SIGCONT)
    assert report["unresolved_count"] == report["expired_count"] == 0
    check_gap("longest gap", report["longest_gap_ms"] / 1000)
    cluster.check_recovery()


@pytest.mark.parametrize(
    ("fault", "log_message"),
    [({"censored_signer": GATEWAY_SIGNER}, "censored an envelope"), ({"client_lie": "result"}, None)],
    ids=["censor", "false_receipt"],
)
def test_faulty_standbys_cannot_stop_or_falsify_a_transfer(faulty_cluster, fault, log_message):
    cluster = faulty_cluster
    _, standbys = start_cluster_with_standby_origin(cluster)
    cluster.set_faults(standbys, **fault)
    for _ in range(10):
        check_gap("latency", cluster.commit_transfer())
    assert not log_message or any(log_message in cluster.read_output(name) for name in standbys)
    cluster.check_recovery()
