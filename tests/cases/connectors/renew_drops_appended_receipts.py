"""`renew` in place must keep every document of the file, or fail.

The trigger is a backend that appends receipts, opening the file each time, while `renew` rewrites it. `--control`
appends them between the runs.
"""

import json
import subprocess
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, start_command, submit_transfer

RUN_COUNT = 10


def find_faults():
    with start_cluster():
        line, path = json.dumps(submit_transfer(1)) + "\n", Path("receipts.jsonl")
        run_command("cluster", "rekey", "verifier-3")
        lost_counts = []
        for _ in range(RUN_COUNT):
            expected_count = 2000
            path.write_text(line * expected_count)
            with start_command("renew", "receipt", path, f"--output={path}", stdout=subprocess.DEVNULL) as process:
                if IS_CONTROL:
                    process.wait(60)
                while True:
                    with path.open("a") as file:
                        file.write(line)
                    expected_count += 1
                    if process.poll() is not None:
                        break
                    time.sleep(0.005)
            if process.returncode == 0:
                lost_counts.append(expected_count - len(path.read_text().splitlines()))
    return [f"receipts lost in each run with status 0: {lost_counts}"] if any(lost_counts) else []


if __name__ == "__main__":
    run_case(find_faults)
