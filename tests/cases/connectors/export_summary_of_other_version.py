"""`FILE.json` must never describe another version of the exported file.

The trigger is two exports of different periods to one path at the same time. `--control` runs them in turn.
"""

import hashlib
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer

DURATION_S = 90
MAX_MISMATCH_COUNT = 3


def export_period(height):
    return run_command("export", "transfers", f"--to=height:{height}", "--output=out/day.csv", check=False).returncode


def find_faults():
    pair_count = mismatch_count = 0
    with start_cluster(), ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
        heights = [submit_transfer(amount)["height"] for amount in [100, 250]]
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline and mismatch_count < MAX_MISMATCH_COUNT:
            statuses = list(pool.map(export_period, heights))
            if 0 not in statuses:
                raise RuntimeError(f"both exports failed, with statuses {statuses}")
            pair_count += 1
            summary, table = json.loads(Path("out/day.csv.json").read_text()), Path("out/day.csv").read_bytes()
            if summary["sha256"] != hashlib.sha256(table).hexdigest():
                mismatch_count += 1
                row_count = len(table.splitlines()) - 1
                print(f"statuses {statuses}: the file has {row_count} rows, its summary {summary['row_count']}")
    print(f"{pair_count} pairs of exports")
    return [f"{mismatch_count} of {pair_count} pairs left the summary of the other file"] if mismatch_count else []


if __name__ == "__main__":
    run_case(find_faults)
