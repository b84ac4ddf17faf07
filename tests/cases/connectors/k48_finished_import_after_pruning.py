"""A finished import that runs again must report that nothing was sent, and exit with 0.

The trigger is that every node has pruned its blocks. `--control` repeats it at once.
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


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"]]
        enable_retention(names)
        Path("payroll.csv").write_text("debit,credit,amount\n1,2,100\n")
        arguments = ["import", "transfers", "payroll.csv", "--batch=january"]
        run_command(*arguments)
        if not IS_CONTROL:
            wait_for_pruning(status, names, submit_transfer(1)["height"])
            run_command("cluster", "down", "--grace-period=1s")
            run_command("cluster", "up")
        result = run_command(*arguments, check=False)
    return [f"the repeated import failed: {result.stderr.strip()}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
