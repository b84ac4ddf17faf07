"""A past export, and a read that names a height, need only one node.

One verifier of four and the observer run. The trigger is one rejected transfer from a mistyped account in the
period. `--control` omits it.
"""

import time

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer


def find_faults():
    with start_cluster():
        if not IS_CONTROL:
            run_command("transfer", "--debit=999", "--credit=2", "--amount=1", check=False)
        height = submit_transfer(5)["height"]
        time.sleep(1)
        for index in range(3):
            run_command("cluster", "stop", f"verifier-{index}")
        faults = []
        for arguments in [["export", "transfers", f"--to=height:{height}", "--output=day.csv"], ["feed", "--once"]]:
            result = run_command(*arguments, f"--min-height={height}", check=False)
            if result.returncode != 0:
                faults.append(f"{arguments[0]} failed: {result.stderr.strip()}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
