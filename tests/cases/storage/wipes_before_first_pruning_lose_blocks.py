"""Wiping observers in turn, each after the other is `ready` and `history_safe`, must lose no block.

Every node is honest. Verifiers and sequencers have a `retention` and have pruned nothing yet; two observers keep
the log and write the archive. Their backfill, newest first at `backfill_bytes_per_second`, ends after the first
pruning. `--control` wipes them after the first pruning.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case
from retention_settings import format_archives, format_retention
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS, create_cluster

# Both rates are a hundredth of their defaults, at which 90 days of peak load take several days to backfill.
OBSERVER_SETTINGS = 'archive_snapshot_interval = "10s"\n'
OBSERVER_SETTINGS += "[tuning]\nmax_replay_entries = 10000\nbackfill_bytes_per_second = 200000\n"
SERVING_RATE = "serve_bytes_per_second = 400000\n"


def find_faults():
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        archives, pruning_nodes = [cluster.root / "archive"], cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, format_retention("45s", archives) + FREQUENT_SNAPSHOTS + SERVING_RATE)
        for name in cluster.observers:
            cluster.write_settings(name, format_archives(archives, is_writer=True) + OBSERVER_SETTINGS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        cluster.run_command("bench", "--rate=20000", "--duration=30s", "--no-stages")
        time.sleep(8)
        if IS_CONTROL:
            cluster.wait_until_pruned(pruning_nodes, payment["height"])
        for name in cluster.observers:
            cluster.wipe_node(name)
            if not poll_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), 30):
                break
            print(f"after the wipe of {name}, every node is ready and history_safe")
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 25):
            return []
        print("problem:", cluster.get_status("observer-0").get("problem"))
        return [f"after the wipes a committed transfer is {cluster.get_transfer_status(payment['id'])}"]


if __name__ == "__main__":
    run_case(find_faults)
