"""A payment must commit within 5 s, also if its id is ahead of the cluster's time and within the id window.

sequencer-0 is paused in two of its terms, and so is skipped. It then loses its links to the other sequencers, and is
the only one that the gateway reaches. It stays connected to every verifier. Blocks come every 200 ms. The backend's
clock is 3.9 s ahead, which the default window permits. With --control, its clock is right.
"""

import signal
import time

from case_support import IS_CONTROL, run_case, wait_until
from stress_support import create_transfers, list_late_payments, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
OFFSET_SECONDS = 3.9


def pause_until_skipped(cluster, sequencer):
    def get_status():
        return cluster.send_request("verifier-0", "/v1/status")[1]

    def is_skipped():
        return f"{sequencer} is skipped" in get_status().get("problem", "")

    for _ in range(5):
        wait_until(lambda: is_skipped() or get_status()["sequencer"] == sequencer, 20, f"{sequencer} leads")
        if is_skipped():
            return
        time.sleep(0.3)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            cluster.send_signal(sequencer, number)
            time.sleep(1)
    raise RuntimeError(f"{sequencer} is not skipped after 5 pauses")


def find_faults():
    def create_early_request():
        return create_transfers(1, offset_seconds=0 if IS_CONTROL else OFFSET_SECONDS)

    with start_cluster("--block-interval=200ms", node_settings='tuning.term = "2s"\n') as cluster:
        origin, *others = cluster.sequencers
        pause_until_skipped(cluster, origin)
        with send_payments(cluster, 0.02, create_request=create_early_request) as payments:
            cluster.drop_packets("gateway", others)
            cluster.drop_packets(origin, others)
            time.sleep(20)
    late_payments = list_late_payments(payments)
    message = (
        f"{len(late_payments)} of {len(payments)} payments took over 5 s, "
        f"{sum(payment.status != 'committed' for payment in payments)} did not commit, "
        f"and the slowest took {max(payment.latency for payment in payments):.2f} s"
    )
    print(message)
    return [message] if late_payments else []


if __name__ == "__main__":
    run_case(find_faults)
