"""One wipe while every node is `ready` and `history_safe` must lose no block that awaits archiving.

Every node has the same retention, and the observer has an archive whose disk is full. The verifiers prune, so the
observer's data directory holds the only copy. With `--no-fault` the disk works, and the observer only has the default
snapshot interval, which delays its archiving. With `--control` it archives in time.
"""

import errno
import shutil
import sys
import time

from case_support import IS_CONTROL, poll_until, run_case
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

HAS_NO_FAULT = "--no-fault" in sys.argv
# Longer than the validity of a statement of holdings.
STATEMENT_DELAY_SECONDS = 7


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, pruning_nodes = cluster.root / "archive", cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        settings = 'retention = "5s"\n[tuning]\n' if HAS_NO_FAULT else PRUNING_SETTINGS
        cluster.write_settings("observer-0", f'archive_directory = "{archive}"\n{settings}max_replay_entries = 10000\n')
        environment, trigger = cluster.prepare_disk_fault("write", str(archive), errno.ENOSPC)
        if not IS_CONTROL and not HAS_NO_FAULT:
            trigger.touch()
        cluster.start_process("observer-0", environment)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        time.sleep(STATEMENT_DELAY_SECONDS)
        if not poll_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), 5):
            print("no wipe, because:", cluster.get_status("observer-0").get("problem"))
            return []
        print("every node is ready and history_safe; archived files:", len(list(archive.glob("segments/*.segment"))))
        cluster.stop_process("observer-0")
        trigger.unlink(missing_ok=True)
        shutil.rmtree(cluster.get_data_directory("observer-0"))
        cluster.start_process("observer-0")

        def list_holders():
            path = f"/v1/blocks/{payment['height']}"
            holders = [name for name in cluster.nodes if cluster.send_request(name, path)[0] == 200]
            ranges = [file.name.split("-")[:2] for file in archive.glob("segments/*.segment")]
            return holders + ["archive" for first, last in ranges if int(first) <= payment["height"] <= int(last)]

        if poll_until(list_holders, 15):
            return []
        print("ready and history_safe:", {name: cluster.is_ready_and_safe(name) for name in cluster.nodes})
        print("problem:", cluster.get_status("observer-0").get("problem"))
        return [f"after one wipe no log and no archive holds block {payment['height']} of a committed transfer"]


if __name__ == "__main__":
    run_case(find_faults)
