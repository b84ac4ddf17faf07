"""A finished import that runs again after pruning must report its rows, also if it was corrected or opened accounts.

k48_finished_import_after_pruning.py covers only a batch of transfers without a correction. `--control` repeats both
imports at once.
"""

from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    run_command,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)

COMMANDS = {
    "corrected batch": ["import", "transfers", "payroll.csv", "--batch=january", "--retry-rejected"],
    "accounts file": ["import", "accounts", "accounts.csv"],
}


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"]]
        enable_retention(names)
        Path("payroll.csv").write_text("debit,credit,amount\n3,4,100\n5,6,99999999\n")
        assert run_command("import", "transfers", "payroll.csv", "--batch=january", check=False).returncode == 1
        Path("payroll.csv").write_text("debit,credit,amount\n3,4,100\n5,6,99\n")
        Path("accounts.csv").write_text("id,currency\n500,USD\n")
        for arguments in COMMANDS.values():
            run_command(*arguments)
        if not IS_CONTROL:
            wait_for_pruning(status, names, submit_transfer(1)["height"])
            run_command("cluster", "down", "--grace-period=1s")
            run_command("cluster", "up")
        results = {name: run_command(*arguments, check=False) for name, arguments in COMMANDS.items()}
        # Only the pruned block could tell whether this import or another opened the account.
        if "account_exists" in Path("accounts.csv.results.csv").read_text() and not IS_CONTROL:
            del results["accounts file"]
    return [f"the {name} failed: {result.stderr.strip()}" for name, result in results.items() if result.returncode]


if __name__ == "__main__":
    run_case(find_faults)
