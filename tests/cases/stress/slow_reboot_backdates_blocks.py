"""Block timestamps must stay right while the verifiers that rebooted with slow clocks are fewer than a quorum.

The stakes are 30, 30, 20 and 20. verifier-1 is down. verifier-2 and verifier-3 (40%) are down for 22 s, and reboot with
wall clocks that are 20 s slow. verifier-0 and every sequencer keep running with the true time. The payment's id has
the gateway's time, as the packages' ids do. With --control, the rebooted clocks are right.
"""

import os
import time
from datetime import datetime

from case_support import IS_CONTROL, create_id, find_faketime_library, run_case
from stress_support import start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "libfaketime", "nft", "root"]
SLOW_SECONDS = 20
MAX_ERROR_SECONDS = 5


def find_faults():
    with start_cluster(stakes=[30, 30, 20, 20]) as cluster:
        for name in cluster.verifiers[1:]:
            cluster.kill_process(name)
        time.sleep(SLOW_SECONDS + 2)
        for name in cluster.verifiers[2:]:
            # A reboot invalidates the anchor in this file.
            os.remove(f"{cluster.path}/nodes/{name}/clock.toml")
            if not IS_CONTROL:
                cluster.environments[name] = {
                    "LD_PRELOAD": find_faketime_library(),
                    "FAKETIME": f"-{SLOW_SECONDS}",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                }
            cluster.start_process(name)
        time.sleep(10)
        send_time = time.time()
        time_ms = cluster.send_request("gateway", "/v1/time")[1]["time_us"] // 1000
        payment = cluster.submit_transfers([{"id": create_id(time_ms=time_ms), "debit": 1, "credit": 2, "amount": 1}])
        # The head is at least as late as the payment's block.
        time.sleep(0.5)
        timestamp = cluster.send_request("verifier-0", "/v1/status")[1]["timestamp"]
        head_time = datetime.fromisoformat(timestamp).timestamp()
        sequencer_error = cluster.send_request("sequencer-0", "/v1/time")[1]["time_us"] / 1e6 - time.time()
    message = (
        f"the payment is {payment.status} after {payment.latency:.1f} s, the head block is dated "
        f"{head_time - send_time:+.1f} s from its submission, and sequencer-0's time is off by {sequencer_error:+.1f} s"
    )
    print(message)
    return [message] if payment.status == "committed" and head_time < send_time - MAX_ERROR_SECONDS else []


if __name__ == "__main__":
    run_case(find_faults)
