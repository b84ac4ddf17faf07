"""Standby sequencers that forward envelopes, while they or the leader fail. docs/network.md describes the protocol."""

import json
import os
import signal
import subprocess

import pytest
from faulty_cluster import GATEWAY_SIGNER, IS_FULL_SCALE, SEQUENCERS, check_gap

from harness.cluster import wait_until

STAKES = [1, 1, 1, 1]
SMALL_ENVELOPES = ["--envelope-size=1", "--unlinked"]
OFFER_MESSAGE = "offering to forward envelopes"


def start_forwarding_cluster(cluster):
    """The term is long, so that the leader changes only because of a fault. Returns the leader and the standbys."""
    cluster.start_cluster(stakes=STAKES).apply_tuning(forwarding_min_connections=0, term="1h")

    def find_leader():
        cluster.commit_transfer()
        leader = cluster.fetch_status("gateway")["sequencer"]
        return cluster.count_forwarded_envelopes([leader]) > 0 and leader

    leader = wait_until(find_leader, "the leader has received a forwarded envelope")
    return leader, [name for name in cluster.list_names("sequencer") if name != leader]


def test_only_many_clients_are_forwarded_and_two_generators_share_a_cluster(faulty_cluster):
    cluster = faulty_cluster.start_cluster(stakes=STAKES)
    arguments = ["bench", "--rate=300", "--duration=3s", "--threads=1", *SMALL_ENVELOPES]
    assert cluster.run_json(*arguments, "--clients=8")["unresolved_count"] == 0
    assert not any(OFFER_MESSAGE in cluster.read_output(name) for name in SEQUENCERS)
    # Of the 900 envelopes, only the hedges of late ones are forwarded. How many are late depends on the machine.
    hedge_count = cluster.count_forwarded_envelopes(SEQUENCERS)
    assert not IS_FULL_SCALE or hedge_count <= 900 / 50

    processes = [
        cluster.start_command(
            *arguments, "--json", "--clients=64", f"--first-submitter={first}", stdout=subprocess.PIPE
        )
        for first in (0, 64)
    ]
    assert [json.loads(process.communicate()[0])["unresolved_count"] for process in processes] == [0, 0]
    assert any(OFFER_MESSAGE in cluster.read_output(name) for name in SEQUENCERS)
    assert cluster.count_forwarded_envelopes(SEQUENCERS) - hedge_count > 1800 / 2
    assert "--first-submitter is 512" in cluster.run_failing_command(*arguments, "--first-submitter=512")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
@pytest.mark.parametrize("role", ["leader", "forwarder", "every_forwarder"])
def test_every_transfer_is_resolved_while_a_sequencer_is_down(faulty_cluster, role, fault):
    cluster = faulty_cluster
    leader, standbys = start_forwarding_cluster(cluster)
    names = {"leader": [leader], "forwarder": standbys[:1], "every_forwarder": standbys}[role]
    pids = [cluster.get_pids()[name] for name in names]
    stop_trickle, wait_for_report = cluster.start_trickle(), cluster.start_load(4, "--clients=32", *SMALL_ENVELOPES)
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
def test_faulty_forwarders_cannot_stop_or_falsify_a_transfer(faulty_cluster, fault, log_message):
    cluster = faulty_cluster
    _, standbys = start_forwarding_cluster(cluster)
    cluster.set_faults(standbys, **fault)
    for _ in range(10):
        check_gap("latency", cluster.commit_transfer())
    assert not log_message or any(log_message in cluster.read_output(name) for name in standbys)
    cluster.check_recovery()
