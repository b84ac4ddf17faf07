"""After `retention` was raised, verifiers that are wiped by the procedure must still return by themselves.

`--control` restarts the nodes with their previous `retention`.
"""

import signal

from case_support import IS_CONTROL, poll_until, run_case
from retention_settings import format_retention
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

TIMEOUT_SECONDS = 45


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        for name in cluster.nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        cluster.wait_until_pruned(cluster.nodes, cluster.commit_transfer()["height"])
        for name in cluster.nodes:
            cluster.write_settings(name, PRUNING_SETTINGS if IS_CONTROL else format_retention("90days"))
            cluster.stop_process(name, signal.SIGTERM)
            cluster.start_all()
        for name in cluster.verifiers:
            if not poll_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), TIMEOUT_SECONDS):
                return [f"the nodes are not history_safe before the wipe of {name}"]
            cluster.wipe_node(name)
            if not poll_until(lambda: cluster.is_ready(name), TIMEOUT_SECONDS):
                print("problem:", cluster.get_status(name).get("problem"))
                return [f"{name} does not vote {TIMEOUT_SECONDS} s after a wipe that history_safe allowed"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
