"""A backup must hold every entry that was final at its start, or fail.

The cluster is restored while the observer is stopped, so its disk keeps blocks that the restore has dropped.
`--control` restores the observer too.
"""

import csv
import time

from case_support import IS_CONTROL, run_case
from leads_support import create_cluster

OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1) as cluster:
        cluster.start_all()
        cluster.commit_transfer()
        cluster.run_command("backup", "verifier-0", "--output=first")
        for amount in ["20", "30", "40"]:
            cluster.commit_transfer(amount=amount)
        time.sleep(8)
        cluster.stop_all()
        names = [name for name in cluster.nodes if IS_CONTROL or name != OBSERVER]
        if not IS_CONTROL:
            cluster.get_data_directory(OBSERVER).rename(cluster.root / "offline_disk")
        cluster.restore_nodes(names, "first")
        for name in [*names, "gateway"]:
            cluster.start_process(name)
        cluster.wait_until_ready([*names, "gateway"])
        cluster.commit_transfer(amount="999")
        if not IS_CONTROL:
            (cluster.root / "offline_disk").rename(cluster.get_data_directory(OBSERVER))
            cluster.start_process(OBSERVER)
            time.sleep(1)
        if cluster.run_command("backup", OBSERVER, "--output=second", check=False).returncode != 0:
            return []
        audit_status = cluster.run_command("audit", "--archive=second", "--replay", check=False).returncode
        cluster.run_command("export", "transfers", "--archive=second", "--output=log.csv")
        amounts = [int(row["amount"]) for row in csv.DictReader((cluster.root / "log.csv").open())]
        if amounts == [1, 999]:
            return []
        return [
            f"backup exited with 0 and its audit with {audit_status}; it holds the amounts {amounts}, expected [1, 999]"
        ]


if __name__ == "__main__":
    run_case(find_faults)
