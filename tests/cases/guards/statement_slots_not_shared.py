"""One token's waiting requests for statements must not take the whole capacity from other tokens.

`--control` makes the same number of requests wait on `/v1/log`, whose capacity is shared by token.
"""

import contextlib
import socket
import time
import urllib.parse

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster

CONNECTION_COUNT = 520
PROBE_COUNT = 20


def find_faults():
    with start_cluster() as cluster, contextlib.ExitStack() as sockets:
        first_token, second_token = cluster.create_token("fraud", "read"), cluster.create_token("app", "read")
        url, path = urllib.parse.urlsplit(cluster.gateway_url), "/v1/log" if IS_CONTROL else "/v1/accounts/1/statement"
        request = f"GET {path}?min_height=999999999 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {first_token}\r\n\r\n"
        for _ in range(CONNECTION_COUNT):
            sockets.enter_context(socket.create_connection((url.hostname, url.port))).sendall(request.encode())
        time.sleep(1)
        status_codes = [
            cluster.send_request("/v1/accounts/2/statement", token=second_token)[0] for _ in range(PROBE_COUNT)
        ]
    failure_count = PROBE_COUNT - status_codes.count(200)
    return (
        [f"{failure_count} of {PROBE_COUNT} statements of another token got {max(status_codes)}"]
        if failure_count
        else []
    )


if __name__ == "__main__":
    run_case(find_faults)
