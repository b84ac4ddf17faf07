"""After `recover` of as few verifiers as a quorum needs, the log must resume as soon as the last one starts.

Two of four verifiers lose their disks, and one of them approves. With `--control` both do.
"""

import json
import shutil
import time

from case_support import IS_CONTROL, run_case, wait_until
from core_support import create_cluster

IS_LATENCY_SENSITIVE = True
WIPED_VERIFIERS = ["verifier-0", "verifier-1"]
APPROVERS = ["verifier-2", "verifier-1" if IS_CONTROL else "verifier-3", "verifier-0"]
MAX_RESUME_SECONDS = 2.5


def find_faults():
    with create_cluster() as cluster:
        cluster.start_servers(*cluster.nodes)
        cluster.wait_for_ready(*cluster.nodes)
        time.sleep(1)
        cluster.stop_processes(*WIPED_VERIFIERS)
        for name in WIPED_VERIFIERS:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_servers(*WIPED_VERIFIERS)
        for name in APPROVERS:
            wait_until(lambda: all("ready" in cluster.get_status(it) for it in cluster.nodes), 60, "every node answers")
            cluster.stop_processes(name)
            report = json.loads(cluster.run_command("recover", name, "--accept-risk", "--json", host=name).stdout)
            start_time = time.monotonic()
            cluster.start_servers(name)
        wait_until(lambda: cluster.get_status("verifier-2").get("height", 0) > report["height"], 60, "the log resumes")
        duration = time.monotonic() - start_time
        print(f"the log resumed after {duration:.1f} s")
        return [f"the log resumed after {duration:.1f} s"] if duration > MAX_RESUME_SECONDS else []


if __name__ == "__main__":
    run_case(find_faults)
