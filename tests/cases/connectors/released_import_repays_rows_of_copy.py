"""An import that continues a journal of release 0.1.0 must refuse the rows that another import of that release paid.

Release 0.1.0 is killed during payroll.csv, and its last row is then paid from urgent.csv, whose journal and results
stay beside it. After the upgrade the payroll's command runs again, as docs/import.md says. The trigger is that release
0.1.0 pays urgent.csv. `--control` pays it after the upgrade.
"""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, find_binary, run_case, run_program, wait_until
from connectors_support import run_command, run_json

REQUIREMENTS = ["release-0.1.0"]
OPENING_BALANCE = 1_000_000
HEADER, SALARY_ROW = "debit,credit,amount\n", "1,3,5000\n"


def create_previous_command(*arguments):
    return [find_binary("ATTESTLOG_BIN_69484EF"), *arguments, "--dir=cluster"]


def read_previous_balance(account):
    return int(json.loads(run_program(create_previous_command("balance", account, "--json")).stdout)["balance"])


def find_faults():
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        try:
            options = ["--verifiers=4", "--sequencers=2", "--accounts=20", "--id-window-after=5s"]
            run_program(create_previous_command("cluster", "up", *options, f"--base-port={BASE_PORT}"))
            Path("payroll.csv").write_text(HEADER + "1,2,1\n" * 100_000 + SALARY_ROW)
            Path("urgent.csv").write_text(HEADER + SALARY_ROW)
            with subprocess.Popen(create_previous_command("import", "transfers", "payroll.csv")) as payroll:
                wait_until(lambda: read_previous_balance(2) > OPENING_BALANCE, 30, "the import has paid a row")
                payroll.kill()
            if read_previous_balance(3) != OPENING_BALANCE:
                raise RuntimeError("the import finished before the kill")
            if not IS_CONTROL:
                run_program(create_previous_command("import", "transfers", "urgent.csv"))
            run_program(create_previous_command("cluster", "down"))
            run_command("cluster", "up")
            if IS_CONTROL:
                run_command("import", "transfers", "urgent.csv", "--batch=urgent", "--pay-again")
            result = run_command("import", "transfers", "payroll.csv", check=False)
            print(f"continued import: status {result.returncode}: {result.stderr.strip()[:200]}")
            paid_amount = int(run_json("balance", 3)["balance"]) - OPENING_BALANCE
        finally:
            run_command("cluster", "down", "--grace-period=1s", check=False)
    return [] if paid_amount == 5000 else [f"account 3 received {paid_amount}, expected 5000"]


if __name__ == "__main__":
    run_case(find_faults)
