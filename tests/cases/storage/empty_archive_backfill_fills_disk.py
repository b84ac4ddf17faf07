"""A replaced verifier with `retention` and a new archive must return on a disk that is sized for its retention.

An observer holds a log that is larger than that disk's space for segments. `--control` omits `archive_directory`.
Needs the permission to mount a tmpfs in a new mount namespace.
"""

import ctypes
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from case_support import IS_CONTROL, run_case
from retention_settings import list_block_objects
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["root"]
NODE = "verifier-0"
CLONE_NEWNS = 0x20000
LOG_MIB, MAX_SEGMENT_MIB = 80, 42
# Without an archive too, the journal takes three to five files of 16 MiB, depending on when its blocks are sealed.
DISK_MIB = MAX_SEGMENT_MIB + 6 * 16


def measure_peak_mib(directory, task):
    """Returns the largest size of the files in `directory`, temporary ones included, until `task` is done."""
    peak_bytes = 0
    while not task.done():
        with suppress(FileNotFoundError):
            peak_bytes = max(peak_bytes, sum(path.stat().st_size for path in directory.iterdir()))
        time.sleep(0.02)
    task.result()
    return peak_bytes / 2**20


def find_faults():
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:

        def count_segment_mib(name):
            return sum(path.stat().st_size for path in cluster.list_segments(name)) >> 20

        def start_under_load():
            cluster.start_all()
            cluster.run_command("bench", "--rate=25000", "--duration=60s", "--no-stages")

        for name in cluster.verifiers + cluster.sequencers:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        while count_segment_mib("observer-0") < LOG_MIB:
            cluster.run_command("bench", "--rate=80000", "--duration=5s", "--no-stages")
        time.sleep(10)
        cluster.stop_process(NODE)
        archive_setting = "" if IS_CONTROL else f'archive_directory = "{cluster.root / "archive"}"\n'
        tuning = "max_replay_entries = 10000\nbackfill_bytes_per_second = 8000000\n"
        cluster.write_settings(NODE, archive_setting + PRUNING_SETTINGS + tuning)
        directory = cluster.get_data_directory(NODE)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", directory], check=True)
        try:
            with ThreadPoolExecutor() as pool:
                peak_mib = measure_peak_mib(directory / "segments", pool.submit(start_under_load))
            error_lines = [line for line in cluster.read_log(NODE).splitlines() if "No space left" in line]
            exit_status, segment_mib = cluster.processes[NODE].poll(), count_segment_mib(NODE)
            archived_count = len(list_block_objects(cluster.root / "archive"))
            print(
                f"segment_mib={segment_mib} peak_mib={peak_mib:.0f} archived_count={archived_count}",
                *error_lines[:1],
                *error_lines[-1:],
                sep="\n",
            )
            if peak_mib > MAX_SEGMENT_MIB:
                return [f"the segments took {peak_mib:.0f} MiB, expected at most {MAX_SEGMENT_MIB}"]
            assert peak_mib > 0 and (IS_CONTROL or archived_count > 0), "the node stored or archived nothing"
            return (
                []
                if exit_status is None and not error_lines
                else [f"expired blocks filled the disk, and {NODE} exited with {exit_status}"]
            )
        finally:
            subprocess.run(["umount", "--lazy", directory])


if __name__ == "__main__":
    run_case(find_faults)
