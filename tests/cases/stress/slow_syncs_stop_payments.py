"""Payments must commit while each journal sync of every verifier takes 2 s, or with --control 100 ms.

A block needs two syncs.
"""

import time

from case_support import IS_CONTROL, run_case
from stress_support import start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root", "strace"]
DURATION_SECONDS = 35


def find_faults():
    with start_cluster(stakes=[30, 25, 25, 20]) as cluster:
        cluster.delay_syncs(100 if IS_CONTROL else 2000)
        time.sleep(5)
        first_status = cluster.send_request("sequencer-0", "/v1/status")[1]
        time.sleep(DURATION_SECONDS)
        last_status = cluster.send_request("sequencer-0", "/v1/status")[1]
    block_count, view_count = (last_status[key] - first_status[key] for key in ["height", "view"])
    message = f"{block_count} blocks became final in {DURATION_SECONDS} s and {view_count} views"
    print(message)
    return [] if block_count else [message]


if __name__ == "__main__":
    run_case(find_faults)
