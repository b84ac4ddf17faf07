"""`--resume-from` must answer only the error that asked for it, and no later rotation.

A running feed is rotated by copy and truncate, with the copy in another directory. It stops, and is restarted with
`--resume-from`, as its error says. The trigger is that this process sees the next such rotation. `--control` passes the
option to a run with `--once`, and starts the feed without it.
"""

import os
import shutil
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, run_command, start_cluster, start_command, submit_transfer

OUTPUT_PATH = "feed.jsonl"
FEED_ARGUMENTS = ["feed", f"--output={OUTPUT_PATH}"]


def deliver_entries(feed, count):
    """Returns once the feed has written `count` new entries, or has exited."""
    position = [submit_transfer(1)["position"] for _ in range(count)][-1]
    wait_until(lambda: feed.poll() is not None or position in read_positions(OUTPUT_PATH), 30, "the feed writes")


def rotate_output(copy_path):
    shutil.copyfile(OUTPUT_PATH, copy_path)
    os.truncate(OUTPUT_PATH, 0)


def find_faults():
    with start_cluster():
        Path("old").mkdir()
        with start_command(*FEED_ARGUMENTS) as feed:
            deliver_entries(feed, 3)
            rotate_output("old/1")
            deliver_entries(feed, 1)
        options = [f"--resume-from={read_positions('old/1')[-1] + 1}"]
        if IS_CONTROL:
            run_command(*FEED_ARGUMENTS, options.pop(), "--once")
        with start_command(*FEED_ARGUMENTS, *options, stderr=None) as feed:
            deliver_entries(feed, 3)
            rotate_output("old/2")
            deliver_entries(feed, 1)
        positions = read_positions("old/1", "old/2", OUTPUT_PATH)
    return [] if positions == list(range(len(positions))) else [f"the files have the positions {positions}"]


if __name__ == "__main__":
    run_case(find_faults)
