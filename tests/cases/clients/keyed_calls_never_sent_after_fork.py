"""In the child of a `fork`, a keyed call must reach the healthy first gateway although the second does not answer.

The client has a timeout of 0.8 s. The second gateway accepts connections and never replies, like a paused process.
With --control, the parent makes the calls.
"""

import os
import socket

from case_support import BASE_PORT, IS_CONTROL, run_case
from clients_support import create_client, start_cluster

CALL_COUNT = 10


def count_pending_calls(client):
    from attestlog import create_transfer

    keys = [f"order-{index}" for index in range(CALL_COUNT)]
    outcomes = [client.submit_operation(create_transfer(1, 2, 1), idempotency_key=key) for key in keys]
    print(f"last outcome: {outcomes[-1].status}, {outcomes[-1].detail}", flush=True)
    return sum(outcome.status == "pending" for outcome in outcomes)


def find_faults(is_control):
    with start_cluster() as status, socket.create_server(("127.0.0.1", BASE_PORT + 90), backlog=1000):
        client = create_client(
            status, gateway_urls=[status["gateway_url"], f"http://127.0.0.1:{BASE_PORT + 90}"], timeout=0.8
        )
        if is_control:
            pending_count = count_pending_calls(client)
        elif process_id := os.fork():
            pending_count = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        else:
            try:
                os._exit(count_pending_calls(client))
            finally:
                os._exit(CALL_COUNT + 1)
    if not 0 <= pending_count <= CALL_COUNT:
        raise RuntimeError("the child process failed")
    return [f"{pending_count} of {CALL_COUNT} keyed calls were PENDING"] if pending_count > 1 else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
