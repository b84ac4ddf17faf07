"""One gateway's wrong wall clock must not stop the payments of a client whose own clock is right.

The gateway's clock is an hour ahead, and then an hour behind, under libfaketime. It starts, and so does a client, while
the verifiers have no quorum. The client pays once the gateway is ready. With --control, they keep their quorum.
"""

import os
import signal
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, create_faketime_environment, run_command, send_request, start_cluster

REQUIREMENTS = ["libfaketime"]


def find_faults(is_control, clock_offset):
    from attestlog import create_transfer

    with start_cluster() as status:
        process_ids = [node["pid"] for node in status["nodes"] if node["role"] == "verifier" and not is_control][:2]
        run_command("cluster", "stop", "gateway")
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            run_command(
                "cluster", "start", "gateway", check=False, environment=create_faketime_environment(clock_offset)
            )
            client = create_client(status)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        time.sleep(5)
        if send_request(status["gateway_url"], "/health/ready", status["token"])[0] != 200:
            raise RuntimeError("the gateway is not ready")
        transfer = create_transfer(1, 2, 100)
        offset_seconds = (transfer.id.int >> 80) / 1000 - time.time()
        outcome = client.submit_operation(transfer, timeout=15)
    if outcome.status != "committed":
        return [f"a new id is {offset_seconds:.0f} s ahead, and its payment is {outcome.status} ({outcome.detail})"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL, 3600) + find_faults(IS_CONTROL, -3600))
