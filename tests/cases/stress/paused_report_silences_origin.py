"""After a quorum has returned, payments must commit within 5 s, also if the origin's last report was large.

The gateway reaches only sequencer-0, which has no links to the other sequencers. So it must report its envelopes to
the verifiers. Nine of 16 verifiers are paused for 2.5 s, during which a linked group of 8,000 transfers arrives.
New payments of one transfer begin when they have resumed. With --control, the group has 3 transfers.
"""

import os
import signal
import threading
import time

from case_support import IS_CONTROL, run_case, wait_until
from stress_support import create_transfers, list_late_payments, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
PAUSE_SECONDS = 2.5


def wait_for_leader(cluster, name):
    wait_until(lambda: cluster.send_request("verifier-0", "/v1/status")[1]["sequencer"] == name, 20, f"{name} leads")


def find_faults():
    with start_cluster("--accounts=1000", verifier_count=16, node_settings='tuning.term = "2s"\n') as cluster:
        paused_names = cluster.verifiers[:9]
        origin, *others = cluster.sequencers
        cluster.drop_packets("gateway", others)
        cluster.drop_packets(origin, others)
        time.sleep(5)
        group = create_transfers(3 if IS_CONTROL else 8000, is_linked=True)
        group = [transfer | {"reference": os.urandom(16).hex()} for transfer in group]
        wait_for_leader(cluster, origin)
        wait_for_leader(cluster, others[0])
        for name in paused_names:
            cluster.send_signal(name, signal.SIGSTOP)
        request = threading.Thread(target=cluster.submit_transfers, args=[group])
        request.start()
        time.sleep(PAUSE_SECONDS)
        for name in paused_names:
            cluster.send_signal(name, signal.SIGCONT)
        with send_payments(cluster) as payments:
            time.sleep(18)
        request.join()
    print("latencies:", *(f"{payment.latency:.1f}" for payment in payments[::8]))
    late_payments = list_late_payments(payments)
    message = (
        f"{len(late_payments)} of {len(payments)} payments took over 5 s, "
        f"and the slowest took {max(payment.latency for payment in payments):.2f} s"
    )
    print(message)
    return [message] if late_payments else []


if __name__ == "__main__":
    run_case(find_faults)
