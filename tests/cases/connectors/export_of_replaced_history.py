"""A default export must reflect every earlier receipt, or fail.

The verifiers and sequencers are restored from a backup by the documented procedure. The observer is stopped, and
its disk returns afterwards with the blocks that the restore has dropped. `--control` restores the observer too.
"""

import csv
import shutil
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer

OBSERVER = "observer-0"


def restore_cluster(names):
    for name in names:
        shutil.rmtree(Path("cluster/data", name))
        run_command("restore", name, "--input=backup")
    run_command("recover", "--accept-risk", f"--without={OBSERVER}")
    for name in names:
        run_command("cluster", "start", name)


def check_export(description, *source):
    """Returns a fault if the export succeeds with other amounts than those in the cluster's log."""
    result = run_command("export", "transfers", "--output=log.csv", *source, check=False)
    if result.returncode != 0:
        print(f"{description}: refused: {result.stderr.strip()}")
        return []
    amounts = [int(row["amount"]) for row in csv.DictReader(Path("log.csv").read_text().splitlines())]
    print(f"{description}: status 0, amounts {amounts}")
    return [] if amounts == [1, 999] else [f"{description} exported the amounts {amounts}, expected [1, 999]"]


def find_faults():
    with start_cluster() as status:
        names = [node["name"] for node in status["nodes"] if IS_CONTROL or node["name"] != OBSERVER]
        observer_url = next(node["url"] for node in status["nodes"] if node["name"] == OBSERVER)
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        for amount in [20, 30, 40]:
            submit_transfer(amount)
        time.sleep(10)
        run_command("cluster", "down")
        observer_path = Path("cluster/data", OBSERVER)
        if not IS_CONTROL:
            observer_path.rename("offline_disk")
        restore_cluster(names)
        submit_transfer(999)
        if not IS_CONTROL:
            Path("offline_disk").rename(observer_path)
        faults = check_export("--dir") + check_export("--node (stopped)", f"--node={OBSERVER}")
        run_command("cluster", "start", OBSERVER, check=False)
        time.sleep(1)
        return faults + check_export("--url", f"--url={observer_url}") + check_export("--node", f"--node={OBSERVER}")


if __name__ == "__main__":
    run_case(find_faults)
