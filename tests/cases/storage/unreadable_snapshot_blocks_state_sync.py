"""A node whose newest snapshot is unreadable must use the older one or download the state.

Reads of that file fail with ENODATA, which Linux returns for a medium error under O_DIRECT.
`--control` makes the same reads fail with EIO. Needs gcc.
"""

import errno

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from storage_support import FREQUENT_SNAPSHOTS, create_cluster

REQUIREMENTS = ["gcc"]
NODE = "verifier-0"
TIMEOUT_SECONDS = 60


def find_faults():
    with create_cluster() as cluster:
        cluster.write_settings(NODE, FREQUENT_SNAPSHOTS)
        cluster.start_all()
        cluster.commit_transfer()

        def list_snapshots():
            return sorted(cluster.get_data_directory(NODE).glob("snapshots/*.snapshot"))

        wait_until(lambda: len(list_snapshots()) >= 2, 60, "a second snapshot")
        cluster.stop_process(NODE)
        error_number = errno.EIO if IS_CONTROL else errno.ENODATA
        environment, trigger = cluster.prepare_disk_fault("read", list_snapshots()[-1].name, error_number)
        trigger.touch()
        cluster.start_process(NODE, environment)
        if poll_until(lambda: cluster.is_ready(NODE), TIMEOUT_SECONDS):
            return []
        print(*[line for line in cluster.read_log(NODE).splitlines() if "new height" in line][-1:])
    return [f"{NODE} is not ready after {TIMEOUT_SECONDS} s, although its older snapshot, log and peers are intact"]


if __name__ == "__main__":
    run_case(find_faults)
