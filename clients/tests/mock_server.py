"""Servers with scripted replies, in the encodings of crates/types/src/wire.rs."""

import http.client
import itertools
import re
import struct
import threading
from contextlib import ExitStack, closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple

import pytest
from attestlog import Client, create_transfer
from environment import REPOSITORY
from proof_builder import (
    GENESIS,
    build_block,
    build_finality,
    build_recovery,
    compute_hash,
    encode_header,
    encode_list,
    sign_as_quorum,
)

CLOSE_CONNECTION = object()
NOT_FOUND_REPLY, UNAVAILABLE_REPLY, PRUNED_REPLY, POSSIBLY_PRUNED_REPLY = (
    struct.pack("<BBI", 0, tag, 0) for tag in (2, 3, 7, 8)
)


def list_variants(enum_name):
    """Returns the names of an enum of the client protocol, by discriminant."""
    source = (REPOSITORY / "crates/types/src/wire.rs").read_text()
    body, names = source.split(f"pub enum {enum_name} {{")[1].split("\n}")[0], []
    for name, discriminant in re.findall(r"^    ([A-Z]\w+)(?:.* = (\d+),$)?", body, re.MULTILINE):
        names += [None] * (int(discriminant or len(names)) - len(names)) + [name]
    return names


QUERIES, ANSWERS, SELECTORS = map(list_variants, ["Query", "Answer", "BlockSelector"])


class Request(NamedTuple):
    path: str
    body: bytes

    @property
    def query(self):
        """The name of the query, or None for a submission."""
        return QUERIES[self.body[8]] if self.path.startswith("/v1/query") else None


class Evidence(NamedTuple):
    """The reply to a submission or a lookup."""

    proofs: tuple = ()
    statements: tuple = ()
    pruned_ids: tuple = ()

    def encode_reply(self, request):
        pruned = encode_list([operation_id.bytes for operation_id in self.pruned_ids])
        receipts = encode_list([proof.encode_block_receipt() for proof in self.proofs])
        answer = receipts + b"\0" + pruned + pruned + encode_list(self.statements) + encode_list([])
        return encode_answer("RelayedLookup", answer) if request.query else answer


def serve_proofs(*proofs):
    return Evidence(proofs)


def encode_answer(name, fields):
    return b"\1" + struct.pack("<QB", 0, ANSWERS.index(name)) + fields


def encode_genesis_finality(header):
    return encode_header(header) + bytes(5)


def prove_freshness(request, head=GENESIS.header, finality=None, **options):
    """Answers `FreshHead` with a round of epoch 0, by default at the genesis."""
    nonces, bound = encode_list([request.body[9:]]), struct.pack("<QQ", head.height, head.timestamp_us)
    challenge = compute_hash("freshness-challenge", nonces, 3)
    statements = sign_as_quorum("commit-statement", 3, challenge, bound, cluster_id=head.cluster_id, **options)
    return encode_answer("FreshHead", bytes(8) + nonces + statements + (finality or encode_genesis_finality(head)))


class MockHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        request = Request(self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))))
        if request.query == "FreshHead" and self.server.prove_freshness:
            reply = self.server.prove_freshness(request)
        else:
            self.server.requests.append(request)
            self.server.authorization = self.headers["Authorization"]
            reply = self.server.get_reply(request)
        if reply is CLOSE_CONNECTION:
            return
        if callable(reply):
            return reply(self)
        body = reply.encode_reply(request) if isinstance(reply, Evidence) else reply
        body = body if isinstance(body, bytes) else b""
        # The client may have given up.
        with suppress(ConnectionError):
            self.send_response(reply if isinstance(reply, int) else 200)
            if reply == 429:
                self.send_header("Retry-After", "50")
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    do_CONNECT = do_POST

    def log_message(self, *arguments):
        pass


class MockServer(ThreadingHTTPServer):
    request_queue_size = 512


@pytest.fixture
def start_server():
    """Returns a function that serves its arguments in order, repeating the last. An integer is a status code.

    A function takes the handler and writes the reply itself. `prove_freshness`, unless it is None, answers
    `FreshHead` apart from that script.
    """

    def start(*replies, get_reply=None, ssl_context=None, prove_freshness=prove_freshness):
        server = stack.enter_context(MockServer(("127.0.0.1", 0), MockHandler))
        remaining = itertools.chain(replies, itertools.cycle(replies[-1:]))
        server.get_reply = get_reply or (lambda request: next(remaining))
        server.prove_freshness = prove_freshness
        server.requests, server.url = [], f"http://127.0.0.1:{server.server_port}"
        if ssl_context:
            server.socket = ssl_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        stack.callback(server.shutdown)
        return server

    with ExitStack() as stack:
        yield start


def create_client(*gateways, nodes=(), client_type=Client, **options):
    urls = {"gateway_urls": [server.url for server in gateways], "node_urls": [server.url for server in nodes]}
    return client_type(GENESIS, gateway_token="submit", node_token="read", **urls, **options)


def forward_request(cluster, request, server="gateway"):
    """Returns the reply of a real server, as a mock's."""
    with closing(http.client.HTTPConnection(cluster.get_http_address(server), timeout=60)) as connection:
        cluster_id = cluster.client_genesis.cluster_id.hex()
        headers = {"Authorization": f"Bearer {cluster.token}", "Attestlog-Cluster": cluster_id}
        connection.request("POST", request.path, request.body, headers)
        response = connection.getresponse()
        return response.read() if response.status == 200 else response.status


class MockLog:
    """Answers the queries of a follower."""

    def __init__(self, *entry_counts):
        self.headers, self.blocks = [GENESIS.header], [None]
        self.finalities = [encode_genesis_finality(GENESIS.header)]
        self.incarnation, self.links = b"", []
        self.times_us = itertools.count(GENESIS.header.timestamp_us + 1)
        self.append_blocks(*entry_counts)

    def append_blocks(self, *entry_counts):
        for count in entry_counts:
            transfers = [create_transfer(1, 2, 3) for _ in range(count)]
            header, block = build_block(self.headers[-1], transfers, timestamp_us=next(self.times_us))
            self.headers.append(header)
            self.blocks.append(block)
            self.finalities.append(build_finality(header, incarnation=self.incarnation))

    def restore_height(self, height):
        """Starts a new incarnation, which keeps the blocks up to `height`."""
        del self.headers[height + 1 :], self.blocks[height + 1 :], self.finalities[height + 1 :]
        start_us = self.headers[-1].timestamp_us + 1
        self.incarnation, link = build_recovery(self.incarnation, self.finalities[-1], start_us)
        self.links.append(link)

    def copy_prefix(self, height):
        prefix = MockLog()
        prefix.headers, prefix.blocks = self.headers[: height + 1], self.blocks[: height + 1]
        prefix.finalities, prefix.incarnation, prefix.links = (
            self.finalities[: height + 1],
            self.incarnation,
            [*self.links],
        )
        return prefix

    def prove_freshness(self, request):
        return prove_freshness(request, self.headers[-1], self.finalities[-1], incarnation=self.incarnation)

    def get_reply(self, request):
        if request.query == "EpochProofs":
            return encode_answer("EpochProofs", encode_list(self.links))
        if request.query == "Blocks":
            blocks = self.blocks[struct.unpack_from("<Q", request.body, 9)[0] :]
            finality = b"\1" + self.finalities[-1] if blocks else b"\0"
            return encode_answer("Blocks", encode_list([struct.pack("<I", len(b)) + b for b in blocks]) + finality)
        selector, value = SELECTORS[request.body[9]], int.from_bytes(request.body[10:], "little")
        if selector == "Position":
            value = sum(header.end_position <= value for header in self.headers)
        if value >= len(self.headers):
            return NOT_FOUND_REPLY
        return encode_answer("Finality", self.finalities[-1 if selector == "Latest" else value])


def serve_log(start_server, log, get_reply=None):
    """Starts a server whose freshness rounds state the head of `log`."""
    return start_server(get_reply=get_reply or log.get_reply, prove_freshness=log.prove_freshness)
