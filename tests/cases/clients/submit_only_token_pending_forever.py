"""An id whose window has passed must become EXPIRED, and a keyed call with such an id must get new ids and commit.

The client has a token with only the `submit` scope, and the cluster is healthy. With --control, the token also has
`read`.
"""

import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, create_token, start_cluster

ATTEMPT_COUNT = 3


def find_faults(is_control):
    from attestlog import RequestError, Status, create_transfer

    faults = []
    with start_cluster("--id-window-after=4s") as status:
        client = create_client(
            status, gateway_token=create_token("backend", "submit" + ",read" * is_control), timeout=3
        )
        transfers = {None: create_transfer(1, 2, 100), "order-17": create_transfer(1, 2, 100)}
        time.sleep(8)
        for key, transfer in transfers.items():
            try:
                outcomes = [client.submit_operation(transfer, idempotency_key=key) for _ in range(ATTEMPT_COUNT)]
            except RequestError:
                continue
            if outcomes[-1].status is Status.PENDING:
                faults.append(f"the transfer with key {key} stays PENDING ({outcomes[-1].detail})")
    return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
