"""A node that returns with the proof of a replaced boundary must fail alone, as docs/membership.md says.

Trigger: after a restore to an earlier epoch, a sequencer starts with an empty disk and its earlier `epochs.bin`.
The resumed log is still below the replaced boundary. `--control` deletes that file first.
"""

import time

from case_support import IS_CONTROL, run_case
from hosts_support import restore_earlier_epoch, start_hosts

NODE = "sequencer-1"
START_COUNT = 3


def find_faults():
    with start_hosts("--stakes=10,9,8,7") as (cluster, hosts):
        proof_path = restore_earlier_epoch(cluster, hosts, NODE, min_boundary_height=600)
        if IS_CONTROL:
            proof_path.unlink()
        for _ in range(START_COUNT):
            hosts.start_processes([NODE])
            time.sleep(3)
            hosts.kill_processes([NODE])
        if cluster.can_commit(10):
            return []
        print(cluster.describe_nodes())
        problem = cluster.get_status("sequencer-0").get("problem")
        hosts.kill_processes(hosts.processes)
        hosts.remove_epoch_files()
        hosts.wipe_node(NODE)
        hosts.start_processes(list(cluster.urls))
        has_resumed = cluster.can_commit(15)
        print(cluster.describe_nodes())
        return [f"the log stopped ({problem}); it resumes after the documented repair and a restart: {has_resumed}"]


if __name__ == "__main__":
    run_case(find_faults)
