"""A feed must not take another feed's live output for its own rotated copy.

Two feeds write into one directory. One is rotated by copy and truncate, with the copy in another directory, so it must
stop and name the positions. The trigger is that the feeds keep their cursors elsewhere, with `--cursor`. `--control`
uses the default cursor paths.
"""

import os
import shutil
from pathlib import Path

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from connectors_support import read_positions, start_cluster, start_command, submit_transfer


def start_feed(name):
    options = [] if IS_CONTROL else [f"--cursor=state/{name}.cursor"]
    return start_command("feed", f"--output={name}.jsonl", *options, stderr=None)


def deliver_entries(count):
    position = [submit_transfer(1)["position"] for _ in range(count)][-1]
    wait_until(lambda: read_positions("fraud.jsonl", "audit.jsonl").count(position) == 2, 30, "both feeds write")


def find_faults():
    with start_cluster():
        Path("state").mkdir()
        Path("old").mkdir()
        with start_feed("fraud") as feed, start_feed("audit"):
            deliver_entries(2)
            shutil.copyfile("fraud.jsonl", "old/fraud.jsonl.1")
            deliver_entries(2)
            os.truncate("fraud.jsonl", 0)
            # The feed handles the rotation at the next block, which is empty.
            poll_until(lambda: feed.poll() is not None, 3)
            position = submit_transfer(1)["position"]
            wait_until(lambda: feed.poll() is not None or position in read_positions("fraud.jsonl"), 30, "fraud writes")
        positions = read_positions("old/fraud.jsonl.1", "fraud.jsonl")
    return [] if positions == list(range(len(positions))) else [f"the feed delivered the positions {positions}"]


if __name__ == "__main__":
    run_case(find_faults)
