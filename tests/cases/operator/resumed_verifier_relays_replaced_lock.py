"""A lagging verifier that kept running with a certificate of a replaced log must not stop the restored cluster.

Trigger: verifier-4 is far behind, and holds the newest certificate but no lost block. It is paused during the restore,
resumes, and a sequencer restarts. With `--control` it starts on an empty disk.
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

# The setup needs about 5,000 blocks.
NEEDS_IDLE_CORES = True
NODE = "verifier-4"
# A node buffers no block that is over 4,096 above its final one.
BACKLOG_BLOCK_COUNT = 4200
# The restored log must stay over 64 blocks below the lost one.
LOST_BLOCK_COUNT = 600


def grow_log(cluster, block_count):
    height = wait_for_growth(cluster, "observer-0", "height", 0) + block_count
    while get_status_number(cluster, "observer-0", "height") < height:
        cluster.run_command("bench", "--rate=1000", "--duration=2s")


def give_late_lock(cluster, others):
    """Leaves NODE running, with only blocks that the backup holds and a certificate of a much later one."""
    cluster.run_command("cluster", "down")
    # The low rate makes a small backlog last as long as a large one.
    tuning = 'term = "200ms"\nmin_block_spacing = "1ms"\nserve_bytes_per_second = 2000\n'
    cluster.write_settings(others, f"[tuning]\n{tuning}")
    cluster.start_nodes([*others, "gateway"])
    assert cluster.can_commit(30)
    grow_log(cluster, BACKLOG_BLOCK_COUNT)
    cluster.start_nodes([NODE])
    wait_for_growth(cluster, NODE, "view", 5)
    cluster.run_command("backup", "observer-0", "--output=backup")
    grow_log(cluster, LOST_BLOCK_COUNT)
    wait_for_growth(cluster, NODE, "view", 10)


def find_faults():
    with start_cluster(STAKES, verifiers=5) as cluster:
        others = [name for name in cluster.list_nodes() if name != NODE]
        give_late_lock(cluster, others)
        cluster.send_signal([NODE], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        try:
            cluster.send_signal([*others, "gateway"])
            wait_until(lambda: not any(cluster.get_status(name) for name in others), 30, "a killed node answers")
            cluster.write_settings(others, '[tuning]\nterm = "1h"\n')
            cluster.wipe_nodes([*others, NODE] if IS_CONTROL else others)
            restore_other_nodes(cluster, NODE)
        finally:
            cluster.send_signal([NODE], signal.SIGCONT)
        if IS_CONTROL:
            cluster.start_nodes([NODE])
        height = get_status_number(cluster, "observer-0", "height")
        poll_until(
            lambda: NODE in list_forked_nodes(cluster) or get_status_number(cluster, NODE, "height") > height, 15
        )
        cluster.stop_nodes(["sequencer-1"])
        cluster.start_nodes(["sequencer-1"])
        poll_until(lambda: cluster.get_status("sequencer-1").get("ready"), 10)
        if cluster.can_commit(30) and not set(list_forked_nodes(cluster)) & set(others):
            return []
        print(cluster.describe_nodes())
        return [f"the cluster stopped after {NODE} resumed"]


if __name__ == "__main__":
    run_case(find_faults)
