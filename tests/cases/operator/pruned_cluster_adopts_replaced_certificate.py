"""A restored cluster must ignore a node with the replaced log, also after it has pruned that node's final height.

Trigger: every node has `retention`. verifier-4 (stake 1 of 12) returns after the pruning. With `--control` it is empty.
"""

from absent_node_support import STAKES, check_restart_without_node, list_forked_nodes, restore_around_node
from case_support import poll_until, run_case, wait_until
from operator_support import start_cluster
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS

RETURNING_NODE = "verifier-4"


def find_faults():
    with start_cluster(STAKES, *SHORT_WINDOW_OPTIONS, verifiers=5) as cluster:
        restore_around_node(cluster, RETURNING_NODE, settings=PRUNING_SETTINGS)
        others = [name for name in cluster.list_nodes() if name != RETURNING_NODE]

        def run_load_and_check_pruning():
            cluster.run_command("bench", "--rate=20000", "--duration=3s", check=False)
            return all(cluster.get_status(name).get("history_start_height", 0) > 150 for name in others)

        wait_until(run_load_and_check_pruning, 120, "a node has not pruned height 150")
        cluster.start_nodes([RETURNING_NODE])
        poll_until(lambda: len(list_forked_nodes(cluster)) > 4, 5)
        forked_nodes = [name for name in list_forked_nodes(cluster) if name != RETURNING_NODE]
        if not forked_nodes and cluster.can_commit(10):
            return []
        print(cluster.describe_nodes())
        return [f"{forked_nodes} stop with a fork", *check_restart_without_node(cluster, RETURNING_NODE)]


if __name__ == "__main__":
    run_case(find_faults)
