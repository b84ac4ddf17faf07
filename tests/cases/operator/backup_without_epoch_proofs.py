"""`backup` must make a whole copy or fail, also if an epoch proof file of its source is damaged.

Trigger: one bit of `epochs/0000000000.proof` changes on the running observer's disk. `--control` leaves it intact.
"""

import time

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster


def find_faults():
    with start_cluster("--stakes=10,10,10,10") as cluster:
        with Load(cluster):
            cluster.run_command("cluster", "set-stake", "verifier-0", 11)
            time.sleep(2)
        if not IS_CONTROL:
            path = cluster.path / "data/observer-0/epochs/0000000000.proof"
            wait_until(path.exists, 60, f"{path} does not exist")
            content = bytearray(path.read_bytes())
            content[100] ^= 1
            path.write_bytes(content)
        backup = cluster.root / "backup"
        result = cluster.run_command("backup", "observer-0", "--output", backup, check=IS_CONTROL)
        if result.returncode != 0:
            return []
        proof_count = len(list(backup.glob("links/*")))
        audit_status = cluster.run_command("audit", "--archive", backup, "--replay", check=False).returncode
        summary = f"backup exited with 0 and copied {proof_count} of 1 epoch proofs, audit exited with {audit_status}"
        print(summary)
        try:
            cluster.restore_cluster(backup)
        except RuntimeError as error:
            return [f"{summary}, and the restored cluster does not start: {str(error).strip().splitlines()[-1]}"]
        if not cluster.can_commit(40):
            print(cluster.describe_nodes())
            return [f"{summary}, and no payment commits within 40 s after restore and recover"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
