"""A new keyed group must pay on a healthy cluster, also if its ids expire one after another during the request.

Its ids are 2 ms apart, around the end of their window. With `--control` they are all 2 s younger.
"""

import time

from case_support import IS_CONTROL, create_id, run_case
from guards_support import create_transfer, start_cluster

NEEDS_IDLE_CORES = True

WINDOW_SECONDS = 4
MEMBER_COUNT = 200


def find_faults():
    faults = []
    with start_cluster(f"--id-window-after={WINDOW_SECONDS}s") as cluster:
        time.sleep(WINDOW_SECONDS + 1)
        for index in range(3):
            first_ms = int(1000 * (time.time() - WINDOW_SECONDS + (2 if IS_CONTROL else 0)))
            transfers = [create_transfer(id=create_id(time_ms=first_ms + 2 * it)) for it in range(MEMBER_COUNT)]
            start_time, headers = time.monotonic(), {"Idempotency-Key": f"order-{index}"}
            result = cluster.send_request("/v1/transfers", {"transfers": transfers}, headers=headers)[1]["results"][0]
            summary = f"{result['status']} after {time.monotonic() - start_time:.1f} s: {result.get('detail', '')}"
            print(summary)
            faults += [] if result["status"] == "committed" else [summary]
    return faults


if __name__ == "__main__":
    run_case(find_faults)
