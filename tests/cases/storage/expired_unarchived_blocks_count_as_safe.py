"""Wipes while every node is `ready` and `history_safe` must lose no expired block that awaits archiving.

Every node has the same retention and archive. The observer writes it, but its disk is full. The verifiers and the
observer are then wiped in turn. With `--control` the disk works.
"""

import errno

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from retention_settings import list_block_objects
from storage_support import SHORT_WINDOW_OPTIONS, create_cluster, format_archiving_settings

REQUIREMENTS = ["gcc"]
WRITER = "observer-0"


def find_faults():
    with create_cluster(sequencer_count=1, observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive = cluster.root / "archive"
        for name in cluster.nodes:
            settings = format_archiving_settings(archive, is_writer=name == WRITER)
            cluster.write_settings(name, settings + "max_replay_entries = 10000\n")
        environment, trigger = cluster.prepare_disk_fault("write", str(archive / "logs"), errno.ENOSPC)
        if not IS_CONTROL:
            trigger.touch()
        cluster.start_process(WRITER, environment)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        # The oldest segment has expired, and has left the id window, once two more are sealed.
        wait_until(lambda: IS_CONTROL or len(cluster.list_segments(WRITER)) > 2, 120, "the first segment's expiry")
        for name in [*cluster.verifiers, WRITER]:
            wait_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), 60, f"history_safe before {name}")
            cluster.wipe_node(name, environment)
        assert IS_CONTROL or not list_block_objects(archive), "the archive's disk was not full"
        trigger.unlink(missing_ok=True)
        if not poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 30):
            return [f"after the wipes a committed transfer is {cluster.get_transfer_status(payment['id'])}"]
        if not poll_until(lambda: list_block_objects(archive, payment["height"]), 60):
            return [f"block {payment['height']} is not archived: {cluster.get_status(WRITER).get('problem')}"]
        return []


if __name__ == "__main__":
    run_case(find_faults)
