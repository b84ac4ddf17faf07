"""Deadlines, redirects, proxies and certificate authorities."""

import socket
import ssl
import subprocess
import threading
import time
from contextlib import suppress

import pytest
from attestlog import Client, Status, UnavailableError, create_transfer
from mock_server import create_client, format_receipts
from proof_builder import GENESIS, VECTORS, build_receipt
from test_client_proofs import BALANCE_ACCOUNT_ID

TRANSFER = create_transfer(1, 2, 250)
COMMITTED = format_receipts(build_receipt(TRANSFER))
BALANCE = {"proof": VECTORS["balance_proof"]}
STALLS = {
    "silent": (b"", b""),
    "header": (b"HTTP/1.1 200 OK\r\nPadding: ", b"x"),
    "body": (b"HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\n", b" "),
    "chunk-size": (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;", b"x"),
}


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in ("http_proxy", "https_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)


@pytest.mark.parametrize("stall", STALLS)
def test_stalling_server_leaves_time_for_the_next(start_server, stall):
    prefix, filler = STALLS[stall]
    disconnections = threading.Semaphore(0)

    def stall_reply(handler):
        handler.wfile.write(prefix)
        handler.connection.settimeout(0.1)
        with suppress(ConnectionError):
            for _ in range(200):
                handler.wfile.write(filler)
                with suppress(TimeoutError):
                    if not handler.connection.recv(1):
                        break
            else:
                return
        disconnections.release()

    stalling = start_server(stall_reply)
    assert create_client(stalling, start_server(COMMITTED)).submit_operation(TRANSFER, timeout=3).entry
    assert create_client(stalling, start_server(BALANCE)).read_account(BALANCE_ACCOUNT_ID, timeout=3).balance
    assert create_client(stalling).submit_operation(TRANSFER, timeout=1).status is Status.PENDING
    assert all(disconnections.acquire(timeout=10) for _ in stalling.requests)


def test_slow_name_resolution_ends_at_the_deadline(monkeypatch):
    has_returned = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: has_returned.wait(30) and [])
    start_time = time.monotonic()
    with pytest.raises(UnavailableError, match="timed out"):
        Client(GENESIS, gateway_urls=["http://localhost:1"], gateway_token="token").read_account(1, timeout=0.3)
    has_returned.set()
    assert time.monotonic() - start_time < 30


def test_redirect_is_not_followed(start_server):
    target = start_server(COMMITTED)

    def redirect(handler):
        handler.wfile.write(f"HTTP/1.1 307 Moved\r\nLocation: {target.url}/\r\nContent-Length: 0\r\n\r\n".encode())

    assert create_client(start_server(redirect)).submit_operation(TRANSFER, timeout=0.5).status is Status.PENDING
    assert target.requests == []


@pytest.fixture
def tls_server(start_server, tmp_path, monkeypatch):
    """Serves the name `gateway.test`, which resolves to loopback. Its certificate is the second in `ca_file`."""
    for name in ("other.test", "gateway.test"):
        command = (
            f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name} "
            f"-addext subjectAltName=DNS:{name},IP:127.0.0.1 -keyout key.pem -out {name}.pem"
        )
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    ssl_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    ssl_context.load_cert_chain(tmp_path / "gateway.test.pem", tmp_path / "key.pem")
    server = start_server(BALANCE, ssl_context=ssl_context)
    server.ca_file = tmp_path / "authorities.pem"
    server.ca_file.write_text((tmp_path / "other.test.pem").read_text() + (tmp_path / "gateway.test.pem").read_text())
    resolve_name = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *arguments: resolve_name("127.0.0.1", *arguments))
    return server


@pytest.mark.parametrize(
    ("host", "variables", "uses_proxy"),
    [
        ("gateway.test", {"HTTPS_PROXY": "http://user:p%40ss@{proxy}"}, True),
        ("gateway.test", {"all_proxy": "user:p%40ss@{proxy}", "no_proxy": "way.test"}, True),
        ("gateway.test", {"https_proxy": "{proxy}", "NO_PROXY": "example.test, .test"}, False),
        ("gateway.test", {"http_proxy": "{proxy}"}, False),
        ("127.0.0.1", {"https_proxy": "{proxy}"}, False),
    ],
)
def test_proxy_gets_only_a_tunnel_and_never_for_loopback(
    start_server, tls_server, monkeypatch, host, variables, uses_proxy
):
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
    for name, value in variables.items():
        monkeypatch.setenv(name, value.format(proxy=proxy.url.removeprefix("http://")))
    client = Client(GENESIS, gateway_urls=[f"https://{address}"], gateway_token="token", ca_file=tls_server.ca_file)
    assert client.read_account(BALANCE_ACCOUNT_ID).balance == 1_000_000
    assert proxy.requests == [(address, None)] * uses_proxy
    assert getattr(proxy, "authorization", None) is None

    plain_url = f"http://{host}:{start_server(BALANCE).server_port}"
    assert Client(GENESIS, gateway_urls=[plain_url], gateway_token="token").read_account(BALANCE_ACCOUNT_ID)
    assert len(proxy.requests) == uses_proxy


def test_server_of_another_authority_gets_no_request(tls_server):
    client = Client(GENESIS, gateway_urls=[f"https://127.0.0.1:{tls_server.server_port}"], gateway_token="token")
    with pytest.raises(UnavailableError):
        client.read_account(BALANCE_ACCOUNT_ID, timeout=0.5)
    assert tls_server.requests == []
