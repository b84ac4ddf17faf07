"""Entries that a feed writes between the copy and the truncation of a rotation must not be lost.

The trigger is a second feed whose output is rotated in the same directory. `--control` gives it its own directory.
"""

import os
import shutil

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, start_cluster, start_command, submit_transfer

FRAUD_PATH, AUDIT_PATH = "fraud.jsonl", "other/audit.jsonl" if IS_CONTROL else "audit.jsonl"


def deliver_entry():
    position = submit_transfer(1)["position"]
    for path in [FRAUD_PATH, AUDIT_PATH]:
        wait_until(lambda: position in read_positions(path), 30, f"{path} has position {position}")


def find_faults():
    with start_cluster():
        os.mkdir("other")
        with start_command("feed", f"--output={FRAUD_PATH}"), start_command("feed", f"--output={AUDIT_PATH}"):
            deliver_entry()
            shutil.copyfile(FRAUD_PATH, f"{FRAUD_PATH}.1")
            deliver_entry()
            shutil.copyfile(AUDIT_PATH, f"{AUDIT_PATH}.1")
            for path in [FRAUD_PATH, AUDIT_PATH]:
                os.truncate(path, 0)
            deliver_entry()
        positions = read_positions(f"{FRAUD_PATH}.1", FRAUD_PATH)
    return (
        [] if positions == [0, 1, 2] else [f"{FRAUD_PATH} and its copy have the positions {positions}, expected 0 to 2"]
    )


if __name__ == "__main__":
    run_case(find_faults)
