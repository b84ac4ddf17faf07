"""`import`, `export` and `renew` must finish while their caller holds a lock on the output's directory.

`flock DIRECTORY COMMAND` is a usual way to keep the runs of a scheduled job apart. With --control, it locks a file.
"""

import json
import subprocess
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_cluster, submit_transfer

TIMEOUT_SECONDS = 8
COMMANDS = [
    ["import", "transfers", "jobs/payroll.csv", "--batch=2027-01"],
    ["export", "transfers", "--from=0", "--output=jobs/entries.csv"],
    ["renew", "receipt", "jobs/receipt.json", "--output=jobs/receipt.json"],
]


def find_faults():
    with start_cluster():
        Path("jobs").mkdir()
        Path("jobs/payroll.csv").write_text("debit,credit,amount\n3,4,5000\n")
        Path("jobs/receipt.json").write_text(json.dumps(submit_transfer(1)))
        prefix, faults = ["flock", "--no-fork", "jobs/lock" if IS_CONTROL else "jobs"], []
        for arguments in COMMANDS:
            try:
                run_command(*arguments, prefix=prefix, timeout=TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired as error:
                faults.append(f"{arguments[0]} ran for {TIMEOUT_SECONDS} s and printed {error.stdout}, {error.stderr}")
        assert run_json("balance", 4)["balance"] == "1005000"
        return faults


if __name__ == "__main__":
    run_case(find_faults)
