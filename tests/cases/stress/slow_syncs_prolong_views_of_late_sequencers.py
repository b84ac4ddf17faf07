"""No payment may take 5 s while three sequencers hang and the verifiers' syncs take 220 ms.

strace suspends their executor threads, so they send heartbeats and no block. With --control the syncs take 50 ms.
"""

import subprocess
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case
from stress_support import list_late_payments, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root", "strace"]


def suspend_executor(cluster, name):
    threads = Path(f"/proc/{cluster.processes[name].pid}/task").iterdir()
    thread_id = next(path.name for path in threads if (path / "comm").read_text().startswith("execut"))
    command = ["strace", "-qq", "-o", "/dev/null", "--inject=futex:delay_exit=60s", "-p", thread_id]
    cluster.processes[f"strace-{name}"] = subprocess.Popen(command)


def find_faults():
    with start_cluster("--accounts=1000", stakes=[30, 25, 25, 20], node_settings='tuning.term = "2s"\n') as cluster:
        cluster.delay_syncs(50 if IS_CONTROL else 220)
        time.sleep(3)
        with send_payments(cluster, 0.2) as payments:
            time.sleep(3)
            for name in cluster.sequencers[1:]:
                suspend_executor(cluster, name)
            time.sleep(25)
    late_payments = list_late_payments(payments)
    print("latencies:", *(f"{payment.latency:.1f}" for payment in payments[::4]))
    message = (
        f"{len(late_payments)} of {len(payments)} payments took over 5 s, "
        f"and the slowest took {max(payment.latency for payment in payments):.2f} s"
    )
    print(message)
    return [message] if late_payments else []


if __name__ == "__main__":
    run_case(find_faults)
