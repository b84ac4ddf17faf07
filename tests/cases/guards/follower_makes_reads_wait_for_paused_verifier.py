"""One token's follower must not make another token's pages wait for a paused verifier.

A verifier is paused. One token follows the log with the long polls of the packages, `Query::Blocks` on /v1/query.
Another reads an account's history. With --control, nobody follows the log.
"""

import os
import signal
import struct
import threading
import time

from case_support import IS_CONTROL, run_case
from guards_support import create_transfer, start_cluster

NEEDS_IDLE_CORES = True
BLOCKS_QUERY_TAG = 4
READ_SECONDS = 15
SLOW_READ_SECONDS = 0.3
MAX_SLOW_READ_COUNT = 8


def find_faults():
    with start_cluster() as cluster:
        follower_token, stop_event = cluster.create_token("follower", "read"), threading.Event()
        cluster.send_request("/v1/transfers", {"transfers": [create_transfer()]})

        def follow_log():
            height = cluster.send_request("/v1/status")[1]["height"]
            while not stop_event.is_set():
                query = struct.pack("<QBQII", 0, BLOCKS_QUERY_TAG, height + 1, 1 << 20, 5000)
                status_code, reply = cluster.send_request("/v1/query", query, token=follower_token)
                assert status_code == 200 and reply[0] == 1, reply
                height += struct.unpack_from("<I", reply, 10)[0]
                poll_times.append(time.monotonic())

        poll_times, latencies = [], []
        pid = next(node["pid"] for node in cluster.status["nodes"] if node["name"] == "verifier-0")
        os.kill(pid, signal.SIGSTOP)
        try:
            if not IS_CONTROL:
                threading.Thread(target=follow_log, daemon=True).start()
            end_time = time.monotonic() + READ_SECONDS
            while (start_time := time.monotonic()) < end_time:
                status_code, reply = cluster.send_request("/v1/accounts/1/history")
                assert status_code == 200, reply
                latencies.append(time.monotonic() - start_time)
                time.sleep(0.02)
            stop_event.set()
            time.sleep(1)
        finally:
            os.kill(pid, signal.SIGCONT)
    slow_count = sum(latency > SLOW_READ_SECONDS for latency in latencies)
    message = f"{slow_count} of {len(latencies)} history reads took over {SLOW_READ_SECONDS} s"
    print(f"{message}; the follower got {len(poll_times)} replies")
    return [message] if slow_count > MAX_SLOW_READ_COUNT else []


run_case(find_faults)
