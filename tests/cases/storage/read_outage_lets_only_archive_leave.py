"""A read error on the only archive must not permit the removal of its node.

observer-0 archives the only copy of the oldest blocks. Its successor observer-1 first starts while reads of that
archive fail with EIO, and the operator then removes observer-0. With `--control` no read fails.
"""

import errno
import time

from case_support import IS_CONTROL, poll_until, run_case
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster


def find_faults():
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, pruning_nodes = cluster.root / "archive", cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.write_settings("observer-0", f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS)
        cluster.write_settings("observer-1", "[tuning]\nmax_replay_entries = 10000\n")
        environment, trigger = cluster.prepare_disk_fault("read", str(archive), errno.EIO)
        cluster.start_process("observer-0", environment)
        for name in [*pruning_nodes, "gateway"]:
            cluster.start_process(name)
        cluster.wait_until_ready(list(cluster.processes))
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned([*pruning_nodes, "observer-0"], payment["height"])
        if not IS_CONTROL:
            trigger.touch()
        cluster.start_process("observer-1")
        time.sleep(5)
        result = cluster.change_epoch("--remove=observer-0", timeout="15s", check=False)
        print("epoch submit:", result.returncode, result.stdout[-300:], result.stderr[-400:])
        if result.returncode != 0:
            return []
        cluster.stop_process("observer-0")
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 10):
            return []
        print("problem:", cluster.get_status("observer-1").get("problem"))
        return ["observer-0 was removed with the only copy of a committed transfer, without `accept-loss`"]


if __name__ == "__main__":
    run_case(find_faults)
