"""After a normal stop and a compression of its output, the feed must not repeat entries.

The trigger is a clean reboot, or a move to another host, between SIGTERM and the restart. The restarted feed sees
another boot id, through a private mount namespace; no file is changed. `--control` keeps the boot id.
"""

import subprocess
import uuid
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, run_command, start_cluster, start_command

REQUIREMENTS = ["root"]
MOUNT_SCRIPT = 'mount --bind boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
NEW_BOOT_PREFIX = ["unshare", "--mount", "--propagation=private", "sh", "-c", MOUNT_SCRIPT, "sh"]


def run_scenario(rotation_command):
    with start_cluster():
        with (
            start_command("bench", "--rate=500", "--duration=20s", stdout=subprocess.DEVNULL),
            start_command("feed", "--output=feed.jsonl") as feed,
        ):
            wait_until(lambda: len(read_positions("feed.jsonl")) > 1200, 30, "the feed has 1,200 entries")
            feed.terminate()
            if feed.wait(30) != 0:
                raise RuntimeError(f"the feed exited with status {feed.returncode} after SIGTERM")
        rotated_positions = read_positions("feed.jsonl")
        subprocess.run([rotation_command, "feed.jsonl"], check=True)
        Path("boot_id").write_text(f"{uuid.uuid4()}\n")
        run_command("feed", "--output=feed.jsonl", "--once", prefix=[] if IS_CONTROL else NEW_BOOT_PREFIX)
        repeated_count = len(set(rotated_positions) & set(read_positions("feed.jsonl")))
    return [f"{repeated_count} of {len(rotated_positions)} entries were delivered twice"] if repeated_count else []


def find_faults():
    # The feed can read a gzipped file, so only a removal makes it rely on its cursor.
    return [f"{command}: {fault}" for command in ["gzip", "rm"] for fault in run_scenario(command)]


if __name__ == "__main__":
    run_case(find_faults)
