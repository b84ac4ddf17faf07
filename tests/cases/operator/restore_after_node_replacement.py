"""A backup must restore a cluster whose nodes joined after the genesis.

Trigger: every genesis node is replaced, and its key erased. After a backup and one more epoch, every disk is lost. The
operator restores the backup and deletes `epochs.bin`, as docs/membership.md says. `--control` replaces no node.
"""

import os
import shutil
import time

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster


def find_faults():
    with start_cluster(observers=0) as cluster:
        cluster.change_epoch("--limit=max_holds=9000000")
        if not IS_CONTROL:
            genesis_nodes = cluster.list_nodes()
            cluster.run_command("cluster", "add", "--role=verifier", "--count=4")
            cluster.run_command("cluster", "add", "--role=sequencer", "--count=2")
            cluster.run_command("cluster", "remove", *genesis_nodes)
            for name in genesis_nodes:
                shutil.rmtree(cluster.path / "nodes" / name)
            cluster.read_topology()
        verifiers, sequencers = cluster.list_nodes("verifier"), cluster.list_nodes("sequencer")
        assert cluster.can_commit(20)
        time.sleep(1)
        cluster.run_command("backup", verifiers[0], "--output=backup")
        cluster.change_epoch("--limit=max_holds=10000000")

        cluster.run_command("cluster", "down")
        cluster.wipe_nodes(os.listdir(cluster.path / "data"))
        for path in cluster.path.rglob("epochs.bin"):
            path.unlink()
        cluster.run_command("audit", "--archive=backup", "--replay")
        steps = [("restore", name, "--input=backup") for name in verifiers + sequencers]
        steps += [("cluster", "start", name) for name in sequencers]
        steps += [("recover", name, "--accept-risk") for name in verifiers]
        steps += [("cluster", "start", name) for name in [*verifiers, "gateway"]]
        failure_count = 0
        for step in steps:
            result = cluster.run_command(*step, check=False)
            if result.returncode != 0:
                failure_count += 1
                print(" ".join(step), "->", result.stderr.strip().splitlines()[-1])
        if not cluster.can_commit(15):
            return [f"{failure_count} of {len(steps)} steps of the disaster recovery fail, and the log does not resume"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
