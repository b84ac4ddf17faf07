"""Wiping verifiers in turn, each after all nodes are `ready` and `history_safe`, must lose no retained block.

Every node is honest. Two of seven verifiers keep seven years for late retries, and the other nodes prune early.
Those two write the archive. With `--control` there is none, they have no `retention`, and the others discard.
"""

from case_support import IS_CONTROL, poll_until, run_case
from retention_settings import format_retention
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS, create_cluster

WRITERS = ["verifier-0", "verifier-1"]
# A hundredth of the default rate, at which seven years take months to backfill.
WRITER_TUNING = "[tuning]\nmax_replay_entries = 10000\nbackfill_bytes_per_second = 200000\n"


def find_faults():
    with create_cluster(verifier_count=7, options=SHORT_WINDOW_OPTIONS) as cluster:
        pruning_nodes = [name for name in cluster.nodes if name not in WRITERS]
        archives = [] if IS_CONTROL else [cluster.root / "archive"]
        for name in pruning_nodes:
            cluster.write_settings(name, format_retention("5s", archives) + FREQUENT_SNAPSHOTS)
        settings = format_retention("7years", archives, is_writer=True) + 'archive_snapshot_interval = "5s"\n'
        for name in WRITERS:
            cluster.write_settings(name, ("" if IS_CONTROL else settings) + WRITER_TUNING)
        cluster.start_all()
        payment = cluster.commit_transfer()
        cluster.run_command("bench", "--rate=10000", "--duration=25s", "--no-stages")
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        if not poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 10):
            raise RuntimeError("no node holds the transfer before the wipes")
        for name in WRITERS:
            cluster.wipe_node(name)
            if not poll_until(
                lambda: cluster.is_ready(name) and all(map(cluster.is_ready_and_safe, cluster.nodes)), 30
            ):
                break
            print(f"after the wipe of {name}, every node is ready and history_safe")
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 20):
            return []
        print("problems:", [cluster.get_status(name).get("problems") for name in WRITERS])
        return [f"after the wipes a committed transfer is {cluster.get_transfer_status(payment['id'])}"]


if __name__ == "__main__":
    run_case(find_faults)
