"""The feed must deliver each entry once across a kill and a compression of its output.

The trigger is SIGKILL between a write of the output and the update of the cursor. strace delays the return of that
write. `--control` lets the feed finish.
"""

import os
import signal
import subprocess
from pathlib import Path

from case_support import BINARY, IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, run_command, start_cluster, submit_transfer

REQUIREMENTS = ["strace"]


def find_faults():
    with start_cluster():
        for _ in range(5):
            submit_transfer(1)
        path = Path("feed.jsonl").resolve()
        path.touch()
        tracer = ["strace", "-f", "-o/dev/null", f"-P{path}", "-einject=write:delay_exit=3s"]
        command = [*tracer, BINARY, "feed", "--dir=cluster", f"--output={path}", "--once"]
        with subprocess.Popen(command, process_group=0) as process:
            wait_until(lambda: read_positions(path), 30, "the feed has written")
            if not IS_CONTROL:
                os.killpg(process.pid, signal.SIGKILL)
        rotated_positions = read_positions(path)
        subprocess.run(["gzip", path], check=True)
        submit_transfer(1)
        run_command("feed", f"--output={path}", "--once", check=IS_CONTROL)
        repeated_positions = sorted(set(rotated_positions) & set(read_positions(path)))
    return [f"the feed delivered positions {repeated_positions} twice"] if repeated_positions else []


if __name__ == "__main__":
    run_case(find_faults)
