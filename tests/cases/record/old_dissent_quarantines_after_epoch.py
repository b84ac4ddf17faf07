"""An epoch change turns a past minority dissent into a quarantine. `--control` omits the dissent."""

import json
import os
import time

import record_support
from case_support import IS_CONTROL, poll_until, run_case, wait_until
from record_support import build_transfer, create_cluster

DISSENTER, SEQUENCERS = "verifier-0", ("sequencer-0", "sequencer-1")
# A stall can cost an honest sequencer its turns for minutes, and the gateway repeats the sequencers' problems.
UNRELATED_KINDS = {"sequencer_skipped", "slow_node", "node_report"}


def restart_dissenter(cluster, binary):
    cluster.kill_processes([DISSENTER])
    normal_binary, record_support.BINARY = record_support.BINARY, binary
    cluster.start_processes([DISSENTER])
    record_support.BINARY = normal_binary
    cluster.wait_for_ready(cluster.servers)


def list_report_causes(cluster, name):
    return [report.get("cause") for report in cluster.send_request(name, "/v1/reports")[1]["reports"]]


def list_problem_kinds(cluster, name):
    return [problem["kind"] for problem in cluster.send_request(name, "/v1/status")[1].get("problems", [])]


def cause_dissent(cluster):
    cluster.submit_operations([build_transfer(cluster.generate_id(), code=77)])
    return IS_CONTROL or poll_until(lambda: all(list_report_causes(cluster, name) for name in SEQUENCERS), 10)


def find_faults():
    with create_cluster("--stakes=3,3,2,2") as cluster:
        cluster.start_all()
        faults = {} if IS_CONTROL else {"execution": {"source": "clock", "affects_plain_path": True, "code": 77}}
        (cluster.directory / "nodes" / DISSENTER / "faults.json").write_text(json.dumps(faults))
        restart_dissenter(cluster, os.environ["ATTESTLOG_FAULT_BIN"])
        # A sequencer misses the dissent if the restarted verifier has not connected to it yet, so it is repeated.
        wait_until(lambda: cause_dissent(cluster), 90, "the dissent is reported")
        restart_dissenter(cluster, record_support.BINARY)
        wait_until(
            lambda: all(UNRELATED_KINDS.issuperset(list_problem_kinds(cluster, name)) for name in cluster.servers),
            60,
            "no server has a problem",
        )

        # Every process now runs the normal binary, and no execution differs.
        proposal_path, approval_path = cluster.directory / "proposal.json", cluster.directory / "approval.json"
        cluster.run_command("epoch", "propose", f"--stake={DISSENTER}=4", "--output", proposal_path)
        cluster.run_command("epoch", "approve", proposal_path, "--output", approval_path)
        cluster.run_command("epoch", "submit", proposal_path, approval_path)
        time.sleep(3)
        faults = []
        for name in SEQUENCERS:
            kinds, causes = list_problem_kinds(cluster, name), list_report_causes(cluster, name)
            # A stall makes a sequencer unready too, with `no_quorum` or `replay`, until it has the next block.
            is_ready = bool(poll_until(lambda: cluster.send_request(name, "/health/ready")[0] == 200, 30))
            if not is_ready or "quarantine" in kinds or "blocking_dissent" in causes:
                faults.append(f"{name}: readiness is {is_ready}, problems are {kinds}, reports are {causes}")
        return faults


run_case(find_faults)
