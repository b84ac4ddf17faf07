"""What only the Python package does, against mock servers: arguments, iterators, TLS, threads and exits."""

import asyncio
import itertools
import logging
import os
import signal
import socket
import ssl
import subprocess
import sys
import threading
from contextlib import suppress
from uuid import UUID, uuid4

import attestlog
import pytest
from attestlog import AsyncClient, Client, Cursor, Kind, LogDivergedError, Operation, Result, Status, create_transfer
from attestlog._messages import Reader, call_function
from drivers import get_python_environment
from environment import require_library
from mock_server import CLOSE_CONNECTION, MockLog, create_client, serve_log, serve_proofs
from proof_builder import GENESIS, build_proof

from harness.cluster import wait_until

TRANSFER = create_transfer(1, 2, 250)
COMMITTED = serve_proofs(build_proof(TRANSFER))
# The Rust client's tests have the same text.
STORED_GROUP = (
    "0102000000"
    "0000000000017000800000000000000001000000000000000200000000000000fa00000000000000"
    "0707070707070707070707070707070709000001"
    "00000000000270008000000000000000030000000000000000000000000000000000000000000000"
    "0000000000000000000000000000000000000200"
)


def test_enumerations_match_the_native_library():
    reader = call_function("list_names")
    for enumeration in (Kind, Result):
        assert [(item, item.name.lower()) for item in enumeration] == list(
            enumerate(reader.read_list(Reader.read_text))
        )


def test_stored_operations_keep_every_field_and_whole_groups():
    first_id, second_id = (UUID(int=time_ms << 80 | 7 << 76 | 2 << 62) for time_ms in (1, 2))
    payment = Operation(first_id, 1, 2, 250, bytes([7] * 16), 9, linked=True)
    group = [payment, Operation(second_id, 3, kind=Kind.FREEZE)]
    assert attestlog.serialize_operations(group) == STORED_GROUP
    assert attestlog.deserialize_operations(STORED_GROUP) == group
    with pytest.raises(ValueError, match="is linked but is the last"):
        attestlog.serialize_operations([payment])
    for length in range(len(STORED_GROUP)):
        with pytest.raises(ValueError, match="stored operations are invalid"):
            attestlog.deserialize_operations(STORED_GROUP[:length])


@pytest.mark.parametrize(
    ("operations", "message"),
    [
        *(([create_transfer(1, 2, amount)], "amount must be") for amount in (-1, 2**64, 2.5, "3", True)),
        ([create_transfer(1, 2, 3, reference=b"short")], "reference must be"),
        ([create_transfer(1, 2, 3)._replace(id=uuid4())], "version 7"),
        ([create_transfer(1, 2, 3, linked=True)], "is linked but is the last"),
        ([*(create_transfer(1, 2, 3, linked=True) for _ in range(8192)), create_transfer(1, 2, 3)], "group has 8193"),
        ([TRANSFER], "appears twice"),
        ([attestlog.create_revoke_signer(1)], "requires a client with a signer"),
    ],
)
def test_invalid_operation_raises_before_anything_is_sent(start_server, operations, message):
    gateway = start_server(COMMITTED)
    with pytest.raises(ValueError, match=message):
        create_client(gateway).submit_operations([TRANSFER, *operations])
    assert gateway.requests == []


@pytest.mark.parametrize(
    ("create_operation", "message"),
    [
        (lambda: attestlog.create_hold(1, 2, -1, 60), "amount -1 is invalid"),
        (lambda: attestlog.create_hold(1, 2, 2.5, 60), "amount must be an int"),
        (lambda: attestlog.create_hold(1, 2, 3, 0), "timeout_seconds is 0"),
        (lambda: attestlog.create_void(uuid4()), "hold_id"),
        (lambda: attestlog.create_freeze(1, direction="up"), "direction is"),
        (lambda: attestlog.create_set_limits(1, min_balance=5, max_balance=4), "above max_balance"),
    ],
)
def test_invalid_parameter_is_named(create_operation, message):
    with pytest.raises(ValueError, match=message):
        create_operation()


def test_false_reply_is_logged_as_a_warning(start_server, caplog):
    caplog.set_level(logging.INFO, "attestlog")
    servers = [start_server(reply) for reply in (503, serve_proofs(build_proof(TRANSFER, phase=0)), COMMITTED)]
    assert create_client(*servers).submit_operation(TRANSFER).status is Status.COMMITTED
    levels = {record.getMessage().partition(": ")[0]: record.levelname for record in caplog.records}
    assert levels == {servers[0].url: "INFO", servers[1].url: "WARNING"}


def test_refusal_of_one_call_spares_those_that_shared_its_request(start_server):
    transfers = [create_transfer(1, 2, amount) for amount in range(1, 301)]

    def get_reply(request):
        requested = [transfer for transfer in transfers if transfer.id.bytes in request.body]
        return 403 if transfers[150] in requested else serve_proofs(build_proof(*requested))

    async def submit_all():
        client = create_client(start_server(get_reply=get_reply), client_type=AsyncClient, timeout=120)
        return await asyncio.gather(*map(client.submit_operation, transfers), return_exceptions=True)

    results = asyncio.run(submit_all())
    assert results.pop(150).status_code == 403
    assert [outcome.entry.operation for outcome in results] == transfers[:150] + transfers[151:]


def test_cancelled_call_closes_its_request(start_server):
    is_closed = threading.Event()
    gateway = start_server(lambda handler: handler.connection.recv(1) or is_closed.set())

    async def cancel_submission():
        task = asyncio.create_task(create_client(gateway, client_type=AsyncClient).submit_operation(TRANSFER))
        await asyncio.to_thread(wait_until, lambda: gateway.requests, "the request has arrived")
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(cancel_submission())
    assert is_closed.wait(60)
    assert len(gateway.requests) == 1


BUSY_PROGRAM = """
import sys, threading, attestlog
genesis = attestlog.Genesis.parse_document(__import__("json").loads(sys.argv[1]))
client = attestlog.Client(genesis, gateway_urls=[sys.argv[2]], gateway_token="token", timeout=0.001)
def submit_forever():
    while True:
        client.submit_operation(attestlog.create_transfer(1, 2, 3))
for _ in range(8):
    threading.Thread(target=submit_forever, daemon=True).start()
try:
    print("started", flush=True)
    client.submit_operation(attestlog.create_transfer(1, 2, 3), timeout=500)
except KeyboardInterrupt:
    sys.exit(7)
"""


def test_signal_interrupts_a_call_and_the_interpreter_exits_beside_busy_threads(start_server):
    gateway = start_server(CLOSE_CONNECTION)
    handler = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    command = [sys.executable, "-c", handler + BUSY_PROGRAM, GENESIS.json_text, gateway.url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=get_python_environment()) as process:
        process.stdout.readline()
        wait_until(lambda: gateway.requests, "a request has arrived")
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 7


def take_positions(follower, count):
    return [entry.position for entry in itertools.islice(follower, count)]


@pytest.mark.parametrize("new_blocks", [[0], [2, 2, 5], [0, 0, 0, 9]], ids=["shorter", "same-positions", "later"])
def test_running_follower_stops_when_delivered_entries_are_lost(start_server, new_blocks):
    log = MockLog(2, 2, 2)
    follower = create_client(serve_log(start_server, log)).follow_log()
    assert take_positions(follower, 6) == list(range(6))
    log.restore_height(1)
    log.append_blocks(*new_blocks)
    for _ in range(2):
        with pytest.raises(LogDivergedError, match="no longer extends position 5"):
            next(follower)


@pytest.mark.parametrize(("new_blocks", "expected"), [([0, 1, 1], [2, 3]), ([1], [2])])
def test_follower_continues_when_only_empty_blocks_are_lost(start_server, new_blocks, expected):
    log = MockLog(2, 0, 0)
    follower = create_client(serve_log(start_server, log)).follow_log()
    assert take_positions(follower, 2) == [0, 1]
    log.restore_height(1)
    log.append_blocks(*new_blocks)
    assert take_positions(follower, len(expected)) == expected


def test_cursor_resumes_inside_a_block_despite_a_lagging_server(start_server):
    log = MockLog(1, 0, 3, 0, 1)
    lagging, current = start_server(get_reply=log.copy_prefix(1).get_reply), serve_log(start_server, log)
    cursor, positions = Cursor(1), []
    for _ in range(4):
        follower = create_client(lagging, current).follow_log(cursor=Cursor.deserialize(cursor.serialize()))
        positions.append(next(follower).position)
        cursor = follower.cursor
    assert positions == [1, 2, 3, 4]
    with pytest.raises(ValueError, match="cursor must be"):
        Cursor.deserialize(cursor.serialize()[:-1])


@pytest.mark.parametrize(("entry_counts", "message"), [([1, 1], "parent_hash"), ([1], "another block at height 1")])
def test_chain_that_does_not_descend_from_start_is_rejected(start_server, entry_counts, message):
    server = serve_log(start_server, MockLog(*entry_counts))
    with pytest.raises(attestlog.VerificationError, match=message):
        create_client(server).verify_chain(MockLog(1).headers[1])


@pytest.fixture
def tls_server(start_server, tmp_path, monkeypatch):
    """Has the names `gateway.test` and 127.0.0.1. Its certificate is the second in `ca_file`."""
    for name in ("https_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    for name in ("other.test", "gateway.test"):
        command = (
            f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name} "
            f"-addext subjectAltName=DNS:{name},IP:127.0.0.1 -keyout key.pem -out {name}.pem"
        )
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    ssl_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    ssl_context.load_cert_chain(tmp_path / "gateway.test.pem", tmp_path / "key.pem")
    server = start_server(COMMITTED, ssl_context=ssl_context)
    server.ca_file = tmp_path / "authorities.pem"
    server.ca_file.write_text((tmp_path / "other.test.pem").read_text() + (tmp_path / "gateway.test.pem").read_text())
    return server


def get_status(url, timeout=120, **options):
    client = Client(GENESIS, gateway_urls=[url], gateway_token="token", **options)
    return client.submit_operation(TRANSFER, timeout=timeout).status


@pytest.mark.parametrize(("host", "uses_proxy"), [("gateway.test", True), ("127.0.0.1", False)])
def test_proxy_gets_only_a_tunnel_and_never_for_loopback(start_server, tls_server, monkeypatch, host, uses_proxy):
    def copy_bytes(source, destination):
        with suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)

    def serve_tunnel(handler):
        assert handler.headers["Proxy-Authorization"] == "Basic dXNlcjpwQHNz"
        with socket.create_connection(tls_server.server_address) as upstream:
            handler.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=copy_bytes, args=(handler.connection, upstream), daemon=True).start()
            copy_bytes(upstream, handler.connection)

    proxy, address = start_server(serve_tunnel), f"{host}:{tls_server.server_port}"
    monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("//", "//user:p%40ss@"))
    assert get_status(f"https://{address}", ca_file=tls_server.ca_file) is Status.COMMITTED
    assert get_status(start_server(COMMITTED).url) is Status.COMMITTED
    assert {request.path for request in proxy.requests} == ({address} if uses_proxy else set())
    assert getattr(proxy, "authorization", None) is None


def test_only_a_server_of_a_trusted_authority_gets_a_request(tls_server, tmp_path):
    url = f"https://127.0.0.1:{tls_server.server_port}"
    assert get_status(url, 0.5, ca_file=tmp_path / "other.test.pem") is Status.PENDING
    assert get_status(url.replace("127.0.0.1", "localhost"), 0.5, ca_file=tls_server.ca_file) is Status.PENDING
    assert tls_server.requests == []
    assert get_status(url, ssl_context=ssl.create_default_context(cafile=tls_server.ca_file)) is Status.COMMITTED


def test_slow_name_resolution_ends_at_the_deadline(tmp_path):
    """The resolver blocks for good, because its hosts file is a pipe without a writer."""
    os.mkfifo(tmp_path / "hosts")
    resolver = {"LD_PRELOAD": require_library("libnss_wrapper.so", "libnss-wrapper")}
    script = """
import json, os, sys, attestlog
genesis = attestlog.Genesis.parse_document(json.loads(sys.argv[1]))
client = attestlog.Client(genesis, gateway_urls=["http://localhost:1"], gateway_token="token")
try:
    client.read_account(1, timeout=0.3)
except attestlog.UnavailableError as error:
    print(error, flush=True)
# The preloaded library's destructor would wait for the resolver.
os._exit(0)
"""
    environment = get_python_environment() | resolver | {"NSS_WRAPPER_HOSTS": str(tmp_path / "hosts")}
    command = [sys.executable, "-c", script, GENESIS.json_text]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=True)
    assert "timeout" in result.stdout and "refused" not in result.stdout, result.stdout
