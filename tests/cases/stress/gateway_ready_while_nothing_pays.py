"""A gateway whose payments all end as `pending` must fail /health/ready, so that a load balancer uses another.

The gateway loses its route to three sequencers. The fourth loses its peers and fails its own readiness probe, or with
--pause gets SIGSTOP. The log continues under the other three. With --control, the fourth has no fault.
"""

import signal
import sys
import time

from case_support import IS_CONTROL, run_case
from stress_support import send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
DETECTION_SECONDS = 12
PROBE_COUNT = 15


def find_faults():
    with start_cluster() as cluster:
        reachable, *unreachable = cluster.sequencers
        cluster.drop_packets("gateway", unreachable)
        if IS_CONTROL:
            pass
        elif "--pause" in sys.argv:
            cluster.send_signal(reachable, signal.SIGSTOP)
        else:
            cluster.drop_packets(reachable, cluster.verifiers + unreachable)
        with send_payments(cluster, interval=0.2) as payments:
            time.sleep(DETECTION_SECONDS)
            ready_count = 0
            for _ in range(PROBE_COUNT):
                ready_count += cluster.is_ready("gateway")
                time.sleep(1)
        print(f"{reachable} is ready: {cluster.is_ready(reachable)}")
    committed_count = sum(payment.status == "committed" for payment in payments)
    message = (
        f"{ready_count} of {PROBE_COUNT} probes got 200 over {DETECTION_SECONDS} s after the fault, "
        f"and {committed_count} of {len(payments)} payments committed"
    )
    print(message)
    return [message] if ready_count > 0 and committed_count == 0 else []


if __name__ == "__main__":
    run_case(find_faults)
