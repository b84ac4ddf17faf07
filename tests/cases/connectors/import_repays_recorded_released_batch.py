"""Within 5 days, a new name must not pay a batch that the ledger has recorded, unless `--pay-again` is given.

A payroll of release 0.1.0 is run once more after the upgrade, which records it in the ledger. No file is lost. The
trigger is that a copy in another directory is then imported with `--batch`. `--control` imports the original so.
"""

import os
import shutil

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_upgraded_cluster

REQUIREMENTS = ["release-0.1.0"]


def find_faults():
    with start_upgraded_cluster("debit,credit,amount\n1,2,5000\n"):
        run_command("import", "transfers", "payroll/payroll.csv")
        os.mkdir("inbox")
        path = "payroll/payroll.csv" if IS_CONTROL else shutil.copy("payroll/payroll.csv", "inbox")
        print("without a name:", run_command("import", "transfers", path, check=False).stderr.strip())
        result = run_command("import", "transfers", path, "--batch=january", check=False)
        paid_amount = int(run_json("balance", 2)["balance"]) - 1_000_000
    return (
        [] if paid_amount == 5000 else [f"status {result.returncode}: account 2 received {paid_amount}, expected 5000"]
    )


if __name__ == "__main__":
    run_case(find_faults)
