"""Callers without a token must not make a server refuse the requests of a valid token.

They ask for `/openapi.json` and do not read the replies. `--control` asks for `/health/live` instead.
"""

import contextlib
import resource
import socket
import time
import urllib.parse

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster

CONNECTION_COUNT = 4000


def find_faults():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (CONNECTION_COUNT + 1000, hard_limit))
    topology = ("--verifiers=31", "--sequencers=4", "--accounts=20")
    with start_cluster(topology=topology) as cluster, contextlib.ExitStack() as sockets:
        node_url = cluster.status["nodes"][0]["url"]
        url, path = urllib.parse.urlsplit(node_url), "/health/live" if IS_CONTROL else "/openapi.json"
        for _ in range(CONNECTION_COUNT):
            connection = sockets.enter_context(socket.socket())
            # Small buffers and segments keep the kernel from taking the replies.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
            connection.connect((url.hostname, url.port))
            connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode() * 12)
        time.sleep(5)
        replies = {path: cluster.send_request(path, url=node_url) for path in ("/metrics", "/v1/genesis")}
    return [f"{path} got {code}: {body['detail']}" for path, (code, body) in replies.items() if code != 200]


if __name__ == "__main__":
    run_case(find_faults)
