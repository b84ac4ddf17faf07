"""A node that missed a restore and still runs 0.2.0 must not stop the restored cluster.

Trigger: verifier-4 (stake 1 of 12) returns on its replaced log with 0.2.0, which sends no final header. All other nodes
run the new binary. With `--control` it starts on an empty disk.
"""

import time

from absent_node_support import (
    STAKES,
    check_restart_without_node,
    list_forked_nodes,
    restore_around_node,
    wait_until_recovery_is_known,
)
from case_support import BINARY, find_binary, run_case
from operator_support import start_cluster

REQUIREMENTS = ["release-0.2.0"]
RELEASED_BINARY = find_binary("ATTESTLOG_BIN_CF09303")
NODE, RELAY = "verifier-4", "sequencer-1"


def find_faults():
    with start_cluster(STAKES, verifiers=5, binary=RELEASED_BINARY) as cluster:
        cluster.binary = BINARY
        restore_around_node(cluster, NODE, is_ahead=True)
        wait_until_recovery_is_known(cluster, NODE)
        cluster.run_command("cluster", "start", NODE, binary=RELEASED_BINARY)
        time.sleep(4)
        # A node that is restored now knows of no recovery, and must not relay the replaced certificates.
        cluster.stop_nodes([RELAY])
        cluster.wipe_nodes([RELAY])
        cluster.run_command("restore", RELAY, "--input=backup")
        cluster.start_nodes([RELAY])
        time.sleep(5)
        cluster.run_command("cluster", "stop", "gateway", "--grace-period=1s")
        cluster.start_nodes(["gateway"])
        if cluster.can_commit(10) and set(list_forked_nodes(cluster)) <= {NODE}:
            return []
        print(cluster.describe_nodes())
        return [
            f"no payment commits, or a node has a fork, after {NODE} returned",
            *check_restart_without_node(cluster, NODE),
        ]


if __name__ == "__main__":
    run_case(find_faults)
