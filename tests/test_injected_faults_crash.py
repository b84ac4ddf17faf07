"""The sequencer dies after its proposal or a certificate has reached only some verifiers."""

import os
import re
import time
from contextlib import ExitStack

import pytest
from faulty_cluster import IS_FULL_SCALE, SEQUENCERS, STAKES, FaultyCluster, check_gap

from harness.cluster import GATEWAY, wait_until

STAGES = ["proposal", "lock_certificate", "finality_certificate"]
# One verifier; the most that are not a blocking set; a blocking set; a quorum.
RECIPIENT_COUNTS = range(len(STAKES) + 1) if IS_FULL_SCALE else [1, 3, 5]
# Enough blocks for every node to load the crash point first.
HEIGHT_MARGIN = 40


def list_signatures(cluster, kind, height):
    """Returns (view, block hash, node name) for each signature of `kind` at `height`, lowest view first."""
    pattern = rf"signed {kind} in view (\d+) for block (\w+) at height {height}\b"
    matches = ((match, name) for name in cluster.stakes for match in re.finditer(pattern, cluster.read_output(name)))
    return sorted({(int(match[1]), match[2], name) for match, name in matches})


def crash_sequencer(cluster, height, stage, recipient_count):
    """Returns the sequencers that built `height` in the middle of a term and died.

    There are two if the successor replaces the previous block too.
    """
    crash_point = {"height": height, "stage": stage, "recipient_count": recipient_count}
    cluster.set_faults(cluster.stakes, crash_point=crash_point)
    wait_until(lambda: cluster.get_height() >= height + 10, f"the log passes height {height}", timeout=600)
    # A sequencer exits some time after its crash point, and finalizes no block meanwhile.
    cluster.set_faults(SEQUENCERS)
    later_height = cluster.get_height() + 10

    def list_lagging_sequencers():
        return {name for name in SEQUENCERS if cluster.get_status(name).get("height", 0) < later_height}

    wait_until(
        lambda: list_lagging_sequencers().isdisjoint(cluster.list_running_nodes()),
        f"every sequencer has exited or reached height {later_height}",
    )
    return sorted(set(SEQUENCERS) - set(cluster.list_running_nodes()))


def check_signed_block(cluster, height, sequencer, recipient_count):
    """Checks that the block that `sequencer` proposed is final if a blocking set attested it."""
    # A proposal without recipients is not logged.
    proposals = [row for row in list_signatures(cluster, "Proposal", height) if row[2] == sequencer]
    assert proposals or recipient_count == 0
    view, block_hash, _ = max(proposals, default=(0, None, sequencer))
    attesters = [name for *vote, name in list_signatures(cluster, "Attest", height) if vote == [view, block_hash]]
    final_hashes = {cluster.read_block(height, name)["hash"] for name in cluster.list_running_nodes()}
    print(f"height {height}: {len(attesters)} attested {block_hash} in view {view}; final: {final_hashes}")
    assert len(final_hashes) == 1
    if 3 * sum(cluster.stakes[name] for name in attesters) >= sum(cluster.stakes.values()):
        assert final_hashes == {block_hash}
    return attesters


@pytest.mark.parametrize("stage", STAGES)
def test_signed_block_survives_sequencer_crash(faulty_cluster, stage):
    cluster = faulty_cluster.start_cluster()
    stop_trickle = cluster.start_trickle()
    attester_counts = []
    for recipient_count in RECIPIENT_COUNTS:
        sequencers = []
        while not sequencers:
            height = cluster.get_height() + HEIGHT_MARGIN
            sequencers = crash_sequencer(cluster, height, stage, recipient_count)
        attester_counts += [len(check_signed_block(cluster, height, name, recipient_count)) for name in sequencers]
        for name in sequencers:
            cluster.run_command("cluster", "start", name)
    assert max(attester_counts) >= 3, "no case had a blocking set of attestations"
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()


def crash_only_sequencer(cluster: FaultyCluster, sequencer: str, recipient_count: int) -> int | None:
    """Returns the height at which `sequencer` died, or None if the log passed the crash point."""
    height = cluster.get_height() + HEIGHT_MARGIN
    crash_point = {"height": height, "stage": "proposal", "recipient_count": recipient_count}
    cluster.set_faults(cluster.stakes, crash_point=crash_point)

    def has_died() -> bool:
        return sequencer not in cluster.list_running_nodes()

    # Without a sequencer, the gateway's status has no height.
    wait_until(
        lambda: has_died() or cluster.get_status(GATEWAY).get("height", 0) >= height + 10,
        f"the log reaches height {height}",
    )
    return height if has_died() else None


@pytest.mark.latency_sensitive
def test_signed_block_survives_slow_handovers_with_31_verifiers(faulty_cluster: FaultyCluster) -> None:
    cluster = faulty_cluster.start_cluster("--sequencers=2", "--observers=0", stakes=[1] * 31)
    sequencer, successor = SEQUENCERS[:2]
    cluster.kill_nodes(successor)
    stop_trickle = cluster.start_trickle()
    for signer_count, handover_seconds in [(1, 5.0), (11, 0.1), (21, 3.2), (31, 10.0)]:
        height = None
        while height is None:
            height = crash_only_sequencer(cluster, sequencer, signer_count)
        time.sleep(handover_seconds)
        cluster.set_faults([successor])
        # The promise needs a signer's report, which the successor awaits for only 20 ms beyond a quorum of 21.
        with ExitStack() as stack:
            for name in cluster.list_names("verifier")[20 + signer_count :]:
                stack.enter_context(cluster.pause_process(name))
            cluster.run_command("cluster", "start", successor)
            cluster.read_block(height, successor)
        final_hashes = {cluster.read_block(height, name)["hash"] for name in cluster.list_running_nodes()}
        view, block_hash, _ = max(row for row in list_signatures(cluster, "Proposal", height) if row[2] == sequencer)
        attestations = [row for row in list_signatures(cluster, "Attest", height) if row[:2] == (view, block_hash)]
        assert len(attestations) == signer_count
        assert final_hashes == {block_hash}, f"{signer_count} signers, handover of {handover_seconds} s"
        wait_until(lambda: cluster.get_status("gateway").get("ready"), "the gateway is ready")
        sequencer, successor = successor, sequencer
    stop_trickle()
    cluster.check_recovery()


@pytest.mark.skipif("ATTESTLOG_CRASH_HEIGHT" not in os.environ, reason="set ATTESTLOG_CRASH_HEIGHT=90000")
@pytest.mark.timeout(0)
def test_signed_block_survives_at_given_height_with_31_verifiers(faulty_cluster):
    height, recipient_count = int(os.environ["ATTESTLOG_CRASH_HEIGHT"]), 12
    cluster = faulty_cluster.start_cluster(stakes=[1] * 31)
    # Each block costs the same signatures, so a small load raises the height fastest.
    while (remaining_count := height - cluster.get_height()) > 1_000:
        report = cluster.start_load(min(30, remaining_count // 400), "--clients=2", rate=1_000)()
        print(f"{remaining_count} blocks remained; longest gap {report['longest_gap_ms']} ms", flush=True)
        assert report["unresolved_count"] == 0
    stop_trickle = cluster.start_trickle()
    sequencers = crash_sequencer(cluster, height, "proposal", recipient_count)
    assert sequencers, f"height {height} followed a failed view, so the crash point did not apply"
    assert all(
        len(check_signed_block(cluster, height, name, recipient_count)) == recipient_count for name in sequencers
    )
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()
