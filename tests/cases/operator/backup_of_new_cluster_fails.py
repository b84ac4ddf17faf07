"""`backup` must wait until the node's disk has the first block of a new cluster, as it does for an entry.

Trigger: the log has no entry, and the observer stores its first block only after the backup has started.
With `--control` the log has one payment.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_support import IS_CONTROL, run_case
from storage_support import create_cluster

OBSERVER = "observer-0"
# docs/storage.md: the time that `backup` waits for the disk.
DISK_TIMEOUT_SECONDS = 5


def find_faults():
    with create_cluster(observer_count=1) as cluster, ThreadPoolExecutor() as executor:
        for name in [*cluster.verifiers, *cluster.sequencers, "gateway"]:
            cluster.start_process(name)
        cluster.wait_until_ready(list(cluster.processes))
        if IS_CONTROL:
            cluster.commit_transfer()
        start_time = time.monotonic()
        backup = executor.submit(cluster.run_command, "backup", OBSERVER, "--output=backup", check=False)
        wait([backup], timeout=1)
        cluster.start_process(OBSERVER)
        result, duration = backup.result(), time.monotonic() - start_time
    print(f"backup exited with {result.returncode} after {duration:.1f} s: {result.stdout}{result.stderr}")
    if result.returncode != 0 and duration < DISK_TIMEOUT_SECONDS:
        return [f"backup failed after {duration:.1f} s: {result.stderr.strip()}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
