"""One burst of payments must not stop the log after the burst has ended.

The cluster has 31 verifiers with links of 1 Gbit/s, and 4 sequencers with links of 100 Mbit/s. No process has a fault.
One token sends 28 requests of 8,192 transfers at once, which is within its share. Afterwards only 5 small payments a
second arrive. With --control, the same requests are sent one after another over the same links.

With --steady-load, there is no burst: 25,000 transfers a second arrive in blocks of 200 ms, which uses about a tenth
of each sequencer's link, and 11 verifiers pause for 5 s. With --control too, nothing pauses.
"""

import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from stress_support import create_transfers, list_late_payments, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
HAS_STEADY_LOAD = "--steady-load" in sys.argv
LARGE_REQUEST_COUNT = 28


def send_burst(cluster):
    requests = [create_transfers(8192) for _ in range(LARGE_REQUEST_COUNT)]
    with ThreadPoolExecutor(1 if IS_CONTROL else LARGE_REQUEST_COUNT) as executor:
        results = list(executor.map(cluster.submit_transfers, requests))
    print(f"{sum(result.status == 'committed' for result in results)} of {len(results)} large requests committed")


def pause_under_load(cluster):
    cluster.start_bench("--rate=25000", "--clients=2", "--duration=70s")
    time.sleep(5)
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for name in [] if IS_CONTROL else cluster.verifiers[:11]:
            cluster.send_signal(name, number)
        time.sleep(5)
    time.sleep(20)


def count_report_bytes(cluster, name):
    match = re.search(r'consensus_sent_bytes_total\{kind="overdue"\} (\d+)', cluster.send_request(name, "/metrics")[1])
    return int(match[1]) if match else 0


def find_faults():
    with start_cluster(*["--block-interval=200ms"] * HAS_STEADY_LOAD, verifier_count=31) as cluster:
        for name in cluster.nodes:
            cluster.limit_egress(name, 100 if name in cluster.sequencers else 1000)
        (pause_under_load if HAS_STEADY_LOAD else send_burst)(cluster)
        with send_payments(cluster, interval=0.2) as payments:
            time.sleep(15)
        print("megabytes of reports:", [count_report_bytes(cluster, name) // 10**6 for name in cluster.sequencers])
    message = (
        f"{len(list_late_payments(payments))} of {len(payments)} later payments took over 5 s, "
        f"and {sum(payment.status != 'committed' for payment in payments)} did not commit"
    )
    print(message)
    return [message] if list_late_payments(payments) else []


if __name__ == "__main__":
    run_case(find_faults)
