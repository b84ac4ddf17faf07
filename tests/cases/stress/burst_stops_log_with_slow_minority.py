"""The log must resume after a short overload, also if only a part of the stake has slow links.

The stakes are 30, 25, 25 and 20. The last two verifiers receive at 10 Mbit/s, and all other links are unlimited. The
cluster is offered 60,000 transfers a second for 3 s, which is 10 MB, or 8 s of such a link. With --control it is
offered 3,000. Payments start 25 s after the load has ended.
"""

import re
import time
from collections import Counter

from case_support import IS_CONTROL, run_case
from stress_support import list_late_payments, run_command, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
MEGABITS_PER_SECOND = 10
FIRST_SLOW_INDEX = 2


def find_faults():
    with start_cluster(stakes=[30, 25, 25, 20]) as cluster:
        for name in cluster.verifiers[FIRST_SLOW_INDEX:]:
            # The bridge's end of the link has the node's name.
            limit = f"tbf rate {MEGABITS_PER_SECOND}mbit burst 32768 latency 50ms"
            run_command("tc", "qdisc", "replace", "dev", name, "root", *limit.split())
        cluster.start_bench(f"--rate={3000 if IS_CONTROL else 60000}", "--duration=3s", "--drain-timeout=2s")
        cluster.wait_for_bench()
        time.sleep(25)
        with send_payments(cluster, interval=0.2) as payments:
            time.sleep(8)
        megabytes = Counter()
        for name in cluster.sequencers:
            text = cluster.send_request(name, "/metrics")[1]
            for kind, byte_count in re.findall(r'_sent_bytes_total\{\w+="(\w+)"\} (\d+)', text):
                megabytes[kind] += int(byte_count) // 10**6
    message = (
        f"{len(list_late_payments(payments))} of {len(payments)} later payments took over 5 s, and "
        f"{sum(payment.status != 'committed' for payment in payments)} did not commit; "
        f"the sequencers sent these megabytes: {dict(megabytes.most_common(4))}"
    )
    print(message)
    return [message] if list_late_payments(payments) else []


if __name__ == "__main__":
    run_case(find_faults)
