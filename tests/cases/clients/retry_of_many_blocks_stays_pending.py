"""Repeating 4,096 paid operations in one call must return their outcomes.

The trigger is that each was paid in a block of its own. With --control they were paid in calls of 16.
"""

import time
from collections import Counter

import attestlog
from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster

NEEDS_IDLE_CORES = True

OPERATION_COUNT, CALL_SIZE = 4096, 16 if IS_CONTROL else 1


def find_faults():
    with start_cluster("--stakes=5,3,2,2", "--id-window-after=3s", "--id-window-before=1s") as status:
        client, operations = create_client(status), []
        while len(operations) < OPERATION_COUNT:
            call = [attestlog.create_transfer(1, 2, 1) for _ in range(CALL_SIZE)]
            assert all(outcome.status is attestlog.Status.COMMITTED for outcome in client.submit_operations(call))
            operations += call
        time.sleep(6)
        outcomes = client.submit_operations(operations, timeout=15)
        counts = Counter(str(outcome.status) for outcome in outcomes)
        return [] if counts == {"committed": OPERATION_COUNT} else [f"{dict(counts)}: {outcomes[0].detail}"]


if __name__ == "__main__":
    run_case(find_faults)
