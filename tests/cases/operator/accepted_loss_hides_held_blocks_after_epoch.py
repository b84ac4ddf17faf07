"""After a change of stake, the blocks below a discarded range cannot be proven, although the observer holds them.

`--control` leaves out the change of stake. `--without-loss` keeps it, and leaves out the observer's outage.
"""

import json
import signal
import sys
import time

from case_support import IS_CONTROL, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

IS_EXPECTED_TO_FAIL = True
NEEDS_IDLE_CORES = True
OBSERVER = "observer-0"


def list_failed_reads(cluster, payment):
    faults, height = [], payment["height"]
    status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": [payment["request"]]})
    result = body["results"][0] if status_code == 200 else body
    if result.get("position") != payment["position"]:
        faults.append(f"the retry of the payment of height {height} gives {result}")
    for path in [f"/v1/transfers/{payment['id']}", f"/v1/blocks/{height}", "/v1/log?from=0&limit=1"]:
        status_code, body = cluster.send_request("gateway", path)
        if status_code != 200 or body.get("status", "committed") != "committed":
            faults.append(f"GET {path} gives {status_code} {body.get('detail', body)}")
    (cluster.root / "receipt.json").write_text(json.dumps({"receipt": payment["receipt"]}))
    export = ["export", "transfers", f"--to=height:{height}", f"--output={time.time_ns()}.csv"]
    for command in [["lookup", payment["id"]], export, ["renew", "receipt", "receipt.json", "--output=renewed.json"]]:
        result = cluster.run_command(*command, check=False)
        if result.returncode:
            faults.append(f"`{command[0]}` fails with {result.stderr.strip()[-220:]!r}")
    return faults


def find_faults():
    with create_cluster(5, 2, 1, SHORT_WINDOW_OPTIONS, thread_count=1) as cluster:
        pruning_nodes = cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        cluster.change_epoch(
            "--stake=verifier-0=3", "--stake=verifier-1=2", "--stake=verifier-2=2", "--stake=verifier-3=2"
        )
        time.sleep(1)
        payment = cluster.commit_transfer()
        payment["receipt"] = cluster.send_request("gateway", f"/v1/transfers/{payment['id']}")[1]["receipt"]
        time.sleep(8)
        has_loss = "--without-loss" not in sys.argv
        height = cluster.get_status(OBSERVER)["height"]
        if has_loss:
            cluster.stop_process(OBSERVER, signal.SIGTERM)
        # A link from the boundary to the payment cannot skip a gap of this length.
        cluster.wait_until_pruned(pruning_nodes, 2 * height + 50)
        # A restart drops the pruned blocks from memory.
        for name in pruning_nodes:
            cluster.stop_process(name, signal.SIGTERM)
            cluster.start_process(name)
            cluster.wait_until_ready([name])
        if has_loss:
            cluster.start_process(OBSERVER)
            wait_until(lambda: cluster.is_ready_and_safe(OBSERVER), 60, "the observer's backfill")
        path = f"/v1/transfers/{payment['id']}"
        wait_until(lambda: cluster.send_request(OBSERVER, path)[1].get("status") == "committed", 60, "the old blocks")
        if faults := list_failed_reads(cluster, payment):
            raise RuntimeError(f"reads fail before the change: {faults}")
        if not IS_CONTROL:
            cluster.change_epoch("--stake=verifier-4=2")
        time.sleep(7)
        cluster.stop_process("gateway")
        cluster.start_all()
        return list_failed_reads(cluster, payment)


if __name__ == "__main__":
    run_case(find_faults)
