"""After reads of the snapshots' runs of keys fail for four seconds on every node, the cluster must return by itself.

No byte changes, and every log is intact. `--control` spares one sequencer. Needs gcc.
"""

import errno
import time

from case_support import IS_CONTROL, create_hex_id, poll_until, run_case, wait_until
from storage_support import FREQUENT_SNAPSHOTS, create_cluster

REQUIREMENTS = ["gcc"]
# Two full runs of 32,768 keys are in the snapshots.
KEY_COUNT = 70_000
BATCH_SIZE = 2000
TIMEOUT_SECONDS = 60
READ_ERROR = "cannot read a run of keys"


def submit_keys(cluster, indexes):
    """Returns the log position of each key's first outcome."""
    transfers = [
        {"id": create_hex_id(), "debit": "1", "credit": "2", "amount": "1", "idempotency_key": f"order-{index}"}
        for index in indexes
    ]
    status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": transfers})
    if status_code != 200:
        raise RuntimeError(f"the submission got {status_code}: {body}")
    return [result.get("position") for result in body["results"]]


def wait_for_stored_runs(cluster):
    """A node reads its runs from the first snapshot above the current height before it begins the second."""
    height = max(cluster.get_status(name)["height"] for name in cluster.nodes)

    def count_later_snapshots(name):
        paths = (cluster.get_data_directory(name) / "snapshots").glob("*.snapshot")
        return sum(int(path.stem) >= height for path in paths)

    wait_until(lambda: all(count_later_snapshots(name) >= 2 for name in cluster.nodes), TIMEOUT_SECONDS, "snapshots")


def find_faults():
    with create_cluster() as cluster:
        environment, trigger = cluster.prepare_disk_fault("read", ".chunks", errno.EIO)
        for name in cluster.nodes:
            cluster.write_settings(name, FREQUENT_SNAPSHOTS)
        faulty_names = cluster.nodes[:-1] if IS_CONTROL else cluster.nodes
        for name in faulty_names:
            cluster.start_process(name, environment)
        cluster.start_all()
        positions = []
        for first_index in range(0, KEY_COUNT, BATCH_SIZE):
            positions += submit_keys(cluster, range(first_index, first_index + BATCH_SIZE))
        wait_for_stored_runs(cluster)
        trigger.touch()
        for name in faulty_names:
            wait_until(
                lambda name=name: READ_ERROR in cluster.read_log(name), TIMEOUT_SECONDS, f"a failed read on {name}"
            )
        time.sleep(4)
        trigger.unlink()
        time.sleep(1)
        if poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), TIMEOUT_SECONDS):
            for index in range(0, KEY_COUNT, KEY_COUNT // 10):
                [position] = wait_until(
                    lambda index=index: [it for it in submit_keys(cluster, [index]) if it is not None],
                    TIMEOUT_SECONDS,
                    f"an answer for key {index}",
                )
                if position != positions[index]:
                    return [f"key {index} has the position {position}, expected {positions[index]}"]
            return []
        print({cluster.get_status(name).get("problem") for name in cluster.nodes})
        cluster.stop_process("verifier-0")
        cluster.start_process("verifier-0")
        print("ready after one restart:", poll_until(lambda: all(map(cluster.is_ready, cluster.nodes)), 20))
    return [f"the cluster is down {TIMEOUT_SECONDS} s after the reads work again"]


if __name__ == "__main__":
    run_case(find_faults)
