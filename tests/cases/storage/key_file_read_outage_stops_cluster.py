"""After reads of the key file fail for four seconds on every node, the cluster must return by itself.

No byte changes, and every log is intact. `--control` spares one sequencer. Needs gcc.
"""

import errno
import time

from case_support import IS_CONTROL, create_hex_id, poll_until, run_case
from storage_support import create_cluster

REQUIREMENTS = ["gcc"]
# Two full runs of 32,768 keys are in the file.
KEY_COUNT = 70_000
BATCH_SIZE = 2000
TIMEOUT_SECONDS = 60


def find_faults():
    with create_cluster() as cluster:
        environment, trigger = cluster.prepare_disk_fault("read", "(deleted)", errno.EIO)
        for name in cluster.nodes[:-1] if IS_CONTROL else cluster.nodes:
            cluster.start_process(name, environment)
        cluster.start_all()
        for first_index in range(0, KEY_COUNT, BATCH_SIZE):
            transfers = [
                {"id": create_hex_id(), "debit": "1", "credit": "2", "amount": "1", "idempotency_key": f"order-{index}"}
                for index in range(first_index, first_index + BATCH_SIZE)
            ]
            status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": transfers})
            if status_code != 200:
                raise RuntimeError(f"the submission got {status_code}: {body}")
        trigger.touch()
        time.sleep(4)
        trigger.unlink()
        time.sleep(1)
        if poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), TIMEOUT_SECONDS):
            return []
        print({cluster.get_status(name).get("problem") for name in cluster.nodes})
        cluster.stop_process("verifier-0")
        cluster.start_process("verifier-0")
        print("ready after one restart:", poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20))
    return [f"the cluster is down {TIMEOUT_SECONDS} s after the reads work again"]


if __name__ == "__main__":
    run_case(find_faults)
