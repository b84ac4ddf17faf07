"""Nondeterministic execution and damaged state, in blocks of 200 ms (5,000 transfers at full scale)."""

import itertools
import time

import pytest
from faulty_cluster import PAYEE, PAYER, SEQUENCERS, VERIFIERS, check_gap, full_scale_only
from local_cluster import make_transfer

from harness.cluster import GATEWAY, wait_until

MARKED_CODE = 77
LOAD_SECONDS = 6
ROTATION_SECONDS = 8
FAULTY_NODES = {
    "one": VERIFIERS[-1:],
    "under_third": VERIFIERS[:2],
    "half": VERIFIERS[:3],
    "all": VERIFIERS + SEQUENCERS,
    "sequencer": SEQUENCERS[:1],
}
BLOCKING_SCOPES = ["half", "all"]


def list_cases(scopes, quick_cases):
    cases = itertools.product(scopes, ["clock", "map_order"])
    return [pytest.param(*case, marks=[] if case in quick_cases else [full_scale_only]) for case in cases]


@pytest.fixture
def cluster(faulty_cluster):
    return faulty_cluster.start_rotating_cluster("--block-interval=200ms", "--id-window-after=20s")


def wait_for_first_sequencer(cluster):
    wait_until(lambda: cluster.wait_for_head()["sequencer"] == SEQUENCERS[0], f"{SEQUENCERS[0]} leads")


def start_load(cluster, scope):
    """For the scope `sequencer`, the load outlasts a rotation, and this returns when the faulty sequencer leads."""
    if scope != "sequencer":
        return cluster.start_load(LOAD_SECONDS)
    wait_for_report = cluster.start_load(ROTATION_SECONDS + LOAD_SECONDS // 2)
    wait_for_first_sequencer(cluster)
    return wait_for_report


def list_differences(cluster, causes):
    """Returns the reports with one of `causes` that name an entry."""
    reports = cluster.list_reports(cluster.stakes)
    return [report for report in reports if report["cause"] in causes and report["first_difference"]]


def wait_for_difference(cluster, causes):
    reports = wait_until(lambda: list_differences(cluster, causes), f"a {causes} report names an entry")
    return min(reports, key=lambda report: report["time_us"])


def check_first_difference(cluster, report):
    """Checks the report of a fault that affects every transfer, against the final block that it names."""
    block, difference = cluster.read_block(report["height"]), report["first_difference"]
    assert block["hash"] == report["block_hash"]
    entries = cluster.fetch_json(f"/v1/blocks/{report['height']}?body=true")["entries"]
    entry = entries[difference["index"]]
    assert (difference["id"], difference["position"]) == (entry["id"], entry["position"])
    assert difference["accounts"] == [int(entry["debit"]), int(entry["credit"])]
    assert all(earlier["status"] != "committed" for earlier in entries[: difference["index"]])
    print(f"entry {difference['index']} of {len(entries)} differs")


def check_load(wait_for_report):
    report = wait_for_report()
    assert report["unresolved_count"] == report["expired_count"] == 0 and report["committed_count"] > 0
    check_gap("longest gap", report["longest_gap_ms"] / 1000)


@pytest.mark.parametrize(("scope", "source"), list_cases(FAULTY_NODES, [("all", "clock")]))
def test_tuned_path_fault_falls_back_to_plain_path(cluster, scope, source):
    stop_trickle, wait_for_report = cluster.start_trickle(), start_load(cluster, scope)
    cluster.set_faults(FAULTY_NODES[scope], execution={"source": source})
    check_load(wait_for_report)
    report = wait_for_difference(cluster, ["tuned_path", "blocking_dissent"])
    if report["cause"] == "tuned_path":
        check_first_difference(cluster, report)
    else:
        assert report["quarantined_envelope"] is None, "the block was wrong, and no envelope was at fault"
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()


@pytest.mark.parametrize(
    ("scope", "source"), list_cases(FAULTY_NODES, [("under_third", "clock"), ("half", "map_order")])
)
def test_fault_in_one_transfer_is_named_and_other_payments_continue(cluster, scope, source):
    execution = {"source": source, "affects_plain_path": True, "code": MARKED_CODE}
    cluster.set_faults(FAULTY_NODES[scope], execution=execution)
    wait_for_report = start_load(cluster, scope)
    cause = "minority_dissent" if scope in ["one", "under_third"] else "blocking_dissent"
    while True:
        result = cluster.submit_until_final(make_transfer(PAYER, PAYEE, 5, code=MARKED_CODE))
        assert result["status"] == ("expired" if scope in BLOCKING_SCOPES else "committed")
        # The faulty sequencer's term may end before it builds the block. No verifier then sees a mismatch.
        if scope != "sequencer" or cluster.list_reports(VERIFIERS):
            break
        wait_for_first_sequencer(cluster)
    check_load(wait_for_report)

    report = wait_for_difference(cluster, [cause])
    assert report["first_difference"]["id"] == result["id"]
    assert report["first_difference"]["accounts"] == [PAYER, PAYEE]
    cluster.check_recovery()


@pytest.mark.parametrize(
    ("scope", "source"), list_cases(["one", "under_third", "sequencer"], [("sequencer", "map_order")])
)
def test_log_continues_past_nodes_that_differ_on_every_transfer(cluster, scope, source):
    stop_trickle, wait_for_report = cluster.start_trickle(), start_load(cluster, scope)
    cluster.set_faults(FAULTY_NODES[scope], execution={"source": source, "affects_plain_path": True})
    check_load(wait_for_report)
    if scope == "sequencer":
        wait_until(lambda: "the local state diverged" in cluster.read_output(SEQUENCERS[0]), "it stops answering")
        assert cluster.list_reports(SEQUENCERS[:1])
    else:
        check_first_difference(cluster, wait_for_difference(cluster, ["minority_dissent"]))
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()


@pytest.mark.parametrize(("scope", "source"), list_cases(BLOCKING_SCOPES, [("half", "clock")]))
def test_log_stops_safely_when_blocking_set_differs_on_every_transfer(cluster, scope, source):
    wait_for_report = cluster.start_load(LOAD_SECONDS)
    cluster.set_faults(FAULTY_NODES[scope], execution={"source": source, "affects_plain_path": True})
    report = wait_for_difference(cluster, ["blocking_dissent"])
    assert 3 * sum(result["stake"] for result in report["results"][1:]) >= report["total_stake"]

    def has_diagnosis():
        return any("execution diverges" in (cluster.fetch_status(name).get("problem") or "") for name in SEQUENCERS)

    wait_until(has_diagnosis, "a status names the divergence")
    wait_until(lambda: cluster.read_metric(GATEWAY, 'problem{kind="quarantine"}'), "the gateway names the quarantine")
    transfer = make_transfer(PAYER, PAYEE, 5)
    assert cluster.submit_transfers(transfer)[0]["status"] == "pending"
    cluster.set_faults(FAULTY_NODES[scope])
    cluster.submit_until_final(transfer)
    assert wait_for_report()["unresolved_count"] == 0
    cluster.check_recovery()


@pytest.mark.parametrize("trigger", ["transfer", "read"])
def test_verifier_with_damaged_state_repairs_itself_and_votes(cluster, trigger):
    damaged = VERIFIERS[0]
    wait_for_report = cluster.start_load(LOAD_SECONDS)
    cluster.set_faults([damaged], corrupt_account=PAYEE)
    wait_until(lambda: "corrupted an account" in cluster.read_output(damaged), "the account is corrupt")
    start = time.monotonic()
    if trigger == "transfer":
        cluster.commit_transfer()
    height = cluster.wait_for_head()["height"]

    def read_balance():
        status_code, reply = cluster.send_request(f"/v1/accounts/{PAYEE}?min_height={height}", server=damaged)
        assert status_code in [200, 503]
        return reply.get("balance")

    assert wait_until(read_balance, f"{damaged} answers") == ("1" if trigger == "transfer" else "0")
    assert "the local state diverged" in cluster.read_output(damaged)
    wait_until(lambda: cluster.fetch_status(damaged)["voting"], f"{damaged} votes")
    check_gap("repair", time.monotonic() - start)
    check_load(wait_for_report)

    # These two hold 33 of 100, so every quorum then needs the repaired verifier.
    cluster.kill_nodes(VERIFIERS[1], VERIFIERS[2])
    cluster.commit_transfer()
    cluster.check_recovery()


def test_node_with_a_damaged_index_denies_no_account_and_repairs_itself(cluster):
    names = [VERIFIERS[0], SEQUENCERS[-1], *cluster.list_names("observer")[:1]]
    cluster.set_faults(names, corrupt_account_index=PAYEE)
    for name in names:
        wait_until(lambda name=name: "corrupted the account index" in cluster.read_output(name), "the index is corrupt")

        def read_balance(name=name):
            status_code, reply = cluster.send_request(f"/v1/accounts/{PAYEE}?min_height=0", server=name)
            assert status_code in [200, 503], reply
            return reply.get("balance")

        assert wait_until(read_balance, f"{name} answers") == "0"
        assert "the state is damaged" in cluster.read_output(name)
    cluster.commit_transfer()
    cluster.check_recovery()
