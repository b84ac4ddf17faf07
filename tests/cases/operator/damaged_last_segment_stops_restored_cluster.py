"""`restore --allow-gaps` of the only backup must give a cluster that starts, also if its newest blocks are damaged.

The backup is pruned, and one bit of its last span of blocks, which lies above the snapshot, is flipped. With
`--control` it is intact.
"""

import shutil
import signal
import time

from case_support import IS_CONTROL, poll_until, run_case
from retention_settings import format_retention
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster, flip_bit

NODE = "verifier-0"


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        cluster.write_settings(NODE, PRUNING_SETTINGS)
        cluster.start_all()
        cluster.wait_until_pruned([NODE], cluster.commit_transfer()["height"])
        # No further snapshot follows.
        cluster.write_settings(NODE, format_retention("5s"))
        cluster.stop_process(NODE, signal.SIGTERM)
        cluster.start_all()
        payment = cluster.commit_transfer()
        # A span of blocks ends with the first certificate after a second.
        time.sleep(3)
        cluster.commit_transfer()
        cluster.run_command("backup", NODE, "--output=backup")
        cluster.stop_all(signal.SIGKILL)
        [path] = cluster.root.glob("backup/logs/*/tails/*")
        if not IS_CONTROL:
            flip_bit(path, path.stat().st_size - 300)
        for name in cluster.nodes:
            shutil.rmtree(cluster.get_data_directory(name))
            summary = cluster.run_json_command("restore", name, "--input=backup", "--allow-gaps")
        print(summary)
        assert IS_CONTROL or summary["height"] < summary["source_height"]
        for name in cluster.verifiers:
            cluster.run_command("recover", name, "--accept-risk")
        for name in [*cluster.nodes, "gateway"]:
            cluster.start_process(name)
        # The pruned blocks had no other copy.
        cluster.run_command("accept-loss", "--force", f"--heights=1-{summary['first_height'] - 1}")
        if not poll_until(lambda: cluster.is_ready("gateway"), 60):
            return [f"the restored cluster does not start: {cluster.get_status(NODE).get('problem')}"]
        status = cluster.get_transfer_status(payment["id"])
        return [] if status == "committed" else [f"a payment below the damage is {status}"]


if __name__ == "__main__":
    run_case(find_faults)
