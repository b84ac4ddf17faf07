"""Reads that fail for one second must not remove intact blocks from the log for good.

One observer keeps the log that the other nodes have pruned. Its segment reads return EIO for one second,
during which a client looks up an old transfer. No byte changes. `--control` injects no error. Needs gcc.
"""

import errno
import time

from case_support import IS_CONTROL, poll_until, run_case
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["gcc"]
OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        pruning_nodes = cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        environment, trigger = cluster.prepare_disk_fault("read", "/segments/", errno.EIO)
        cluster.start_process(OBSERVER, environment)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        if not IS_CONTROL:
            trigger.touch()
        print("during the outage:", cluster.get_transfer_status(payment["id"]))
        time.sleep(1)
        trigger.unlink(missing_ok=True)

        def is_committed():
            return cluster.get_transfer_status(payment["id"]) == "committed"

        if not poll_until(is_committed, 20):
            cluster.stop_process(OBSERVER)
            cluster.start_all()
        if poll_until(is_committed, 15):
            return []
        print("problem:", cluster.get_status(OBSERVER).get("problem"))
        status = cluster.get_transfer_status(payment["id"])
    return [f"35 s after the outage, and after a restart of the observer, a committed transfer is {status}"]


if __name__ == "__main__":
    run_case(find_faults)
