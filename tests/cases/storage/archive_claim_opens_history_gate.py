"""One verifier's unchecked claim of an archive must not let rolling wipes erase the last copies of a block.

Verifiers and sequencers prune, and two observers keep the log. One verifier (a quarter of the stake) has an
archive whose old files a cleanup job deletes. Each observer is wiped once the other reports `ready` and
`history_safe`. With `--control` that verifier has no archive at all.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case
from retention_settings import list_block_objects
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

# Longer than the validity of a statement of holdings.
STATEMENT_DELAY_SECONDS = 10


def find_faults():
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, pruning_nodes = cluster.root / "archive", cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        for name in cluster.observers:
            # With the default, a wiped node downloads a state once the log has 2 million entries.
            cluster.write_settings(name, "[tuning]\nmax_replay_entries = 10000\n")
        if not IS_CONTROL:
            cluster.write_settings("verifier-0", f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        for path in list_block_objects(archive):
            path.unlink()
        time.sleep(STATEMENT_DELAY_SECONDS)
        if cluster.get_transfer_status(payment["id"]) != "committed":
            raise RuntimeError("the observers do not hold the transfer before the wipes")

        cluster.wipe_node("observer-0")
        if poll_until(lambda: cluster.is_ready_and_safe("observer-0"), 30):
            cluster.wipe_node("observer-1")
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 25):
            return []
        print("ready and history_safe:", {name: cluster.is_ready_and_safe(name) for name in cluster.nodes})
        block_path = f"/v1/blocks/{payment['height']}"
        print(block_path, {name: cluster.send_request(name, block_path)[0] for name in cluster.nodes})
        return [f"after the wipes a committed transfer is {cluster.get_transfer_status(payment['id'])}"]


if __name__ == "__main__":
    run_case(find_faults)
