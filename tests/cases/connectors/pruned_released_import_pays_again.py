"""An import of release 0.1.0 must not pay again after its journal and results are lost.

The trigger is that every node has pruned all blocks of that release. `--control` keeps them.
"""

import contextlib
import os
import tempfile
from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, find_binary, run_case, run_program
from connectors_support import SHORT_ID_WINDOW, enable_retention, run_command, run_json, wait_for_pruning

IS_EXPECTED_TO_FAIL = True
REQUIREMENTS = ["release-0.1.0"]
IMPORT_ARGUMENTS = ["import", "transfers", "payroll.csv"]


def run_scenario():
    Path("payroll.csv").write_text("debit,credit,amount\n3,4,5000\n")
    topology = ["--verifiers=4", "--sequencers=2", "--observers=1", "--accounts=20", f"--base-port={BASE_PORT}"]
    for arguments in [["cluster", "up", *topology, *SHORT_ID_WINDOW], IMPORT_ARGUMENTS, ["cluster", "down"]]:
        run_program([find_binary("ATTESTLOG_BIN_69484EF"), *arguments, "--dir=cluster"])
    os.remove("payroll.csv.journal")
    os.remove("payroll.csv.results.csv")
    status = run_json("cluster", "up")
    if not IS_CONTROL:
        names = [node["name"] for node in status["nodes"]]
        enable_retention(names)
        wait_for_pruning(status, names, run_json("transfer", "--debit=5", "--credit=6", "--amount=1")["height"])
    run_command(*IMPORT_ARGUMENTS, check=False)
    paid_amount = int(run_json("balance", 4)["balance"]) - 1_000_000
    return [] if paid_amount == 5000 else [f"account 4 received {paid_amount}, expected 5000"]


def find_faults():
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        try:
            return run_scenario()
        finally:
            run_command("cluster", "down", "--grace-period=1s", check=False)


if __name__ == "__main__":
    run_case(find_faults)
