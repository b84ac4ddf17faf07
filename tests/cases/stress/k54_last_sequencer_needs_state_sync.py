"""Writes must stall for at most 5 s when three sequencers crash, also if the fourth has just returned from a pause.

The ledger has 30 million accounts. sequencer-0 is paused until it is beyond max_replay_entries, which is lowered to
shorten the run. It then resumes, and the other three are killed. With --control, it first becomes ready.
"""

import signal
import time

from case_support import IS_CONTROL, run_case
from stress_support import list_late_payments, send_payments, start_cluster

IS_EXPECTED_TO_FAIL = True
NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]


def find_faults():
    with start_cluster(
        "--accounts=30000000", verifier_count=1, node_settings="tuning.max_replay_entries = 100000\n"
    ) as cluster:
        cluster.send_signal("sequencer-0", signal.SIGSTOP)
        cluster.start_bench("--rate=25000", "--duration=25s")
        cluster.wait_for_bench()
        cluster.send_signal("sequencer-0", signal.SIGCONT)
        time.sleep(1)
        if IS_CONTROL:
            time.sleep(3)
            cluster.wait_until_ready()
        for name in cluster.sequencers[1:]:
            cluster.send_signal(name, signal.SIGKILL)
        with send_payments(cluster) as payments:
            time.sleep(10)
    message = (
        f"{len(list_late_payments(payments))} of {len(payments)} payments took over 5 s, "
        f"and the slowest took {max(payment.latency for payment in payments):.1f} s"
    )
    print(message)
    return [message] if list_late_payments(payments) else []


if __name__ == "__main__":
    run_case(find_faults)
