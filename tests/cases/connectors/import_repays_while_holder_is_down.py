"""An import must refuse while the only node that can say whether release 0.1.0 paid its rows is down.

The payroll's journal and results are lost, as in k14_lost_released_journal, and only one node keeps the whole log. The
trigger is that this node is restarting during the import. `--control` leaves it running.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, find_binary, run_case, run_program
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    run_command,
    run_json,
    submit_transfer,
    wait_for_pruning,
)

REQUIREMENTS = ["release-0.1.0"]
HOLDER = "observer-0"
IMPORT_ARGUMENTS = ["import", "transfers", "payroll.csv"]


def run_previous_release(*arguments):
    run_program([find_binary("ATTESTLOG_BIN_69484EF"), *arguments, "--dir=cluster"])


def find_faults():
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        try:
            topology = ["--verifiers=4", "--sequencers=2", "--observers=1", "--accounts=20"]
            run_previous_release("cluster", "up", *topology, f"--base-port={BASE_PORT}", *SHORT_ID_WINDOW)
            Path("payroll.csv").write_text("debit,credit,amount\n1,2,5000\n")
            run_previous_release(*IMPORT_ARGUMENTS)
            run_previous_release("cluster", "down")
            os.remove("payroll.csv.journal")
            os.remove("payroll.csv.results.csv")
            status = run_json("cluster", "up")
            names = [node["name"] for node in status["nodes"] if node["name"] != HOLDER]
            submit_transfer(1, 5, 6)
            enable_retention(names)
            wait_for_pruning(status, names, submit_transfer(1, 5, 6)["height"])
            if not IS_CONTROL:
                run_command("cluster", "stop", HOLDER)
            result = run_command(*IMPORT_ARGUMENTS, check=False)
            print(f"second import: status {result.returncode}: {result.stderr.strip()[:300]}")
            paid_amount = int(run_json("balance", 2)["balance"]) - 1_000_000
        finally:
            run_command("cluster", "down", "--grace-period=1s", check=False)
    faults = [] if paid_amount == 5000 else [f"account 2 received {paid_amount}, expected 5000"]
    if not IS_CONTROL and "pass a new --batch" in result.stderr:
        faults.append("an outage gave the advice to pay the rows as a new batch")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
