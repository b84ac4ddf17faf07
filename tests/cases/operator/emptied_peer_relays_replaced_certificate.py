"""A peer without a block of the new log must not pass a returning node's certificates on to the restored cluster.

Trigger: verifier-4 returns on its replaced log, and at first reaches only sequencer-1, whose disk is empty. With
`--control` verifier-4 starts on an empty disk too.
"""

import signal
import time

from absent_node_support import STAKES, list_forked_nodes, restore_around_node
from case_support import run_case
from operator_support import start_cluster

NODE, RELAY = "verifier-4", "sequencer-1"


def find_faults():
    with start_cluster(STAKES, verifiers=5, sequencers=2) as cluster:
        restore_around_node(cluster, NODE, is_ahead=True)
        others = [name for name in cluster.list_nodes() if name not in (NODE, RELAY)]
        cluster.stop_nodes([RELAY])
        cluster.wipe_nodes([RELAY])
        # The relay gets the certificates, but not the replaced blocks, which would show in its final header.
        cluster.write_settings([RELAY], "[tuning]\nmax_replay_entries = 10000\n")
        cluster.write_settings([NODE], "[tuning]\nserve_bytes_per_second = 1\n")
        cluster.send_signal(others, signal.SIGSTOP)
        try:
            cluster.start_nodes([NODE, RELAY])
            time.sleep(4)
        finally:
            cluster.send_signal(others, signal.SIGCONT)
        time.sleep(4)
        if cluster.can_commit(30) and not set(list_forked_nodes(cluster)) & set(others):
            return []
        print(cluster.describe_nodes())
        return [f"the cluster stopped after {NODE} reached {RELAY}"]


if __name__ == "__main__":
    run_case(find_faults)
