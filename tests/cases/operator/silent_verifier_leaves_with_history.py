"""An epoch change must wait until no block depends on a leaving node.

verifier-4 alone keeps the whole log, and the other nodes have `retention`. Its removal is scheduled, and waits.
Trigger: verifier-4 is restarted meanwhile. `--control` keeps it running.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import Load, start_cluster

KEEPER = "verifier-4"


def is_removal_waiting(cluster):
    """The error names only the cause of the last survey, in which a slow node may have given no answer."""
    result = cluster.run_command("epoch", "submit", "proposal.json", "approval.json", "--timeout=4s", check=False)
    assert result.returncode != 0, result
    print(result.stderr.strip().splitlines()[-1][:400])
    return f"not safe without {KEEPER}" in result.stderr


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s", verifiers=5, observers=0) as cluster:
        others = [name for name in cluster.list_nodes() if name != KEEPER]
        cluster.run_command("cluster", "down")
        cluster.write_settings(others, 'retention = "1s"\n[tuning]\nsnapshot_interval_entries = 5000\n')
        cluster.run_command("cluster", "up")
        payment = cluster.submit_transfer(500)
        lookup_path = f"/v1/transfers/{payment['id']}"
        with Load(cluster):
            wait_until(
                lambda: all(cluster.send_request(name, lookup_path)[1].get("status") == "unknown" for name in others),
                80,
                "the nodes with retention do not prune",
            )
        assert cluster.send_request(KEEPER, lookup_path)[1]["status"] == "committed"
        cluster.change_epoch(f"--remove={KEEPER}", submit_options=["--no-wait"])
        wait_until(lambda: is_removal_waiting(cluster), 60, f"the removal does not wait for {KEEPER}")

        start_time = time.monotonic()
        if not IS_CONTROL:
            cluster.stop_nodes([KEEPER])
        is_activated = poll_until(lambda: cluster.get_status("verifier-0").get("epoch") == 1, 20)
        stopped_seconds = time.monotonic() - start_time
        cluster.start_nodes([KEEPER])
        if is_activated:
            time.sleep(7)
            lookup = cluster.send_request("gateway", lookup_path)[1]
            return [
                f"the gateway activated the removal {stopped_seconds:.1f} s after {KEEPER} stopped, "
                f"without accept-loss; "
                f"the acknowledged payment is now {lookup.get('status')} ({lookup.get('reason')})"
            ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
