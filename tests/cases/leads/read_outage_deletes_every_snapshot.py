"""Transient read errors must not destroy the only durable copy of the balances.

Every node has `retention`. Reads of snapshots return EIO while the scrubbers run, as on shared storage. No byte
changes. Afterwards the cluster is stopped cleanly and started. `--control` injects no error. Needs gcc.
"""

import errno
import time

from case_support import IS_CONTROL, poll_until, run_case
from leads_support import create_cluster
from retention_settings import format_retention
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS

REQUIREMENTS = ["gcc"]
# The scrubber pauses this long between passes. A pass over a large state lasts far longer than the pause.
SCRUB_INTERVAL_SECONDS = 60


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:

        def count_snapshots():
            return [len(list(cluster.get_data_directory(name).glob("snapshots/*"))) for name in cluster.nodes]

        for name in cluster.nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        cluster.wait_until_pruned(cluster.nodes, cluster.commit_transfer()["height"])
        cluster.stop_all()
        environment, trigger = cluster.prepare_disk_fault("read", "/snapshots/", errno.EIO)
        start_time = time.monotonic()
        for name in cluster.nodes:
            cluster.write_settings(name, format_retention("5s"))  # The default snapshot interval.
            cluster.start_process(name, environment)
        cluster.start_all()
        time.sleep(start_time + SCRUB_INTERVAL_SECONDS - 1 - time.monotonic())
        print("snapshots before the outage:", count_snapshots())
        if not IS_CONTROL:
            trigger.touch()
            outage_time = time.monotonic()
            poll_until(lambda: not any(count_snapshots()), 15)
            trigger.unlink()
            print(f"snapshots after {time.monotonic() - outage_time:.1f} s of EIO:", count_snapshots())
        time.sleep(10)
        cluster.commit_transfer()
        print("10 s later:", count_snapshots(), [cluster.get_status(name).get("problems") for name in cluster.nodes])
        backup = cluster.run_command("backup", "verifier-0", "--output=backup", check=False)
        print("backup:", backup.returncode, backup.stdout.strip(), backup.stderr.strip())
        cluster.stop_all()
        for name in [*cluster.nodes, "gateway"]:
            cluster.start_process(name)
        if poll_until(lambda: cluster.is_ready("gateway"), 20):
            return []
        print("problem:", cluster.get_status("verifier-0").get("problem"))
        status_code = cluster.send_request("gateway", "/v1/accounts/1")[0]
        return [
            f"after a clean restart no node has a state; snapshots: {count_snapshots()}; a balance "
            f"read gives {status_code}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
