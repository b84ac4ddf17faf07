"""A feed that exited normally must not take an earlier backup for the copy of a rotation.

The output of a stopped feed is copied to another directory and truncated. The trigger is a dated backup beside it, made
over 60 s before the last write. `--control` makes no backup.
"""

import os
import shutil
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import read_positions, run_command, start_cluster, submit_transfer


def deliver_entries(count, check=True):
    for _ in range(count):
        submit_transfer(1)
    run_command("feed", "--output=feed.jsonl", "--once", check=check)


def find_faults():
    with start_cluster():
        deliver_entries(2)
        if not IS_CONTROL:
            shutil.copyfile("feed.jsonl", "feed.jsonl.2027-01-08")
            time.sleep(62)
        deliver_entries(3)
        Path("old").mkdir()
        shutil.copyfile("feed.jsonl", "old/feed.jsonl.1")
        os.truncate("feed.jsonl", 0)
        deliver_entries(1, check=IS_CONTROL)
        positions = read_positions("old/feed.jsonl.1", "feed.jsonl")
    return [] if positions == list(range(len(positions))) else [f"the feed delivered the positions {positions}"]


if __name__ == "__main__":
    run_case(find_faults)
