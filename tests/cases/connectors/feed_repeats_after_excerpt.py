"""After its output is compressed, the feed must continue at the cursor's position.

The trigger is an excerpt in the same directory, `head -n 2 feed.jsonl > sample.jsonl`. `--control` omits it.
"""

import subprocess

from case_support import IS_CONTROL, run_case
from connectors_support import read_positions, run_command, start_cluster, submit_transfer


def find_faults():
    with start_cluster():
        for _ in range(10):
            submit_transfer(1)
        run_command("feed", "--output=feed.jsonl", "--once")
        if not IS_CONTROL:
            subprocess.run("head -n 2 feed.jsonl > sample.jsonl", shell=True, check=True)
        rotated_positions = read_positions("feed.jsonl")
        subprocess.run(["gzip", "feed.jsonl"], check=True)
        submit_transfer(1)
        run_command("feed", "--output=feed.jsonl", "--once")
        positions = read_positions("feed.jsonl")
    print(f"feed.jsonl.gz: {rotated_positions}; feed.jsonl: {positions}")
    repeated_positions = sorted(set(rotated_positions) & set(positions))
    return [f"the feed delivered positions {repeated_positions} twice"] if repeated_positions else []


if __name__ == "__main__":
    run_case(find_faults)
