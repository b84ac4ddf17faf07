"""Entries that the feed writes between the copy and the truncation of a rotation must not be lost.

Three feeds are rotated by copy and truncate, and each copy stays uncompressed beside the rotated file:

- `slow`: the truncation follows the copy by 63 s, as when the copy is synced or uploaded first.
- `empty`: the output is empty when it is copied.
- `symlink`: `--output` is a symbolic link to a file in another directory.

With `--control`, the truncation follows at once, the output has a line, and it is a regular file.
"""

import os
import shutil
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, start_cluster, start_command, submit_transfer

TRUNCATION_DELAY_S = 0 if IS_CONTROL else 63


def rotate_feed(name):
    """Returns the positions that no file holds after one rotation."""
    Path(name).mkdir()
    output_path = file_path = Path(name, "feed.jsonl")
    copy_path = Path(name, "feed.jsonl.1")
    if name == "symlink" and not IS_CONTROL:
        output_path = Path("link.jsonl")
        file_path.touch()
        output_path.symlink_to(file_path)
    first_position = submit_transfer(1)["position"] + 1
    expected_positions = []

    def deliver_entries(count):
        expected_positions.extend(submit_transfer(1)["position"] for _ in range(count))
        wait_until(lambda: expected_positions[-1] in read_positions(file_path), 30, "the feed has the last entry")

    with start_command("feed", f"--from={first_position}", f"--output={output_path}"):
        cursor_path = Path(f"{output_path}.cursor")
        wait_until(lambda: cursor_path.exists() and cursor_path.stat().st_size, 30, "the feed has started")
        if name != "empty" or IS_CONTROL:
            deliver_entries(2)
        shutil.copyfile(file_path, copy_path)
        deliver_entries(2)
        if name == "slow":
            time.sleep(TRUNCATION_DELAY_S)
        deliver_entries(1)
        os.truncate(file_path, 0)
        deliver_entries(2)
    positions = read_positions(copy_path, file_path)
    print(f"{name}: expected {expected_positions}, got {positions}")
    return sorted(set(expected_positions) - set(positions))


def find_faults():
    with start_cluster():
        lost_positions = {name: rotate_feed(name) for name in ["slow", "empty", "symlink"]}
    return [f"{name}: positions {positions} are in no file" for name, positions in lost_positions.items() if positions]


if __name__ == "__main__":
    run_case(find_faults)
