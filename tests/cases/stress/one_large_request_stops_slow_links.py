"""One request of the documented maximum size must not stop the log on slow links.

Seven verifiers with unequal stakes; each sequencer has a link of 6 Mbit/s, 1.5 times the slowest supported rate. One
request holds 8,192 transfers (0.45 MB), or with --control 1,024. Besides it, two payments a second are sent.
"""

import time

from case_support import IS_CONTROL, run_case
from stress_support import create_transfers, list_late_payments, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
STAKES = [17, 16, 17, 13, 13, 12, 12]
MEGABITS_PER_SECOND = 6


def find_faults():
    with start_cluster(verifier_count=len(STAKES), stakes=STAKES) as cluster:
        for name in cluster.sequencers:
            cluster.limit_egress(name, MEGABITS_PER_SECOND)
        time.sleep(2)
        with send_payments(cluster, interval=0.5) as payments:
            start_time = time.monotonic()
            request = cluster.submit_transfers(create_transfers(1024 if IS_CONTROL else 8192))
            time.sleep(start_time + 20 - time.monotonic())
            first_height = cluster.send_request("verifier-0", "/v1/status")[1]["height"]
            time.sleep(15)
            last_height = cluster.send_request("verifier-0", "/v1/status")[1]["height"]
    message = (
        f"the large request is {request.status}, {last_height - first_height} blocks became final from 20 s to 35 s "
        f"after it, and {len(list_late_payments(payments))} of {len(payments)} other payments took over 5 s"
    )
    print(message)
    return [message] if last_height == first_height else []


if __name__ == "__main__":
    run_case(find_faults)
