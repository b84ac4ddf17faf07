"""After a move of its output, the feed must not repeat entries unless it was killed or lost power.

The trigger is a full disk, which the operator clears by moving the output to another volume. The disk is a tmpfs in
a private mount namespace. `--control` uses one that is large enough.
"""

import subprocess

from case_support import BINARY, IS_CONTROL, run_case
from connectors_support import read_positions, run_command, start_cluster

REQUIREMENTS = ["root"]
SCRIPT = """
mkdir disk && mount -t tmpfs -o size=$2 tmpfs disk || exit 2
"$1" feed --dir cluster --output disk/feed.jsonl --once
mv disk/feed.jsonl moved.jsonl
mount -o remount,size=16m disk
"$1" feed --dir cluster --output disk/feed.jsonl --once && cp disk/feed.jsonl next.jsonl
"""


def find_faults():
    with start_cluster():
        run_command("bench", "--rate=500", "--duration=2s")
        size = "16m" if IS_CONTROL else "128k"
        subprocess.run(
            ["unshare", "--mount", "--propagation=private", "sh", "-c", SCRIPT, "sh", BINARY, size], check=True
        )
        moved_positions = read_positions("moved.jsonl")
        repeated_count = len(set(moved_positions) & set(read_positions("next.jsonl")))
    return [f"{repeated_count} of {len(moved_positions)} entries were delivered twice"] if repeated_count else []


if __name__ == "__main__":
    run_case(find_faults)
