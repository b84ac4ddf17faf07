"""A default read must reflect the earlier receipt of another client, or fail.

A proxy in front of the gateway repeats its first reply to a balance query, and in a second run also that to every other
query. The client also has the URLs of all nodes.
With --control, the proxy repeats nothing.
"""

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, start_cluster, start_proxy

ACCOUNTS_QUERY_TAG = 11


def find_faults(is_control):
    from attestlog import create_transfer

    def create_handler(is_repeated):
        first_replies = {}

        def handle_request(method, path, headers, body):
            reply = forward_request(status["gateway_url"], method, path, headers, body)
            # The body is min_height u64 and the query's tag.
            if path.startswith("/v1/query") and is_repeated(body[8]) and not is_control:
                return first_replies.setdefault(body[8], reply)
            return reply

        return handle_request

    with (
        start_cluster() as status,
        start_proxy(create_handler(lambda tag: tag == ACCOUNTS_QUERY_TAG)) as first_url,
        start_proxy(create_handler(lambda tag: True), port_offset=91) as second_url,
    ):
        nodes = {"node_urls": [node["url"] for node in status["nodes"]], "node_token": status["token"]}
        readers = [create_client(status, gateway_urls=[url], **nodes) for url in (first_url, second_url)]
        for reader in readers:
            reader.read_account(1)
        height = create_client(status).submit_operation(create_transfer(1, 2, 1_000_000)).entry.height
        accounts = [reader.read_account(1) for reader in readers]
    return [
        f"after a receipt at height {height}, the read gave {account.balance} at height {account.height}, expected 0"
        for account in accounts
        if account.height < height
    ]


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
