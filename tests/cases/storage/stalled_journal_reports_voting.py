"""A verifier whose journal writes block sends no vote, so `/health/ready` must not stay 200.

An operator who trusts the probes then restarts another verifier. `--control` makes the writes fail with EIO.
Needs gcc.
"""

import errno
import signal

from case_support import IS_CONTROL, create_hex_id, poll_until, run_case
from storage_support import create_cluster

REQUIREMENTS = ["gcc"]
NODE = "verifier-0"
OBSERVATION_SECONDS = 60


def find_faults():
    with create_cluster() as cluster:
        environment, trigger = cluster.prepare_disk_fault("write", "/data/", errno.EIO if IS_CONTROL else 0)
        cluster.start_process(NODE, environment)
        cluster.start_all()
        cluster.commit_transfer()
        trigger.touch()
        if poll_until(lambda: not cluster.is_ready(NODE), OBSERVATION_SECONDS):
            return []
        status = cluster.get_status(NODE)
        print({key: status.get(key) for key in ("ready", "voting", "problems")})
        print("gateway:", cluster.send_request("gateway", "/v1/nodes")[1])
        cluster.stop_process("verifier-1", signal.SIGTERM)
        transfer = {"id": create_hex_id(), "debit": "1", "credit": "2", "amount": "1"}
        print("without verifier-1:", cluster.send_request("gateway", "/v1/transfers", {"transfers": [transfer]}))
    return [f"{NODE} has synced no vote for {OBSERVATION_SECONDS} s, and /health/ready is 200"]


if __name__ == "__main__":
    run_case(find_faults)
