"""Sequencers that are slow, that censor, or that lie in order to stall the log."""

import re

import pytest
from faulty_cluster import SEQUENCERS, VERIFIERS, check_gap

from harness.cluster import wait_until

LIAR = SEQUENCERS[1]


def start_cluster(cluster):
    return cluster.start_cluster(stakes=[1] * 4)


def wait_for_skip(cluster, reason):
    """Waits until a verifier's status and metrics name the faulty sequencer and a reason that matches `reason`."""
    series = re.compile(rf'attestlog_sequencer_skipped{{sequencer="{LIAR}",reason="({reason})"}} 1')

    def is_skipped():
        return series.search(cluster.send_raw_request(VERIFIERS[0], "/metrics")[2].decode())

    wait_until(is_skipped, f"{LIAR} is skipped as {reason}")
    status = cluster.fetch_status(VERIFIERS[0])
    assert status["ready"] and f"{LIAR} is skipped, because" in status["problem"]


def test_delayed_sequencer_is_skipped_until_it_is_repaired(faulty_cluster):
    cluster = start_cluster(faulty_cluster)
    cluster.set_faults([LIAR], sequencer={"delay_ms": 100})
    wait_for_skip(cluster, "distant")
    cluster.set_faults([LIAR])
    cluster.check_recovery()


@pytest.mark.parametrize(
    ("fault", "reason", "log_message"),
    [
        ({"delay_certificates_ms": 150}, "slow", "loaded the fault settings"),
        ("censor", "censoring", "censored an envelope"),
        ("claim_pruning", "censoring", "censored an envelope"),
        ("hoard_certificates", "lying|censoring|stalled", "hoarded a certificate"),
        ("replay_envelopes", "lying", "loaded the fault settings"),
    ],
    ids=lambda value: value if isinstance(value, str) else next(iter(value)),
)
def test_faulty_sequencer_loses_its_turns_while_payments_continue(faulty_cluster, fault, reason, log_message):
    cluster = start_cluster(faulty_cluster)
    stop_trickle = cluster.start_trickle()
    cluster.set_faults([LIAR], sequencer=fault)
    wait_for_skip(cluster, reason)
    check_gap("longest latency", stop_trickle())
    assert log_message in cluster.read_output(LIAR)
    assert not any("starting a state sync" in cluster.read_output(name) for name in SEQUENCERS)
    if fault == "replay_envelopes":
        assert "is logged already" in cluster.list_reports(VERIFIERS[:1], "invalid_block")[0]["reason"]
    cluster.check_recovery()


def test_standbys_take_over_from_a_leader_that_sends_them_nothing(faulty_cluster):
    cluster = start_cluster(faulty_cluster)
    cluster.set_faults([LIAR], sequencer="starve_standbys")
    # Without payments nothing is overdue, so the liar gets its whole term.
    wait_until(lambda: "starved the standbys" in cluster.read_output(LIAR), f"the term of {LIAR} has ended")
    check_gap("latency", cluster.commit_transfer())
    cluster.check_recovery()


def test_log_resumes_after_a_hidden_lock_and_many_rivals(faulty_cluster):
    cluster = start_cluster(faulty_cluster)
    cluster.kill_nodes(*set(SEQUENCERS) - {LIAR})
    cluster.set_faults([LIAR], sequencer="hide_lock")
    pattern = re.compile(r"published the lock of block (\w+) at height (\d+)")
    block_hash, height = wait_until(lambda: pattern.search(cluster.read_output(LIAR)), "the lock is public").groups()
    wait_until(lambda: LIAR not in cluster.list_running_nodes(), f"{LIAR} has exited")
    cluster.check_recovery()
    assert cluster.read_block(int(height))["hash"] == block_hash
