"""Payments must commit within 5 s after a verifier that the quorum needs is reachable again.

verifier-3 replays missed blocks over a link of 100 Mbit/s while verifier-2 is down. During the replay it receives no
packet for 4 s, or with --control for 1 s, which closes no connection. The scenario repeats up to ROUND_COUNT times,
because announced replies of a third of the stake must be in transit at that moment.
With IS_PAUSED=1 it gets SIGSTOP for 6 s instead.
"""

import os
import signal
import time
from pathlib import Path

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from stress_support import run_command, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
ROUND_COUNT = 3
IS_PAUSED = bool(os.environ.get("IS_PAUSED"))
OUTAGE_SECONDS = 1 if IS_CONTROL else 6 if IS_PAUSED else 4
LAGGING_NAME, STOPPED_NAME = "verifier-3", "verifier-2"


def count_received_bytes(name):
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[8]) for line in lines if line.strip().startswith(f"{name}:"))


def measure_recovery_seconds(cluster):
    cluster.kill_process(LAGGING_NAME)
    cluster.start_bench("--rate=25000", "--duration=10s")
    cluster.wait_for_bench()
    cluster.kill_process(STOPPED_NAME)
    first_byte_count = count_received_bytes(LAGGING_NAME)
    cluster.start_process(LAGGING_NAME)
    wait_until(lambda: count_received_bytes(LAGGING_NAME) - first_byte_count > 5_000_000, 20, "the replay has begun")
    if IS_PAUSED:
        cluster.send_signal(LAGGING_NAME, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        cluster.send_signal(LAGGING_NAME, signal.SIGCONT)
    else:
        cluster.set_input_rules(LAGGING_NAME, ["drop"])
        time.sleep(OUTAGE_SECONDS)
        cluster.set_input_rules(LAGGING_NAME, [])
    start_time = time.monotonic()
    with send_payments(cluster, 0.25) as payments:
        poll_until(lambda: any(payment.status == "committed" for payment in payments), 70)
        recovery_seconds = time.monotonic() - start_time
    cluster.start_process(STOPPED_NAME)
    cluster.wait_until_ready()
    return recovery_seconds


def find_faults():
    with start_cluster("--accounts=1000000", "--block-interval=200ms", stakes=[30, 25, 25, 20]) as cluster:
        run_command(*f"tc qdisc replace dev {LAGGING_NAME} root tbf rate 100mbit burst 125000 latency 50ms".split())
        for _ in range(ROUND_COUNT):
            recovery_seconds = measure_recovery_seconds(cluster)
            message = f"the first payment committed {recovery_seconds:.1f} s after the outage"
            print(message, flush=True)
            if recovery_seconds > 5:
                return [message]
    return []


if __name__ == "__main__":
    run_case(find_faults)
