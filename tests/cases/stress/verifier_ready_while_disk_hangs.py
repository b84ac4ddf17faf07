"""A verifier whose disk completes no sync sends no vote, so it must not report that it is ready and voting.

strace holds every fsync and fdatasync of verifier-0. After 40 s the script reads the probes, and then stops verifier-1
as a rolling restart would, which shows whether verifier-0 votes. With --control, strace delays nothing.
"""

import signal
import subprocess
import time

from case_support import IS_CONTROL, run_case
from stress_support import create_transfers, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root", "strace"]
HANG_SECONDS = 40


def find_faults():
    with start_cluster() as cluster:
        injection = [] if IS_CONTROL else ["--inject=fsync,fdatasync:delay_enter=120s"]
        tracer = cluster.processes["strace"] = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "--trace=fsync,fdatasync",
                *injection,
                "-p",
                str(cluster.processes["verifier-0"].pid),
            ]
        )
        time.sleep(HANG_SECONDS)
        if tracer.poll() is not None and cluster.processes["verifier-0"].poll() is None:
            raise RuntimeError("strace cannot attach to verifier-0")
        if not cluster.is_ready("verifier-0"):
            return []
        problems = cluster.send_request("verifier-0", "/v1/status")[1].get("problems")
        voting_stake = cluster.send_request("gateway", "/v1/nodes")[1]["voting_stake"]
        cluster.kill_process("verifier-1", signal.SIGTERM)
        payment = cluster.submit_transfers(create_transfers(1))
        cluster.kill_process("strace")
    message = (
        f"after {HANG_SECONDS} s verifier-0 is ready with problems={problems} and voting_stake={voting_stake}; "
        f"without verifier-1, a payment is {payment.status}"
    )
    print(message)
    return [message] if payment.status != "committed" else []


if __name__ == "__main__":
    run_case(find_faults)
