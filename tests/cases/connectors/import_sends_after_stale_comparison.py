"""An import that waited for one batch must also compare its rows with a batch that began during the wait.

`payroll` is killed and resumed without `--pay-again`. It waits for `bulk`, an unrelated running import, which is paused
to make the order certain. The trigger is that `urgent` pays a row of the payroll's next envelope, and exits, during
that wait. `--control` runs `urgent` before the payroll resumes.
"""

import signal
import subprocess
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import run_command, run_json, start_cluster, start_command

OPENING_BALANCE = 1_000_000
HEADER = "debit,credit,amount\n"
PAYROLL_ARGUMENTS = ["import", "transfers", "payroll.csv", "--batch=payroll"]
BULK_ARGUMENTS = ["import", "transfers", "bulk.csv", "--batch=bulk", "--pay-again"]
URGENT_ARGUMENTS = ["import", "transfers", "urgent.csv", "--batch=urgent", "--pay-again"]
# Every row is unique, and each pair leaves the balances unchanged.
PAYROLL_ROWS = [f"{accounts},{amount}\n" for amount in range(1, 50_001) for accounts in ("1,2", "2,1")]


def read_balance(account):
    return int(run_json("balance", account)["balance"])


def find_faults():
    with start_cluster():
        Path("payroll.csv").write_text(HEADER + "3,4,1\n" + "".join(PAYROLL_ROWS))
        Path("bulk.csv").write_text(HEADER + "5,6,1\n" * 100_000)
        with start_command(*PAYROLL_ARGUMENTS, stdout=subprocess.DEVNULL):
            wait_until(lambda: read_balance(4) > OPENING_BALANCE, 30, "payroll has paid a row")
        time.sleep(1)
        paid_count = run_json(*PAYROLL_ARGUMENTS, "--dry-run")["statuses"]["committed"]
        amount = paid_count // 2 + 100
        Path("urgent.csv").write_text(HEADER + PAYROLL_ROWS[2 * (amount - 1)])
        with start_command(*BULK_ARGUMENTS, stdout=subprocess.DEVNULL) as bulk, open("payroll.log", "w") as log:
            wait_until(lambda: read_balance(6) > OPENING_BALANCE, 30, "bulk has paid a row")
            bulk.send_signal(signal.SIGSTOP)
            if IS_CONTROL:
                run_command(*URGENT_ARGUMENTS)
            with start_command(*PAYROLL_ARGUMENTS, stdout=subprocess.DEVNULL, stderr=log) as payroll:
                wait_until(lambda: "waiting up to" in Path("payroll.log").read_text(), 30, "payroll waits for bulk")
                if not IS_CONTROL:
                    run_command(*URGENT_ARGUMENTS)
                time.sleep(3)
                bulk.send_signal(signal.SIGCONT)
                print(f"payroll: status {payroll.wait(120)}: {Path('payroll.log').read_text().strip()[-450:]}")
        lines = run_command("feed", "--once").stdout.splitlines()
    fields = ['"debit":"1"', f'"amount":"{amount}"', '"committed"']
    payment_count = sum(all(field in line for field in fields) for line in lines)
    return [] if payment_count == 1 else [f"the row 1,2,{amount} was paid {payment_count} times"]


if __name__ == "__main__":
    run_case(find_faults)
