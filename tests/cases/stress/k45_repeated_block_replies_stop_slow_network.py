"""On a slow network, the log must resume after a short overload.

Every node has a link of 20 Mbit/s. The cluster is offered 60,000 transfers a second for 3 s, or with --control 3,000.
Payments start 15 s after the load has ended.
"""

import re
import time
from collections import Counter

from case_support import IS_CONTROL, run_case
from stress_support import list_late_payments, send_payments, start_cluster

IS_EXPECTED_TO_FAIL = True
NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]


def find_faults():
    with start_cluster() as cluster:
        for name in cluster.nodes:
            cluster.limit_egress(name, 20)
        cluster.start_bench(f"--rate={3000 if IS_CONTROL else 60000}", "--duration=3s", "--drain-timeout=2s")
        cluster.wait_for_bench()
        time.sleep(15)
        with send_payments(cluster, interval=0.2) as payments:
            time.sleep(10)
        megabytes = Counter()
        for name in cluster.nodes:
            text = cluster.send_request(name, "/metrics")[1]
            for kind, byte_count in re.findall(r'consensus_sent_bytes_total\{kind="(\w+)"\} (\d+)', text):
                megabytes[kind] += int(byte_count) // 10**6
        print("megabytes sent:", dict(megabytes.most_common(3)))
    message = (
        f"{len(list_late_payments(payments))} of {len(payments)} later payments took over 5 s, "
        f"and {sum(payment.status != 'committed' for payment in payments)} did not commit"
    )
    print(message)
    return [message] if list_late_payments(payments) else []


if __name__ == "__main__":
    run_case(find_faults)
