"""A temporary read error on an archive must not make a wiped node abandon blocks within its retention.

verifier-0 writes an archive, which the observer reads. The observer has a retention of 1 h, and is wiped while its
reads of that archive fail with EIO for 15 s. With `--control` no read fails.
"""

import errno

from case_support import IS_CONTROL, poll_until, run_case
from retention_settings import format_retention
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["gcc"]


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive, pruning_nodes = cluster.root / "archive", cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.write_settings("verifier-0", f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS)
        cluster.write_settings(
            "observer-0", format_retention("1h", [archive]) + "[tuning]\nmax_replay_entries = 10000\n"
        )
        environment, trigger = cluster.prepare_disk_fault("read", str(archive), errno.EIO)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        if not poll_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), 60):
            raise RuntimeError("a node is not ready and history_safe before the wipe")
        if not IS_CONTROL:
            trigger.touch()
        cluster.wipe_node("observer-0", environment)
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) in ("unknown", "expired"), 15):
            return ["a committed transfer has another final status during the outage"]
        trigger.unlink(missing_ok=True)
        path = f"/v1/transfers/{payment['id']}"
        if poll_until(lambda: cluster.send_request("observer-0", path)[1].get("status") == "committed", 20):
            return []
        print("ready and history_safe:", {name: cluster.is_ready_and_safe(name) for name in cluster.nodes})
        print("log_missing_blocks:", cluster.get_status("observer-0").get("log_missing_blocks"))
        print(cluster.send_request("observer-0", f"/v1/blocks/{payment['height']}"))
        return ["20 s after the outage the observer does not find a committed transfer"]


if __name__ == "__main__":
    run_case(find_faults)
