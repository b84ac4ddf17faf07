"""A lagging verifier whose stored lock is of a replaced log must not stop the restored cluster, even after a restart.

Trigger: verifier-4 holds a late certificate but none of the lost blocks. It returns while two verifiers are paused, so
it could replay the new log before its handshake exposes that certificate. With `--control` it starts on an empty disk.
"""

import signal

from absent_node_support import (
    STAKES,
    get_status_number,
    list_forked_nodes,
    restore_other_nodes,
    wait_for_growth,
)
from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster

NODE, PAUSED_NODES = "verifier-4", ["verifier-0", "verifier-1"]
# The restored cluster must not reach this view during the case.
LOST_VIEW_COUNT = 40


def is_handshake_decided(cluster):
    return NODE in list_forked_nodes(cluster) or cluster.get_status(NODE).get("voting")


def store_late_lock(cluster, others):
    """Leaves NODE stopped, with only blocks that the backup holds and a certificate of a much later view."""
    cluster.stop_nodes([NODE])
    assert cluster.can_commit(30)
    cluster.run_command("backup", "verifier-0", "--output=backup")
    cluster.run_command("cluster", "down")
    cluster.write_settings(others, '[tuning]\nterm = "200ms"\nserve_bytes_per_second = 1\n')
    cluster.start_nodes([*others, "gateway"])
    assert cluster.can_commit(30)
    view = wait_for_growth(cluster, "verifier-0", "view", LOST_VIEW_COUNT)
    cluster.start_nodes([NODE])
    wait_until(lambda: get_status_number(cluster, NODE, "view") > view, 60, f"{NODE} has no late certificate")
    cluster.run_command("cluster", "down")


def find_faults():
    with start_cluster(STAKES, verifiers=5) as cluster:
        others = [name for name in cluster.list_nodes() if name != NODE]
        store_late_lock(cluster, others)
        cluster.write_settings(others, '[tuning]\nterm = "1h"\n')
        cluster.wipe_nodes([*others, NODE] if IS_CONTROL else others)
        restore_other_nodes(cluster, NODE)
        cluster.send_signal(PAUSED_NODES, signal.SIGSTOP)
        try:
            height = get_status_number(cluster, "verifier-2", "height")
            cluster.start_nodes([NODE])
            poll_until(lambda: get_status_number(cluster, NODE, "height") >= height, 3)
        finally:
            cluster.send_signal(PAUSED_NODES, signal.SIGCONT)
        poll_until(lambda: is_handshake_decided(cluster), 10)
        cluster.stop_nodes([NODE])
        cluster.start_nodes([NODE])
        poll_until(lambda: is_handshake_decided(cluster), 10)
        if cluster.can_commit(30) and not set(list_forked_nodes(cluster)) & set(others):
            return []
        print(cluster.describe_nodes())
        return [f"the cluster stopped after {NODE} returned"]


if __name__ == "__main__":
    run_case(find_faults)
