"""A new name for the file of an unfinished batch must be refused without `--pay-again`, at any age.

A batch pays a salary, and its other rows are rejected. The trigger is that one of them is corrected before a
`--retry-rejected` run that is killed. Six days later, the batch's file is imported under a new name. `--control`
retries without the correction. libfaketime moves the wall clock of every process.
"""

import glob
import json
import os
import subprocess
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_cluster, start_command, submit_transfer

REQUIREMENTS = ["libfaketime"]
FROZEN_ROW_COUNT = 100_000


def write_payroll(account):
    Path("payroll.csv").write_text(
        "debit,credit,amount\n1,2,5000\n" + "3,4,1\n" * FROZEN_ROW_COUNT + f"1,{account},70\n"
    )


def restart_after_days(day_count):
    run_command("cluster", "down", "--grace-period=1s")
    for path in glob.glob("cluster/nodes/*/clock*.toml"):
        os.remove(path)
    os.environ["LD_PRELOAD"] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    os.environ.update(FAKETIME=f"+{day_count}d", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
    run_command("cluster", "up", "--timeout=60s")


def find_faults():
    with start_cluster():
        arguments = ["import", "transfers", "payroll.csv"]
        run_command("freeze", 3)
        write_payroll(999)
        run_command(*arguments, "--batch=january", check=False)
        write_payroll(999 if IS_CONTROL else 9)
        last = submit_transfer(1, debit=5, credit=6)
        with (
            start_command("feed", f"--from={last['position'] + 1}", stdout=subprocess.PIPE) as feed,
            start_command(*arguments, "--batch=january", "--retry-rejected", stdout=subprocess.DEVNULL) as retry,
        ):
            if json.loads(feed.stdout.readline())["kind"] != "record_batch" or retry.poll() is not None:
                raise RuntimeError("the retry was not running after its batch record")
        restart_after_days(6)
        print("block times:", last["entry"]["timestamp"], submit_transfer(1, debit=5, credit=6)["entry"]["timestamp"])
        run_command("unfreeze", 3)
        result = run_command(*arguments, "--batch=january-rest", check=False)
        print(f"new name: status {result.returncode} {result.stderr.strip()[:160]}")
        paid_amount = int(run_json("balance", 2)["balance"]) - 1_000_000
    return [] if paid_amount == 5000 else [f"account 2 received {paid_amount}, expected 5000"]


if __name__ == "__main__":
    run_case(find_faults)
