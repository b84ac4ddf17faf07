"""Nodes that lie to their peers or to clients, with just under a third of the stake."""

import pytest
from faulty_cluster import GATEWAY_SIGNER, PAYEE, PAYER, SEQUENCERS, VERIFIERS, WALLET_COUNT, check_gap
from local_cluster import make_transfer

from harness.cluster import wait_until
from harness.workload import generate_id

LYING_VERIFIERS = VERIFIERS[:2]


def wait_for_views(cluster, view_count):
    view = cluster.wait_for_head()["view"] + view_count
    wait_until(lambda: cluster.fetch_status("gateway")["view"] >= view, f"view {view} has begun")


def test_log_continues_with_three_dead_sequencers_and_lying_verifiers(faulty_cluster):
    cluster = faulty_cluster.start_rotating_cluster()
    stop_trickle, wait_for_report = cluster.start_trickle(), cluster.start_load(8)
    active_sequencer = cluster.wait_for_head()["sequencer"]
    last_sequencer = SEQUENCERS[SEQUENCERS.index(active_sequencer) - 1]
    cluster.set_faults(LYING_VERIFIERS, votes="silent")
    cluster.kill_nodes(*set(SEQUENCERS) - {last_sequencer})
    for fault in ["silent", "invalid_signature", "other_block"]:
        cluster.set_faults(LYING_VERIFIERS, votes=fault)
        wait_for_views(cluster, len(SEQUENCERS))
        cluster.commit_transfer()
        signers = cluster.read_block(cluster.outcomes[-1][1]["height"])["certificate"]["signers"]
        assert signers == VERIFIERS[2:], fault
    report = wait_for_report()
    assert report["unresolved_count"] == report["expired_count"] == 0
    check_gap("longest gap", report["longest_gap_ms"] / 1000)
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()


def test_censoring_sequencer_delays_transfer_by_one_term(faulty_cluster):
    cluster = faulty_cluster.start_rotating_cluster()
    cluster.set_faults(SEQUENCERS[:1], censored_signer=GATEWAY_SIGNER)
    # Other signers keep the censor's term alive.
    stop_trickle, wait_for_report = cluster.start_trickle(), cluster.start_load(8)
    wait_for_views(cluster, len(SEQUENCERS) + 1)
    assert wait_for_report()["unresolved_count"] == 0
    # A sequencer that was slow at its start gets no term for 30 s.
    wait_until(lambda: "censored an envelope" in cluster.read_output(SEQUENCERS[0]), "an envelope is censored")
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()


@pytest.mark.parametrize("lie", ["balance", "result", "absence"])
def test_gateway_answers_truthfully_despite_lying_nodes(faulty_cluster, lie):
    cluster = faulty_cluster.start_rotating_cluster()
    liars = SEQUENCERS + LYING_VERIFIERS
    cluster.set_faults(liars, client_lie=lie)

    def check_answers():
        cluster.commit_transfer()
        result = cluster.submit_until_final(make_transfer(PAYEE, PAYER, 10**9))
        assert (result["status"], result["reason"]) == ("rejected", "insufficient_funds")
        cluster.check_outcomes()
        assert cluster.fetch_json(f"/v1/transfers/{generate_id()}")["status"] == "pending"
        assert cluster.send_request(f"/v1/accounts/{2 * WALLET_COUNT}")[0] == 404
        return len(cluster.outcomes) >= 10 and any("lied to a client" in cluster.read_output(name) for name in liars)

    wait_until(check_answers, "the gateway has been told a lie")
    cluster.check_recovery()
