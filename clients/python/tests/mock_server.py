"""Servers with scripted replies."""

import itertools
import json
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from attestlog import Client
from proof_builder import GENESIS

CLOSE_CONNECTION = object()


class MockHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        self.server.requests.append((self.path, body))
        self.server.authorization = self.headers["Authorization"]
        reply = self.server.get_reply(self.path)
        if reply is CLOSE_CONNECTION:
            return
        if callable(reply):
            return reply(self)
        self.send_response(reply if isinstance(reply, int) else 200)
        if reply == 429:
            self.send_header("Retry-After", "50")
        self.end_headers()
        self.wfile.write(reply if isinstance(reply, bytes) else json.dumps(reply).encode())

    do_POST = do_CONNECT = do_GET


@pytest.fixture
def start_server():
    """Returns a function that serves its arguments in order, repeating the last. An integer is a status code.

    A function takes the handler and writes the reply itself.
    """

    def start(*replies, get_reply=None, ssl_context=None):
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), MockHandler))
        remaining = itertools.chain(replies, itertools.cycle(replies[-1:]))
        server.get_reply = get_reply or (lambda path: next(remaining))
        server.requests, server.url = [], f"http://127.0.0.1:{server.server_port}"
        if ssl_context:
            server.socket = ssl_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        stack.callback(server.shutdown)
        return server

    with ExitStack() as stack:
        yield start


def create_client(*gateways, nodes=(), **options):
    urls = {"gateway_urls": [server.url for server in gateways], "node_urls": [server.url for server in nodes]}
    return Client(GENESIS, gateway_token="submit", node_token="read", **urls, **options)


def format_receipts(*receipts):
    return {"results": [{"status": "committed", "position": 99, "receipt": receipt.hex()} for receipt in receipts]}


def serve_blocks(blocks, get_entries):
    def get_reply(path):
        if path.startswith("/v1/blocks/"):
            return blocks[int(path.removeprefix("/v1/blocks/").partition("?")[0]) - 1]
        return {"height": len(blocks), "entries": get_entries(path)}

    return get_reply
