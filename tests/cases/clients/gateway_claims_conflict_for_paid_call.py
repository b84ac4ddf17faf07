"""One lying gateway must not make a package report CONFLICT, which says that nothing moved, for a payment that commits.

A proxy, which has no key, forwards each submission, and replaces the reply with one that lists the id as `unavailable`.
With --control the list is empty, so the proxy only withholds the receipt.
"""

import struct

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, read_balance, start_cluster, start_proxy

AMOUNT = 100


def encode_answer(unavailable_ids):
    """Returns a `RelayedAnswer` without receipts, statements, pruned ids and detail."""
    return struct.pack("<IBI", 0, 0, len(unavailable_ids)) + b"".join(unavailable_ids) + struct.pack("<III", 0, 0, 0)


def find_faults():
    from attestlog import Status, create_transfer

    faults, held_requests = [], []

    def handle_request(method, path, headers, body):
        if path != "/v1/submit/operations":
            return forward_request(status["gateway_url"], method, path, headers, body)
        if has_nodes:
            held_requests.append((method, path, headers, body))
        else:
            forward_request(status["gateway_url"], method, path, headers, body)
        return 200, encode_answer([] if IS_CONTROL else [operation.id.bytes])

    with start_cluster() as status, start_proxy(handle_request) as proxy_url:
        # The token has every scope, so no entry can be beyond it. A client with nodes is paid after its call returns.
        for has_nodes in (False, True):
            nodes = {"node_urls": [node["url"] for node in status["nodes"]], "node_token": status["token"]}
            client = create_client(status, gateway_urls=[proxy_url], timeout=3, **(nodes if has_nodes else {}))
            initial_balance, operation = read_balance(status, 1), create_transfer(1, 2, AMOUNT)
            outcome = client.submit_operation(operation)
            for request in held_requests:
                forward_request(status["gateway_url"], *request)
            paid_amount = initial_balance - read_balance(status, 1)
            print(f"has_nodes={has_nodes}: {outcome.status}, and {paid_amount} has moved")
            if paid_amount and outcome.status not in (Status.COMMITTED, Status.PENDING):
                faults.append(f"with has_nodes={has_nodes}, a transfer that moved {paid_amount} is {outcome.status}")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
