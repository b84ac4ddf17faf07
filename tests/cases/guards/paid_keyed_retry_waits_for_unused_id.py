"""The repeat of a paid keyed group must return its first results, also if one of its ids expires on the way.

The first member has the caller's id, and the gateway generates the second. The sequencers are paused for 2 s during the
repeat, while the first id expires. With `--control` that id outlasts the pause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, create_id, run_case
from guards_support import create_transfer, start_cluster

NEEDS_IDLE_CORES = True

WINDOW_SECONDS = 15


def find_faults():
    with start_cluster(f"--id-window-after={WINDOW_SECONDS}s") as cluster, ThreadPoolExecutor() as pool:
        time.sleep(WINDOW_SECONDS)
        first_id = create_id(0 if IS_CONTROL else 1 - WINDOW_SECONDS)
        body = {"transfers": [create_transfer(id=first_id), create_transfer(id=None)]}

        def submit_group():
            return cluster.send_request("/v1/transfers", body, headers={"Idempotency-Key": "order-17"})[1]["results"][0]

        if (result := submit_group())["status"] != "committed":
            raise RuntimeError(f"the first attempt is {result}")
        process_ids = [node["pid"] for node in cluster.status["nodes"] if node["role"] == "sequencer"]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            reply = pool.submit(submit_group)
            time.sleep(2)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        start_time, result = time.monotonic(), reply.result()
        summary = (
            f"{result['status']} {time.monotonic() - start_time:.1f} s after the pause: {result.get('detail', '')}"
        )
    print(summary)
    return [] if result["status"] == "committed" else [f"the repeat is {summary}"]


if __name__ == "__main__":
    run_case(find_faults)
