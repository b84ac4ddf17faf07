"""`feed --output --cursor` must resume without a gap, or refuse an output that cannot resume.

The output is a named pipe, and the feed is restarted with the same arguments. `--control` uses a regular file.
"""

import contextlib
import json
import os
import subprocess
import time

from case_support import BINARY, IS_CONTROL, run_case
from leads_support import create_cluster


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        path, expected = cluster.root / "feed", []
        path.touch() if IS_CONTROL else os.mkfifo(path)
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        command = [
            BINARY,
            "feed",
            f"--dir={cluster.directory}",
            "--from=now",
            f"--output={path}",
            f"--cursor={path}.cursor",
        ]
        for is_first_run in (True, False):
            with subprocess.Popen(command) as feed, contextlib.ExitStack() as stack:
                stack.callback(feed.terminate)
                time.sleep(2)
                if feed.poll():
                    return []
                expected.append(cluster.commit_transfer()["position"])
                time.sleep(1)
            if is_first_run:
                expected += [cluster.commit_transfer()["position"] for _ in range(3)]
        positions = [json.loads(line)["position"] for line in os.read(descriptor, 1 << 16).splitlines()]
        return [] if positions == expected else [f"the feed delivered the positions {positions}, expected {expected}"]


if __name__ == "__main__":
    run_case(find_faults)
