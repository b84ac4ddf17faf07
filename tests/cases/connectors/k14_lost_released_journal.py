"""An import must pay no row again after its journal is lost.

The trigger is a payroll of release 0.1.0 whose journal and results file are deleted. `--control` keeps them.
"""

import os

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_upgraded_cluster

REQUIREMENTS = ["release-0.1.0"]


def find_faults():
    with start_upgraded_cluster("debit,credit,amount\n1,2,5000\n"):
        if not IS_CONTROL:
            os.remove("payroll/payroll.csv.journal")
            os.remove("payroll/payroll.csv.results.csv")
        run_command("import", "transfers", "payroll/payroll.csv", check=IS_CONTROL)
        paid_amount = int(run_json("balance", 2)["balance"]) - 1_000_000
    return [] if paid_amount == 5000 else [f"account 2 received {paid_amount}, expected 5000"]


if __name__ == "__main__":
    run_case(find_faults)
