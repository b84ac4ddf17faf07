"""A gateway that starts after a restore, before the first new block, must neither serve the replaced log nor stop.

The trigger is one honest observer that still runs with the replaced log and reaches no peer. --control stops it.
"""

import contextlib

from case_support import create_id, poll_until, run_case, wait_until
from connectors_support import run_command, send_request
from isolated_observer_support import start_restored_cluster

NEEDS_IDLE_CORES = True

READ_COUNT = 8


def find_faults():
    def start_gateway(status):
        def is_ready(node):
            with contextlib.suppress(OSError):
                return send_request(node["url"], "/v1/status", status["token"])[1]["ready"]
            return False

        verifiers = [node for node in status["nodes"] if node["name"].startswith("verifier")]
        wait_until(lambda: sum(map(is_ready, verifiers)) >= 3, 60, "a quorum of verifiers has started")
        run_command("cluster", "start", "gateway", check=False)
        for _ in range(READ_COUNT):
            replies.append(send_request(status["gateway_url"], "/v1/accounts/2?min_height=0", status["token"])[1])

    replies = []
    with start_restored_cluster(run_before_first_block=start_gateway) as (status, lost_payment):
        faults = []
        if any(reply.get("height", 0) >= lost_payment["height"] for reply in replies):
            faults.append("the gateway returned a balance of the replaced log")
        poll_until(lambda: send_request(status["gateway_url"], "/health/ready", status["token"])[0] == 200, 10)
        body = {"transfers": [{"id": create_id(), "debit": "3", "credit": "4", "amount": "7"}]}
        status_code, reply = send_request(status["gateway_url"], "/v1/transfers", status["token"], body)
        if status_code != 200 or reply["results"][0]["status"] != "committed":
            faults.append(f"a payment got {status_code}: {str(reply.get('detail', reply))[:110]}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
