"""A package's lookup of 1,024 paid operations must return their outcomes.

The trigger is that their blocks have long proofs, as the first blocks after each stored certificate do.
The case selects the 1,024 longest of 6,000 payments. --control selects the shortest.
"""

import time
from collections import Counter

import attestlog
from case_support import IS_CONTROL, run_case
from clients_support import create_client, run_command, start_cluster

# The proofs are long only at over about 150 blocks a second.
NEEDS_IDLE_CORES = True
PAYMENT_COUNT, LOOKUP_COUNT, PROBE_COUNT = 6000, 1024, 200


def find_faults():
    with start_cluster("--stakes=5,3,2,2", "--id-window-after=3s", "--id-window-before=1s") as status:
        client = create_client(status)
        ids = [client.submit_operation(attestlog.create_transfer(1, 2, 1)).id for _ in range(PAYMENT_COUNT)]
        time.sleep(5)
        run_command("cluster", "rekey", "verifier-1")
        sizes = {}
        for start in range(0, PAYMENT_COUNT, PROBE_COUNT):
            sizes |= {it.id: len(it.receipt) for it in client.look_up_outcomes(ids[start : start + PROBE_COUNT])}
        selected_ids = sorted(ids, key=sizes.get, reverse=not IS_CONTROL)[:LOOKUP_COUNT]
        print(f"the selected receipts have {sum(map(sizes.get, selected_ids))} bytes")
        attempts = [client.look_up_outcomes(selected_ids) for _ in range(3)]
        counts = Counter(str(outcome.status) for outcomes in attempts for outcome in outcomes)
        return [] if set(counts) == {"committed"} else [f"3 attempts gave {dict(counts)}: {attempts[-1][0].detail}"]


if __name__ == "__main__":
    run_case(find_faults)
