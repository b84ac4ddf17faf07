"""One faulty observer must not make a default read through an honest gateway miss an earlier receipt.

A mock with the key of observer-0 takes the place of its client port. It forwards each query to the real observer,
except that it repeats its first, validly proven, reply to a balance query. With --control, it forwards those too.
"""

import contextlib
import pathlib
import struct
import threading
import time
import tomllib

from case_support import BASE_PORT, IS_CONTROL, run_case
from client_port_support import ClientPortHandler, MockServer
from clients_support import create_client, forward_request, read_balance, run_command, start_cluster

KEY_PATH = "cluster/nodes/observer-0/node.key"
ACCOUNTS_QUERY_TAG = 11
ACCOUNT_ID = 1
READ_COUNT = 50


def find_faults(is_control):
    from attestlog import UnavailableError, create_transfer

    def forward_query(body):
        return forward_request(observer_url, "POST", "/v1/query", {"Authorization": f"Bearer {status['token']}"}, body)[
            1
        ]

    def answer_query(body):
        """`body` is min_height u64 and the query."""
        if body[8] == ACCOUNTS_QUERY_TAG:
            balance_queries.append(body)
        return old_reply if body[8] == ACCOUNTS_QUERY_TAG and not is_control else forward_query(body)

    balance_queries, balances = [], []
    with start_cluster() as status, MockServer(("127.0.0.1", BASE_PORT + 90), ClientPortHandler) as server:
        [observer_url] = (node["url"] for node in status["nodes"] if node["name"] == "observer-0")
        old_reply = forward_query(struct.pack("<QBIQB", 1, ACCOUNTS_QUERY_TAG, 1, ACCOUNT_ID, 0))
        server.answer_query, server.key_path = answer_query, KEY_PATH
        threading.Thread(target=server.serve_forever, daemon=True).start()
        path = pathlib.Path("cluster/addresses.toml")
        address = tomllib.loads(path.read_text())["nodes"]["observer-0"]["client"]
        path.write_text(path.read_text().replace(f'"{address}"', f'"127.0.0.1:{BASE_PORT + 90}"'))
        run_command("cluster", "stop", "gateway")
        run_command("cluster", "start", "gateway")
        readers = [create_client(status, timeout=5) for _ in range(READ_COUNT)]
        if create_client(status).submit_operation(create_transfer(ACCOUNT_ID, 2, 1_000_000)).status != "committed":
            raise RuntimeError("the transfer did not commit")
        # The gateway asks a node last for 5 s after a slow reply, such as the one that includes the handshake.
        for _ in range(2):
            for _ in range(20):
                create_client(status).read_head()
                read_balance(status, ACCOUNT_ID)
            time.sleep(6)
        balance_queries.clear()
        for reader in readers:
            with contextlib.suppress(UnavailableError):
                balances.append(reader.read_account(ACCOUNT_ID).balance)
        query_count = len(balance_queries)
        json_count = sum(read_balance(status, ACCOUNT_ID) != 0 for _ in range(READ_COUNT))
        server.shutdown()
    if not query_count:
        raise RuntimeError("the gateway sent no balance query to the mock")
    print(f"the mock got {query_count} of the clients' balance queries; stale reads of the JSON API: {json_count}")
    if stale := [balance for balance in balances if balance != 0]:
        return [
            f"12 s after the account was emptied, {len(stale)} of {READ_COUNT} default reads gave "
            f"{stale[0]}, expected 0"
        ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
