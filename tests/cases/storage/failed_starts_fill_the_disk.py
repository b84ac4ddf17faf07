"""Starts that fail, here on an HTTP port that is in use, must not consume disk space without bound.

The systemd unit restarts a failed node every second. `--control` performs as many successful restarts.
"""

import signal
import socket

from case_support import IS_CONTROL, run_case
from storage_support import create_cluster

NODE = "verifier-0"
START_COUNT = 25
# docs/storage.md: the last 10 s of traffic, and up to 192 MiB of spare files.
MAX_JOURNAL_MIB = 192 + 2 * 16


def find_faults():
    with create_cluster() as cluster, socket.socket() as listener:
        cluster.start_all()
        cluster.commit_transfer()
        cluster.stop_process(NODE, signal.SIGTERM)
        if not IS_CONTROL:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind(("127.0.0.1", cluster.http_ports[NODE]))
            listener.listen()
        for _ in range(START_COUNT):
            process = cluster.start_process(NODE)
            if IS_CONTROL:
                cluster.wait_until_ready([NODE])
            else:
                process.wait(timeout=60)
            cluster.stop_process(NODE, signal.SIGTERM)
        print(cluster.read_log(NODE).splitlines()[-1])
        files = list((cluster.get_data_directory(NODE) / "journal").iterdir())
        journal_mib = sum(path.stat().st_blocks * 512 for path in files) >> 20
    message = f"after {START_COUNT} starts of an idle node, its journal has {len(files)} files and {journal_mib} MiB"
    print(message)
    return [message] if journal_mib > MAX_JOURNAL_MIB else []


if __name__ == "__main__":
    run_case(find_faults)
