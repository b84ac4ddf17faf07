"""A default read must reflect the earlier receipt of another client, or fail.

A proxy in front of the gateway repeats its first reply to a fresh query. The client also has the URLs of all nodes.
With --control, the proxy repeats nothing.
"""

import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, start_cluster, start_proxy

IS_EXPECTED_TO_FAIL = True


def find_faults(is_control):
    from attestlog import UnavailableError, create_transfer

    first_replies = {}

    def handle_request(method, path, headers, body):
        reply = forward_request(status["gateway_url"], method, path, headers, body)
        return first_replies.setdefault(path, reply) if path == "/v1/query?fresh=true" and not is_control else reply

    with start_cluster() as status, start_proxy(handle_request) as proxy_url:
        nodes = {"node_urls": [node["url"] for node in status["nodes"]], "node_token": status["token"]}
        reader = create_client(status, gateway_urls=[proxy_url], **nodes)
        reader.read_account(1)
        height = create_client(status).submit_operation(create_transfer(1, 2, 1_000_000)).entry.height
        time.sleep(10)
        try:
            account = reader.read_account(1)
        except UnavailableError:
            return []
    if account.height < height:
        return [
            f"10 s after a receipt at height {height}, the read gave {account.balance} at height "
            f"{account.height}, expected 0"
        ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
