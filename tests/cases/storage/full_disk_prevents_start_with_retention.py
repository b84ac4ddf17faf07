"""A node whose log has filled its disk must start with `retention` set, which is the documented remedy.

`--control` also enlarges the disk by 20 MiB.
Needs the permission to mount a tmpfs in a new mount namespace.
"""

import ctypes
import shutil
import subprocess

from case_support import IS_CONTROL, poll_until, run_case
from storage_support import FREQUENT_SNAPSHOTS, PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["root"]
NODE = "verifier-0"
CLONE_NEWNS = 0x20000
START_COUNT = 10


def find_faults():
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        directory = cluster.get_data_directory(NODE)
        first_disk = directory.rename(cluster.root / "first-disk")
        directory.mkdir()
        # Unsealed journal files can take 70 MiB, and a start needs 16 MiB of segments that can be pruned.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=122m", "tmpfs", directory], check=True)
        try:
            shutil.copytree(first_disk, directory, dirs_exist_ok=True)
            cluster.write_settings(NODE, FREQUENT_SNAPSHOTS)
            cluster.start_all()
            for _ in range(60):
                if cluster.processes[NODE].poll() is None:
                    cluster.run_command("bench", "--rate=20000", "--duration=5s", "--envelope-size=4", "--no-stages")
            if cluster.processes[NODE].poll() is None:
                raise RuntimeError("the disk did not fill")
            segment_mib = sum(path.stat().st_size for path in cluster.list_segments(NODE)) >> 20
            if IS_CONTROL:
                subprocess.run(["mount", "-o", "remount,size=142m", directory], check=True)
            cluster.write_settings(NODE, PRUNING_SETTINGS)
            for _ in range(START_COUNT):
                process = cluster.start_process(NODE)
                poll_until(lambda: process.poll() is not None or cluster.is_ready(NODE), 30)
                if cluster.is_ready(NODE):
                    return []
                cluster.stop_process(NODE)
            print(cluster.read_log(NODE).splitlines()[-1])
        finally:
            subprocess.run(["umount", "--lazy", directory])
    return [f"{START_COUNT} starts with retention failed, although it would free most of {segment_mib} MiB of segments"]


if __name__ == "__main__":
    run_case(find_faults)
