"""One observer without stake and without a log must not stop a recovered cluster for good.

Trigger: after a disaster recovery to an earlier epoch, the observer starts with an empty disk and a cluster directory
from before the disaster ("The machine is lost" in docs/operations.md). `--control` omits that directory's `epochs.bin`.
"""

import shutil
import subprocess
import time

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import start_cluster


def find_faults():
    with start_cluster() as cluster:
        cluster.run_command("backup", "observer-0", "--output=backup")
        cluster.change_epoch("--limit=max_holds=9000000")
        replaced_height = cluster.submit_transfer()["height"]
        observer_directory = cluster.root / "observer"
        excluded = ["data", "verifier-*", "sequencer-*", ".tmp*", *(["epochs.bin"] if IS_CONTROL else [])]
        shutil.copytree(cluster.path, observer_directory, ignore=shutil.ignore_patterns(*excluded))
        cluster.restore_cluster("backup")
        wait_until(
            lambda: cluster.submit_transfer().get("height", 0) > replaced_height + 20, 40, "the log does not resume"
        )

        cluster.stop_nodes(["observer-0"])
        observer = subprocess.Popen(
            [cluster.binary, "node", "--name=observer-0", "--dir", observer_directory], stderr=subprocess.DEVNULL
        )
        time.sleep(5)
        observer.kill()
        observer.wait()
        if cluster.can_commit(10):
            return []
        problem = cluster.get_status("verifier-0").get("problem")
        cluster.run_command("cluster", "down")
        for path in cluster.path.rglob("epochs.bin"):
            path.unlink()
        cluster.run_command("cluster", "up", "--timeout=15s", check=False)
        if cluster.can_commit(5):
            return []
        print(cluster.describe_nodes())
        return [
            f"the log stopped ({problem}), and stays stopped after a restart without that observer "
            f"and without any epochs.bin"
        ]


if __name__ == "__main__":
    run_case(find_faults)
