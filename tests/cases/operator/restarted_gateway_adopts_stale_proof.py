"""A node that returns with the proof of a replaced boundary must not stop a gateway that restarts.

Trigger: after a restore to an earlier epoch, a verifier runs with an empty disk and its earlier `epochs.bin`, and the
gateway restarts. The replaced epoch changed only a limit. `--control` deletes that file first.
"""

import time

from case_support import IS_CONTROL, run_case
from hosts_support import restore_earlier_epoch, start_hosts

NODE = "verifier-3"
RESTART_COUNT = 8


def find_faults():
    with start_hosts("--stakes=10,9,8,7") as (cluster, hosts):
        proof_path = restore_earlier_epoch(cluster, hosts, NODE)
        while cluster.submit_transfer().get("height", 0) < 200:
            pass
        if IS_CONTROL:
            proof_path.unlink()
        hosts.start_processes([NODE])
        time.sleep(2)
        for restart_index in range(RESTART_COUNT):
            hosts.kill_processes(["gateway"])
            hosts.start_processes(["gateway"])
            if not cluster.can_commit(10):
                hosts.kill_processes([NODE, "gateway"])
                hosts.start_processes(["gateway"])
                has_resumed = cluster.can_commit(10)
                return [
                    f"no payment commits after restart {restart_index + 1}; after another without {NODE}: "
                    f"{has_resumed}; {cluster.get_status('gateway').get('problem')}"
                ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
