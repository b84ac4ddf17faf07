"""Payments must resume within 5 s of a quorum's return, also if the remaining anchors differ.

verifier-1 loses 15 s of its boot clock, as a paused virtual machine does, here by a time namespace. Meanwhile
verifier-2 and verifier-3 reboot with wall clocks that are an hour slow. verifier-0 and every sequencer keep the true
time. With --control, verifier-1 is only stopped for those 15 s.
"""

import glob
import os
import time

from case_support import IS_CONTROL, run_case
from stress_support import list_late_payments, send_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "libfaketime", "nft", "root"]
PAUSE_SECONDS = 15


def find_faults():
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    with start_cluster() as cluster:
        for name in cluster.verifiers[1:]:
            cluster.kill_process(name)
        if not IS_CONTROL:
            cluster.wrappers["verifier-1"] = ["unshare", "--time", f"--boottime=-{PAUSE_SECONDS}", "--kill-child"]
        for name in cluster.verifiers[2:]:
            # A reboot invalidates the anchor in this file.
            os.remove(f"{cluster.path}/nodes/{name}/clock.toml")
            cluster.environments[name] = {
                "LD_PRELOAD": library,
                "FAKETIME": "-3600",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
        time.sleep(PAUSE_SECONDS)
        for name in cluster.verifiers[1:]:
            cluster.start_process(name)
        time.sleep(5)
        with send_payments(cluster, interval=0.25) as payments:
            time.sleep(30)
    message = (
        f"{len(list_late_payments(payments))} of {len(payments)} payments took over 5 s, "
        f"and {sum(payment.status != 'committed' for payment in payments)} did not commit"
    )
    print(message)
    return [message] if list_late_payments(payments) else []


if __name__ == "__main__":
    run_case(find_faults)
