"""Sequencers that are slow, that censor, or that lie about their blocks, streams or credits."""

import re

import pytest
from faulty_cluster import SEQUENCERS, VERIFIERS, check_gap

from harness.cluster import wait_until

LIAR = SEQUENCERS[1]
HONEST_SEQUENCERS = [name for name in SEQUENCERS if name != LIAR]


def start_cluster(cluster):
    return cluster.start_rotating_cluster(stakes=[1] * 4)


def read_metrics_text(cluster, name):
    return cluster.send_raw_request(name, "/metrics")[2].decode()


def wait_for_skip(cluster, reason):
    """Waits until a verifier's status and metrics name the faulty sequencer and a reason that matches `reason`."""
    series = re.compile(rf'attestlog_sequencer_skipped{{sequencer="{LIAR}",reason="({reason})"}} 1')

    def is_skipped():
        return series.search(read_metrics_text(cluster, VERIFIERS[0]))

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


def list_blamed_sequencers(cluster):
    """Returns the sequencers that any verifier skips for a reason that a slow machine cannot cause."""
    text = "".join(read_metrics_text(cluster, name) for name in VERIFIERS[:4])
    return set(re.findall(r'attestlog_sequencer_skipped{sequencer="([^"]+)",reason="(?:censoring|lying)"} 1', text))


def has_fault_acted(cluster, fault):
    """Returns whether the liar has logged `fault`, and the honest nodes show its effect, if it leaves one."""
    output = cluster.read_output(LIAR)
    has_relayed_report = 'consensus_sent_bytes_total{kind="overdue"}' in read_metrics_text(cluster, VERIFIERS[0])
    accused_leaders = {int(view) % len(SEQUENCERS) for view in re.findall(r"accused the leader of view (\d+)", output)}
    has_forged = all("sent a forged envelope" in cluster.read_output(name) for name in HONEST_SEQUENCERS)
    return {
        "withhold_batches": "withheld a batch" in output and has_relayed_report,
        "equivocate_batches": "sent two batches under one number" in output,
        "flood_batches": "replayed a batch" in output and has_forged,
        "false_credit": "granted false credit" in output,
        "accuse_leaders": len(accused_leaders) == len(HONEST_SEQUENCERS) and has_relayed_report,
    }[fault]


@pytest.mark.parametrize(
    "fault",
    [
        "withhold_batches",
        "equivocate_batches",
        pytest.param("flood_batches", marks=pytest.mark.latency_sensitive),
        "false_credit",
        "accuse_leaders",
    ],
)
def test_lying_origin_keeps_latency_bounded_and_gets_no_honest_leader_listed(faulty_cluster, fault):
    cluster = start_cluster(faulty_cluster)
    stop_trickle = cluster.start_trickle()
    cluster.set_faults([LIAR], sequencer=fault)

    def run_load():
        # Each client starts with a random origin, so new clients reach the liar after the old ones have left it.
        report = cluster.start_load(5, "--clients=64", "--isolated-clients", "--envelope-size=1", "--unlinked")()
        assert report["unresolved_count"] == report["expired_count"] == 0
        check_gap("longest latency of the load", report["max_ms"] / 1000)
        assert list_blamed_sequencers(cluster) <= {LIAR}
        return has_fault_acted(cluster, fault)

    # `flood_batches` forges once in 7 s, and reaches the same leader for as long as a rotation takes about that.
    wait_until(run_load, f"{fault} has acted", timeout=450)
    check_gap("longest latency", stop_trickle())
    assert not any("starting a state sync" in cluster.read_output(name) for name in SEQUENCERS)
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
    # In a mesh, the verifiers would assemble the lock themselves.
    cluster.apply_tuning(max_mesh_verifiers=0)
    cluster.kill_nodes(*set(SEQUENCERS) - {LIAR})
    cluster.set_faults([LIAR], sequencer="hide_lock")
    pattern = re.compile(r"published the lock of block (\w+) at height (\d+)")
    block_hash, height = wait_until(lambda: pattern.search(cluster.read_output(LIAR)), "the lock is public").groups()
    wait_until(lambda: LIAR not in cluster.list_running_nodes(), f"{LIAR} has exited")
    cluster.check_recovery()
    assert cluster.read_block(int(height))["hash"] == block_hash
