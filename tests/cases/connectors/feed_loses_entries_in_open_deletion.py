"""A running feed must lose no line silently if a program reads its output to the end, and deletes it before closing it.

The trigger is that order, with an entry between the read and the deletion. With `--control` the program closes first.
"""

import json
import os
import subprocess
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, start_cluster, start_command, submit_transfer


def find_faults():
    path = Path("feed.jsonl")
    with start_cluster(), start_command("feed", f"--output={path}", stderr=subprocess.PIPE, text=True) as feed:
        submit_transfer(1)
        # The wait must not open the output, because the feed would see that close.
        wait_until(lambda: path.exists() and path.stat().st_size, 30, "the feed has an entry")
        with path.open("rb") as file:
            content = file.read()
            if IS_CONTROL:
                file.close()
            submit_transfer(1)
            wait_until(lambda: path.stat().st_size > len(content), 30, "the feed writes after the read")
            os.unlink(path)
        position = submit_transfer(1)["position"]
        wait_until(lambda: feed.poll() is not None or position in read_positions(path), 30, "the feed writes")
        if feed.poll() is not None:
            return [] if "--resume-from" in feed.stderr.read() else ["the feed stopped"]
        positions = [json.loads(line)["position"] for line in content.splitlines()] + read_positions(path)
    return [] if positions == list(range(position + 1)) else [f"the files have the positions {positions}"]


if __name__ == "__main__":
    run_case(find_faults)
