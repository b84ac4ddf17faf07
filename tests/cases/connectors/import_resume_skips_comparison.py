"""Without `--pay-again`, a resumed batch must refuse the rows that another batch has paid since it began.

The batch `payroll` is killed. Its last row is then paid as the batch `urgent`, with `--pay-again`, and `payroll`
runs again without that option. The trigger is that it does so within its id window. `--control` waits for the
window to end, and uses a short one.
"""

import subprocess
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import run_command, run_json, start_cluster, start_command

FILLER_ROW_COUNT = 100_000
OPENING_BALANCE = 1_000_000
SALARY = 5000
HEADER, SALARY_ROW = "debit,credit,amount\n", f"1,3,{SALARY}\n"


def read_balance(account):
    return int(run_json("balance", account)["balance"])


def find_faults():
    with start_cluster(*(["--id-window-after=10s"] if IS_CONTROL else [])):
        Path("payroll.csv").write_text(HEADER + "1,2,1\n" * FILLER_ROW_COUNT + SALARY_ROW)
        Path("urgent.csv").write_text(HEADER + SALARY_ROW)
        payroll_arguments = ["import", "transfers", "payroll.csv", "--batch=payroll"]
        with start_command(*payroll_arguments, stdout=subprocess.DEVNULL):
            wait_until(lambda: read_balance(2) > OPENING_BALANCE, 30, "the import has paid a row")
        if read_balance(3) != OPENING_BALANCE:
            raise RuntimeError("the import finished before the kill")
        run_command("import", "transfers", "urgent.csv", "--batch=urgent", "--pay-again")
        time.sleep(12 if IS_CONTROL else 0)
        dry_run = run_command(*payroll_arguments, "--dry-run", check=False)
        print(f"dry run: status {dry_run.returncode}: {dry_run.stderr.strip()[:160]}")
        result = run_command(*payroll_arguments, check=False)
        paid_amount = read_balance(3) - OPENING_BALANCE
    print(f"resumed import: status {result.returncode}; account 3 received {paid_amount}")
    return [] if paid_amount == SALARY else [f"account 3 received {paid_amount}, expected {SALARY}"]


if __name__ == "__main__":
    run_case(find_faults)
