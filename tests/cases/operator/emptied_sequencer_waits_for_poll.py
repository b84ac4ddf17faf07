"""After a recovery, writes must resume once the only sequencer has caught up, without a poll of its holdings.

That poll takes 50 ms for each node of the cluster. Trigger: the emptied sequencer answers no poll, which stands for a
large cluster. With `--control` the cluster has had no recovery.
"""

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster

NODE = "sequencer-0"


def find_faults():
    with start_cluster(sequencers=1) as cluster:
        assert cluster.can_commit(30)
        if not IS_CONTROL:
            cluster.run_command("backup", "verifier-0", "--output=backup")
            cluster.restore_cluster("backup")
            assert cluster.can_commit(60)
        cluster.stop_nodes([NODE])
        cluster.wipe_nodes([NODE])
        cluster.write_settings([NODE], "[tuning]\nserve_bytes_per_second = 1\n")
        cluster.start_nodes([NODE])
        if cluster.can_commit(30):
            return []
        print(cluster.describe_nodes())
        return [f"no payment commits after {NODE} was emptied"]


if __name__ == "__main__":
    run_case(find_faults)
