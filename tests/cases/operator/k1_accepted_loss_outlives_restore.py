"""Wiping one node at a time, each after `ready` and `history_safe`, must lose no block.

Trigger: `accept-loss` names heights that a later restore fills with new blocks.
`--control` deletes `accepted-losses.toml` at the restore.
"""

import time

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster


def find_faults():
    with start_cluster("--id-window-after=2s", "--id-window-before=1s", sequencers=1, observers=0) as cluster:
        # The low rate stands for a log whose backfill takes hours.
        cluster.write_settings(
            cluster.list_nodes(), "[tuning]\nmax_replay_entries = 5000\nbackfill_bytes_per_second = 1000\n"
        )
        cluster.run_command("backup", "verifier-0", "--output=backup")
        with Load(cluster, batch_size=1, delay=0):
            wait_until(lambda: cluster.get_status("gateway").get("height", 0) > 1500, 180, "too few blocks")
        lost_height = cluster.submit_transfer()["height"]
        cluster.run_command("accept-loss", f"--heights=1-{lost_height}", "--force")
        if IS_CONTROL:
            for path in cluster.path.glob("nodes/*/accepted-losses.toml"):
                path.unlink()
        cluster.restore_cluster("backup")
        payment = wait_until(
            lambda: (result := cluster.submit_transfer(700))["status"] == "committed" and result, 30, "no payment"
        )
        with Load(cluster, batch_size=200, delay=0):
            wait_until(lambda: cluster.get_status("gateway").get("height", 0) > 900, 180, "too few blocks")
        time.sleep(4)
        for name in cluster.list_nodes():
            cluster.stop_nodes([name])
            cluster.wipe_nodes([name])
            cluster.start_nodes([name])
            wait_until(
                lambda: (status := cluster.get_status(name)).get("ready") and status["history_safe"],
                40,
                f"{name} is not safe",
            )
        time.sleep(5)
        statuses = {
            name: cluster.send_request(name, f"/v1/transfers/{payment['id']}")[1].get("status") for name in cluster.urls
        }
        print(f"accepted 1-{lost_height}; new payment at height {payment['height']}: {statuses}")
        return (
            []
            if "committed" in statuses.values()
            else ["no node holds a payment that was acknowledged after accept-loss"]
        )


if __name__ == "__main__":
    run_case(find_faults)
