"""A feed must wait through a transient read error of the observer that holds its next entries.

The other nodes have pruned them. The observer's segment reads fail with ENOMEM for three seconds.
`--control` stops the observer for that time instead. Needs gcc.
"""

import errno
import subprocess
import time

from case_support import BINARY, IS_CONTROL, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["gcc"]
OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        pruning_nodes = cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        environment, trigger = cluster.prepare_disk_fault("read", "/segments/", errno.ENOMEM)
        cluster.start_process(OBSERVER, environment)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        if IS_CONTROL:
            cluster.stop_process(OBSERVER)
        else:
            trigger.touch()
        with open(cluster.root / "feed.log", "wb") as log:
            command = [BINARY, "feed", "--from=0", "--dir", cluster.directory]
            feed = cluster.processes["feed"] = subprocess.Popen(command, stdout=log, stderr=log)
        time.sleep(3)
        trigger.unlink(missing_ok=True)
        cluster.start_all()
        wait_until(lambda: feed.poll() is not None or payment["id"] in cluster.read_log("feed"), 40, "feed output")
        if feed.poll() is None:
            return []
        return [f"the feed exited with status {feed.returncode}: {cluster.read_log('feed').splitlines()[-1]}"]


if __name__ == "__main__":
    run_case(find_faults)
