"""A node that has stopped with a fork must not stop the restored cluster when another node loses its disk.

Trigger: after a restore, verifier-4 (stake 1 of 12) returns with the replaced log. Its peers ignore it, it reports a
fork, and payments continue. Then verifier-3 (stake 2) starts on an empty disk. With `--control` verifier-4 is empty.
"""

import time

from absent_node_support import STAKES, check_restart_without_node, list_forked_nodes, restore_around_node
from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster

RETURNING_NODE, WIPED_NODE = "verifier-4", "verifier-3"


def find_faults():
    with start_cluster(STAKES, verifiers=5) as cluster:
        restore_around_node(cluster, RETURNING_NODE)
        # The new log passes the replaced one in height, but not in view.
        cluster.run_command("bench", "--rate=1000", "--duration=2s")
        cluster.start_nodes([RETURNING_NODE])
        if IS_CONTROL:
            cluster.wait_until_ready([RETURNING_NODE])
        else:
            wait_until(lambda: list_forked_nodes(cluster) == [RETURNING_NODE], 15, f"{RETURNING_NODE} reports no fork")
        assert cluster.can_commit(10)
        time.sleep(8)
        cluster.run_command("cluster", "stop", "gateway", "--grace-period=1s")
        cluster.start_nodes(["gateway"])
        cluster.stop_nodes([WIPED_NODE])
        cluster.wipe_nodes([WIPED_NODE])
        cluster.start_nodes([WIPED_NODE])
        poll_until(lambda: len(list_forked_nodes(cluster)) > 4, 8)
        forked_nodes = [name for name in list_forked_nodes(cluster) if name != RETURNING_NODE]
        if not forked_nodes and cluster.can_commit(10):
            return []
        print(cluster.describe_nodes())
        return [f"{forked_nodes} stop with a fork", *check_restart_without_node(cluster, RETURNING_NODE)]


if __name__ == "__main__":
    run_case(find_faults)
