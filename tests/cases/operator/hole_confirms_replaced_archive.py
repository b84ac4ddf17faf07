"""An archive of a replaced log must not be served as this log's, however long its node was away.

The cluster is restored without observer-0, whose archive is ahead of the backup. That node returns with an empty disk
and its archive after the others have pruned the archive's last height. observer-1, without retention, then backfills.
With `--control` observer-0 returns with an empty archive.
"""

import shutil
import signal

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from retention_settings import find_archived_height
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster


def find_faults():
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, pruning_nodes = cluster.root / "archive", cluster.verifiers + cluster.sequencers

        def commit_until(condition):
            wait_until(lambda: cluster.commit_transfer(3, 4) and condition(), 90, "pruning or archiving")

        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.write_settings("observer-0", f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS)
        cluster.start_all()
        cluster.run_command("backup", "verifier-0", "--output=backup")
        replaced = cluster.commit_transfer(debit=7, credit=8, amount="777")
        commit_until(lambda: find_archived_height(archive) >= replaced["height"])
        cluster.stop_all(signal.SIGKILL)
        replaced_height = find_archived_height(archive)

        for name in cluster.observers:
            shutil.rmtree(cluster.get_data_directory(name))
        if IS_CONTROL:
            shutil.rmtree(archive)
        cluster.restore_nodes(pruning_nodes, "backup")
        for name in [*pruning_nodes, "gateway"]:
            cluster.start_process(name)
        cluster.wait_until_ready(list(cluster.processes))
        commit_until(lambda: min(map(cluster.get_first_sealed_height, pruning_nodes)) > replaced_height + 1)
        # A node serves pruned blocks while they are in its cache.
        for name in pruning_nodes:
            cluster.stop_process(name, signal.SIGTERM)
            cluster.start_process(name)
            cluster.wait_until_ready([name])
        cluster.start_process("observer-0")
        head_height = cluster.commit_transfer()["height"]
        commit_until(lambda: find_archived_height(archive) > head_height)
        cluster.start_process("observer-1")
        is_committed = poll_until(lambda: cluster.get_transfer_status(replaced["id"]) == "committed", 20)
        print("problems:", {name: cluster.get_status(name).get("problem") for name in cluster.observers})
        if not is_committed:
            return []
        balance = cluster.send_request("gateway", "/v1/accounts/8")[1]["balance"]
        print("retry:", cluster.send_request("gateway", "/v1/transfers", {"transfers": [replaced["request"]]}))
        return [f"the gateway answers committed for a replaced payment of 777, whose payee has the balance {balance}"]


if __name__ == "__main__":
    run_case(find_faults)
