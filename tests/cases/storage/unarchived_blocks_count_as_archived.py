"""One wipe while every node is `ready` and `history_safe` must lose no block.

Verifiers and sequencers have a retention of 5 s. The observer has one of 1 h and an archive, which is still empty,
so its data directory holds the only copy. With `--control` the observer has no `archive_directory`.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

OBSERVER_SETTINGS = 'retention = "1h"\n[tuning]\nmax_replay_entries = 10000\n'
# Longer than the validity of a statement of holdings.
STATEMENT_DELAY_SECONDS = 7


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, pruning_nodes = cluster.root / "archive", cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        archive_setting = "" if IS_CONTROL else f'archive_directory = "{archive}"\n'
        cluster.write_settings("observer-0", archive_setting + OBSERVER_SETTINGS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        time.sleep(STATEMENT_DELAY_SECONDS)
        if cluster.get_transfer_status(payment["id"]) != "committed":
            raise RuntimeError("the observer does not hold the transfer before the wipe")
        if not poll_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), 5):
            print("no wipe, because:", cluster.get_status("observer-0").get("problem"))
            return []
        print("every node is ready and history_safe; archived files:", len(list(archive.glob("segments/*.segment"))))
        cluster.wipe_node("observer-0")
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 15):
            return []
        print("ready and history_safe:", {name: cluster.is_ready_and_safe(name) for name in cluster.nodes})
        block_path = f"/v1/blocks/{payment['height']}"
        print(block_path, {name: cluster.send_request(name, block_path)[0] for name in cluster.nodes})
        return [f"after one wipe a committed transfer is {cluster.get_transfer_status(payment['id'])}"]


if __name__ == "__main__":
    run_case(find_faults)
