"""After `recover` of as few verifiers as a quorum needs, each skipped view must take about 50 ms.

Two of four verifiers lose their disks, and one is recovered. With `--control` both are recovered.
"""

import shutil
import time

from case_support import IS_CONTROL, run_case, wait_until
from core_support import create_cluster

IS_LATENCY_SENSITIVE = True
WIPED_VERIFIERS = ["verifier-0", "verifier-1"]
# Five times the documented duration of the 10 skipped views.
MAX_RESUME_SECONDS = 2.5


def find_faults():
    with create_cluster() as cluster:
        cluster.start_servers(*cluster.nodes)
        cluster.wait_for_ready(*cluster.nodes)
        time.sleep(1)
        cluster.stop_processes(*WIPED_VERIFIERS)
        for name in WIPED_VERIFIERS:
            shutil.rmtree(cluster.get_data_directory(name))
        time.sleep(1)
        for name in WIPED_VERIFIERS[: 2 if IS_CONTROL else 1]:
            print(
                cluster.run_command(
                    "recover", name, "--accept-risk", "--without", ",".join(WIPED_VERIFIERS), host=name
                ).stdout.strip()
            )
        height, start_time = cluster.wait_for_height("verifier-2"), time.monotonic()
        cluster.start_servers(*WIPED_VERIFIERS)
        wait_until(lambda: cluster.get_status("verifier-2").get("height", 0) > height, 60, "the log resumes")
        duration = time.monotonic() - start_time
        print(f"the log resumed after {duration:.1f} s")
        return (
            [f"skipping 10 views took {duration:.1f} s, expected about 0.5 s"] if duration > MAX_RESUME_SECONDS else []
        )


if __name__ == "__main__":
    run_case(find_faults)
