"""A verifier whose disk hangs sends no vote, so its readiness probe must fail and its stake must not count as voting.

A preloaded library blocks `fsync` and `fdatasync` of one unchanged verifier while a file exists. It needs `cc`.
With `--control` that file is never created.
"""

import subprocess
import time

from case_support import IS_CONTROL, run_case
from core_support import create_cluster, create_transfer

VERIFIER = "verifier-0"
# Above the 30 s after which a node reports `unresponsive`.
HANG_SECONDS = 40
LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("DISK_HANG_PATH"), F_OK) == 0) usleep(10000); }
int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


def find_faults():
    with create_cluster() as cluster:
        library_path, hang_path = cluster.directory / "hang.so", cluster.directory / "hang"
        compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"]
        subprocess.run(compiler, input=LIBRARY_SOURCE, text=True, check=True)
        cluster.start_servers(VERIFIER, environment={"LD_PRELOAD": str(library_path), "DISK_HANG_PATH": str(hang_path)})
        cluster.start_servers(*(name for name in cluster.servers if name != VERIFIER))
        cluster.wait_for_ready(*cluster.servers)
        if not IS_CONTROL:
            hang_path.touch()
        time.sleep(HANG_SECONDS)

        is_ready, status = cluster.is_ready(VERIFIER), cluster.get_status(VERIFIER)
        voting_stake = cluster.send_request("gateway", "/v1/nodes")[1]["voting_stake"]
        print({key: status.get(key) for key in ("height", "voting", "problems", "verifiers")})
        # The next step of a rolling restart, which is permitted while the other three verifiers are ready.
        cluster.stop_processes("verifier-1")
        result = cluster.submit_transfer(create_transfer())
        if result["status"] == "committed" or not (is_ready or voting_stake == 4):
            return []
        return [
            f"after {HANG_SECONDS} s without a vote, {VERIFIER} has readiness {is_ready}, voting "
            f"{status.get('voting')} "
            f"and problems {status.get('problems')}, and voting_stake is {voting_stake} of 4; "
            f"with one other verifier stopped, a transfer is {result['status']}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
