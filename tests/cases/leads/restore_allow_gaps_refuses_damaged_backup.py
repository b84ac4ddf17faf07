"""`restore --allow-gaps` must copy the intact blocks of the last backup.

One bit of an old segment is flipped. `--control` deletes that segment instead.
"""

import shutil

from case_support import IS_CONTROL, run_case, wait_until
from leads_support import create_cluster
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS, flip_bit

NODE = "verifier-0"


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        cluster.write_settings(NODE, FREQUENT_SNAPSHOTS)
        cluster.start_all()
        wait_until(
            lambda: cluster.commit_transfer() and len(cluster.list_segments(NODE)) >= 2, 90, "the second segment"
        )
        cluster.run_command("backup", NODE, "--output=backup")
        cluster.stop_all()
        path = min(cluster.root.glob("backup/logs/*/tails/*"))
        path.unlink() if IS_CONTROL else flip_bit(path, path.stat().st_size // 2)
        shutil.rmtree(cluster.get_data_directory(NODE))
        result = cluster.run_command("restore", NODE, "--input=backup", "--allow-gaps", check=False)
        return [f"nothing was restored: {result.stderr.splitlines()[-1][:90]}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
