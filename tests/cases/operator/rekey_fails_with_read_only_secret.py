"""A node whose `node.key` links into a read-only volume of secrets must be able to change its key repeatedly.

`--control` leaves the volume writable.
"""

import shutil

from case_support import IS_CONTROL, run_case, run_program
from operator_support import start_cluster
from storage_support import enter_mount_namespace

REQUIREMENTS = ["root"]
NODE = "verifier-0"


def find_faults():
    enter_mount_namespace()
    with start_cluster() as cluster:
        volume, key_path, faults = cluster.root / "secrets", cluster.path / "nodes" / NODE / "node.key", []
        volume.mkdir()
        key_path.symlink_to(shutil.move(key_path, volume))
        run_program(["mount", "--bind", "-o", "rw" if IS_CONTROL else "ro", volume, volume])
        try:
            for expected_epoch in [1, 2]:
                result = cluster.run_command("cluster", "rekey", NODE, "--timeout=20s", check=False)
                epoch = cluster.run_json_command("epoch", "status")["epoch"]
                if result.returncode != 0 or epoch != expected_epoch:
                    faults.append(f"rekey {expected_epoch} leaves epoch {epoch}: {result.stderr.strip()}")
        finally:
            run_program(["umount", "--lazy", volume])
        return faults


if __name__ == "__main__":
    run_case(find_faults)
