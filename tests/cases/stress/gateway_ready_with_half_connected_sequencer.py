"""A gateway whose payments all end as `pending` must fail /health/ready, also if its sequencer still receives blocks.

A site with the gateway, one sequencer and one verifier loses its route to the other sequencers, and its sequencer also
to the other verifiers. The log continues elsewhere. With --control, the sequencer reaches every verifier.
"""

import time

from case_support import IS_CONTROL, run_case
from stress_support import send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
DETECTION_SECONDS = 22
PROBE_COUNT = 15


def find_faults():
    with start_cluster("--accounts=1000") as cluster:
        reachable, *unreachable = cluster.sequencers
        cluster.drop_packets("gateway", unreachable)
        cluster.drop_packets(reachable, unreachable + ([] if IS_CONTROL else cluster.verifiers[1:]))
        with send_payments(cluster, interval=0.2) as payments:
            time.sleep(DETECTION_SECONDS)
            probe_start_time, ready_count = time.monotonic(), 0
            for _ in range(PROBE_COUNT):
                ready_count += cluster.is_ready("gateway")
                time.sleep(1)
            print(f"{reachable} is ready: {cluster.is_ready(reachable)}")
            print(cluster.send_request("gateway", "/v1/status")[1].get("problem"))
    print("latencies:", [round(payment.latency, 1) for payment in payments[::5]])
    payments = [payment for payment in payments if payment.start_time > probe_start_time]
    committed_count = sum(payment.status == "committed" for payment in payments)
    message = f"{ready_count} of {PROBE_COUNT} probes got 200, and {committed_count} of {len(payments)} paid"
    print(message)
    return [message] if ready_count > 0 and committed_count == 0 else []


if __name__ == "__main__":
    run_case(find_faults)
