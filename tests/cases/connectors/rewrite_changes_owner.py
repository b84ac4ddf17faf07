"""A command that rewrites a file must keep its owner. The scenario needs root.

The trigger is a file with the usual mode 0644. `--control` uses mode 0640.
"""

import json
import os
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer

REQUIREMENTS = ["root"]
OWNER_ID = 65534


def find_faults():
    with start_cluster():
        Path("receipts.jsonl").write_text(json.dumps(submit_transfer(1)) + "\n")
        Path("day.csv").touch()
        faults = []
        for name, arguments in [
            ("receipts.jsonl", ["renew", "receipt", "receipts.jsonl"]),
            ("day.csv", ["export", "transfers"]),
        ]:
            os.chown(name, OWNER_ID, OWNER_ID)
            os.chmod(name, 0o640 if IS_CONTROL else 0o644)
            run_command(*arguments, f"--output={name}")
            metadata = os.stat(name)
            if metadata.st_uid != OWNER_ID:
                faults.append(
                    f"{arguments[0]} left {name} with owner {metadata.st_uid} and mode {metadata.st_mode & 0o777:o}"
                )
        return faults


if __name__ == "__main__":
    run_case(find_faults)
