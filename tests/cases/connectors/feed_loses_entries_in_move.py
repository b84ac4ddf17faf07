"""A running feed whose output `mv` moves to another file system must lose no line silently.

The trigger is an entry between the last read of `mv` and its deletion of the output; strace delays that by
3 s. `--control` omits that entry. A feed that stops is restarted with `--resume-from`, as its error says.
"""

import contextlib
import subprocess
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, start_cluster, start_command, submit_transfer

REQUIREMENTS = ["strace"]
FEED_ARGUMENTS = ["feed", "--output=feed.jsonl"]
# EXDEV makes `mv` copy the file, as it does between file systems.
MOVE_COMMAND = ["strace", "-o/dev/null", "--inject=rename,renameat,renameat2:error=EXDEV"]
MOVE_COMMAND += ["-Pfeed.jsonl", "--inject=unlink,unlinkat:delay_enter=3s", "mv", "feed.jsonl", "moved/feed.jsonl"]


def find_faults():
    with start_cluster(), contextlib.ExitStack() as stack:
        feed = stack.enter_context(start_command(*FEED_ARGUMENTS, stderr=subprocess.PIPE, text=True))
        submit_transfer(1)
        wait_until(lambda: read_positions("feed.jsonl"), 30, "the feed has an entry")
        Path("moved").mkdir()
        with subprocess.Popen(MOVE_COMMAND):
            wait_until(lambda: read_positions("moved/feed.jsonl"), 30, "mv has copied the output")
            if not IS_CONTROL:
                submit_transfer(1)
        position = submit_transfer(1)["position"]
        wait_until(lambda: feed.poll() is not None or position in read_positions("feed.jsonl"), 30, "the feed writes")
        if feed.poll() is not None:
            if IS_CONTROL or "--resume-from" not in feed.stderr.read():
                return ["the feed stopped"]
            stack.enter_context(
                start_command(*FEED_ARGUMENTS, f"--resume-from={len(read_positions('moved/feed.jsonl'))}")
            )
            wait_until(lambda: position in read_positions("feed.jsonl"), 30, "the restarted feed writes")
        positions = read_positions("moved/feed.jsonl", "feed.jsonl")
    return [] if positions == list(range(position + 1)) else [f"the files have the positions {positions}"]


if __name__ == "__main__":
    run_case(find_faults)
