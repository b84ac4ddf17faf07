"""`recover --accept-risk` must resume the log from the intact disks of the sequencers and the observer.

Trigger: every node is killed as soon as one of those has stored an epoch proof, and every verifier loses its disk.
`--control` kills them 2 s later.
"""

import os
import signal
import time

from case_support import IS_CONTROL, run_case
from operator_support import Load, start_cluster

ATTEMPT_COUNT = 2 if IS_CONTROL else 6


def run_attempt():
    with start_cluster() as cluster:
        verifiers = cluster.list_nodes("verifier")
        survivors = [name for name in cluster.list_nodes() if name not in verifiers]
        pids = [node["pid"] for node in reversed(cluster.read_topology()["nodes"])]
        paths = [cluster.path / "data" / name / "epochs/0000000000.proof" for name in survivors]
        with Load(cluster):
            cluster.change_epoch("--limit=max_holds=9000000", submit_options=["--no-wait"])
            deadline = time.monotonic() + 30
            while not any(path.exists() for path in paths):
                assert time.monotonic() < deadline, "the gateway does not activate the epoch"
            time.sleep(2 if IS_CONTROL else 0)
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            cluster.send_signal(["gateway"])
        cluster.wipe_nodes(verifiers)
        cluster.start_nodes(survivors)
        for name in verifiers:
            result = cluster.run_command(
                "recover", name, "--accept-risk", "--without", ",".join(verifiers), check=False
            )
            if result.returncode != 0:
                return [result.stderr.strip().splitlines()[-1]]
        cluster.start_nodes([*verifiers, "gateway"])
        return [] if cluster.can_commit(30) else ["no payment commits within 30 s after recover"]


def find_faults():
    for attempt in range(1, ATTEMPT_COUNT + 1):
        if faults := run_attempt():
            print(f"attempt {attempt} of {ATTEMPT_COUNT}")
            return faults
    return []


if __name__ == "__main__":
    run_case(find_faults)
