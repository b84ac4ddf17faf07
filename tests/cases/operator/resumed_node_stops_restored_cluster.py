"""A node that kept running out of reach during a restore must not stop the restored cluster when it reconnects.

Trigger: verifier-4 (stake 1 of 12) is paused, the others are restored and recovered `--without` it, and it resumes.
With `--control` it starts on an empty disk instead.
"""

import os
import signal
import time

from absent_node_support import STAKES, check_restart_without_node, restore_around_node
from case_support import IS_CONTROL, run_case
from operator_support import start_cluster

RETURNING_NODE = os.environ.get("RETURNING_NODE", "verifier-4")


def find_faults():
    with start_cluster(STAKES, verifiers=5) as cluster:
        restore_around_node(cluster, RETURNING_NODE, is_paused=True, is_ahead=True)
        if IS_CONTROL:
            cluster.start_nodes([RETURNING_NODE])
        else:
            cluster.send_signal([RETURNING_NODE], signal.SIGCONT)
        time.sleep(4)
        # The documented response to `log_changed`.
        cluster.run_command("cluster", "stop", "gateway", "--grace-period=1s")
        cluster.start_nodes(["gateway"])
        if cluster.can_commit(10):
            return []
        print(cluster.describe_nodes())
        return [
            f"no payment commits after {RETURNING_NODE} resumed",
            *check_restart_without_node(cluster, RETURNING_NODE),
        ]


if __name__ == "__main__":
    run_case(find_faults)
