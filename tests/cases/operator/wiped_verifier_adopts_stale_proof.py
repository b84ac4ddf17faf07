"""A node that returns with the proof of a replaced boundary must not keep a wiped verifier from catching up.

Trigger: after a restore to an earlier epoch, a sequencer runs with an empty disk and its earlier `epochs.bin`. Then a
verifier loses its disk. `--control` deletes that file first.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case
from hosts_support import restore_earlier_epoch, start_hosts

NODE, VERIFIER = "sequencer-1", "verifier-3"


def find_faults():
    with start_hosts("--stakes=10,9,8,7") as (cluster, hosts):
        proof_path = restore_earlier_epoch(cluster, hosts, NODE)
        while cluster.submit_transfer().get("height", 0) < 200:
            pass
        if IS_CONTROL:
            proof_path.unlink()
        hosts.start_processes([NODE])
        time.sleep(2)
        for _ in range(3):
            hosts.kill_processes([VERIFIER])
            hosts.wipe_node(VERIFIER)
            hosts.start_processes([VERIFIER])
            if not poll_until(lambda: cluster.get_status(VERIFIER).get("ready"), 15):
                status = cluster.get_status(VERIFIER)
                return [f"{VERIFIER} is in epoch {status.get('epoch')}: {status.get('problem')}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
