"""A verifier whose newest journal file is missing must report a damaged disk, and so become an amnesiac.

The file is deleted after the journal has moved to it, and before the next segment is sealed.
`--control` deletes it after that sealing.
"""

import re
import struct
import subprocess
import time

from case_support import BINARY, IS_CONTROL, run_case, wait_until
from storage_support import create_cluster

NODE = "verifier-0"


def find_newest_journal_file(directory):
    def read_sequence(path):
        with open(path, "rb") as file:
            return struct.unpack("<4xI", file.read(8).ljust(8, b"\0"))[0]

    return max((read_sequence(path), path) for path in (directory / "journal").iterdir())


def read_synced_sequence(cluster):
    """Returns the newest journal file with a synced batch. A later one holds no vote that the node has sent."""
    return struct.unpack_from("<32xI", (cluster.directory / "nodes" / NODE / "journal.watermark").read_bytes())[0]


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        directory = cluster.get_data_directory(NODE)
        command = [BINARY, "bench", "--dir", cluster.directory, "--rate=3000", "--duration=500s", "--no-stages"]
        cluster.processes["bench"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while True:
            sequence = find_newest_journal_file(directory)[0]
            wait_until(lambda: find_newest_journal_file(directory)[0] > sequence, 240, "a new journal file")
            # Release 0.2.0 has no watermark.
            if (cluster.directory / "nodes" / NODE / "journal.watermark").exists():
                wait_until(lambda: read_synced_sequence(cluster) > sequence, 60, "the first sync of that file")
            time.sleep(0.2)
            manifest = (directory / "manifest").read_bytes()
            segments = cluster.list_segments(NODE)
            if IS_CONTROL:
                wait_until(lambda: (directory / "manifest").read_bytes() != manifest, 30, "the next sealing")
                break
            time.sleep(1)
            is_sealing_old = segments and time.time() - segments[-1].stat().st_mtime > 2
            if is_sealing_old and cluster.list_segments(NODE) == segments:
                break
        served_height = cluster.get_status(NODE)["height"]
        cluster.stop_process(NODE)
        find_newest_journal_file(directory)[1].unlink()
        # A certificate with the lost votes, which peers queue for the node, would otherwise expose the disk.
        time.sleep(5)
        for name in list(cluster.processes):
            cluster.stop_process(name)
        log_length = len(cluster.read_log(NODE))
        cluster.start_all()
        log = cluster.read_log(NODE)[log_length:]
    condition, final_height = re.search(r"disk=(\w+) final_height=(\d+)", log).groups()
    print(f"disk={condition} final_height={final_height} served_height={served_height}")
    print("amnesia reported:", '"kind":"amnesia"' in log)
    if condition == "Intact":
        return [f"the votes for {served_height - int(final_height)} blocks are gone, and the disk counts as Intact"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
