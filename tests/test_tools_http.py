"""`--url` follows curl's conventions, and only the server sees the token."""

import ssl

import pytest
from local_cluster import start_cluster
from tcp_relay import clear_network_variables, create_certificate, relay_connection, serve_connections


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("http"), "--sequencers=1", "--verifiers=4", "--accounts=10") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch):
    clear_network_variables(monkeypatch)


@pytest.fixture
def node_port(cluster):
    return int(cluster.urls["verifier-0"].rsplit(":", 1)[1])


@pytest.fixture
def https_port(node_port, tmp_path):
    """Writes the authorities `issuer` and `other`, and serves the node with a certificate of the first."""
    for name, issuer in [("other", None), ("issuer", None), ("server", "issuer")]:
        create_certificate(tmp_path, name, issuer)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    with serve_connections(lambda raw: relay_connection(context.wrap_socket(raw, server_side=True), node_port)) as port:
        yield port


def create_proxy(target_port, seen):
    """Returns a handler that answers CONNECT, always with a tunnel to `target_port`, and records what it reads."""

    def record_data(data):
        seen.append(data)
        return data

    def handle_connection(connection):
        request = b""
        while not request.endswith(b"\r\n\r\n"):
            request += record_data(connection.recv(1))
        connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        relay_connection(connection, target_port, record_data)

    return handle_connection


@pytest.mark.parametrize("variable", ["HTTPS_PROXY", "http_proxy", "ALL_PROXY"])
def test_plain_request_never_passes_a_proxy(cluster, node_port, monkeypatch, variable):
    seen = []
    with serve_connections(create_proxy(node_port, seen)) as port:
        monkeypatch.setenv(variable, f"http://127.0.0.1:{port}")
        assert cluster.run_json("audit", "--url", cluster.urls["verifier-0"])["valid"]
    assert not seen


def test_https_passes_the_proxy_unless_excluded(cluster, https_port, tmp_path, monkeypatch):
    seen, arguments = [], ["audit", "--url", f"https://localhost:{https_port}", "--ca-file", tmp_path / "issuer.pem"]
    with serve_connections(create_proxy(https_port, seen)) as port:
        monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{port}")
        monkeypatch.setenv("no_proxy", "example.test, localhost")
        assert cluster.run_json(*arguments)["valid"] and not seen
        monkeypatch.setenv("no_proxy", "example.test")
        assert cluster.run_json(*arguments)["valid"]
    assert b"".join(seen).startswith(b"CONNECT localhost:") and cluster.token.encode() not in b"".join(seen)


def test_trusts_every_certificate_of_a_bundle_and_no_other(cluster, https_port, tmp_path, monkeypatch):
    bundle, arguments = tmp_path / "bundle.pem", ["audit", "--url", f"https://localhost:{https_port}"]
    bundle.write_text((tmp_path / "other.pem").read_text() + (tmp_path / "issuer.pem").read_text())
    assert cluster.run_json(*arguments, "--ca-file", bundle)["valid"]
    assert "certificate" in cluster.run_failing_command(*arguments)
    monkeypatch.setenv("SSL_CERT_FILE", str(bundle))
    assert cluster.run_json(*arguments)["valid"]
    assert "certificate" in cluster.run_failing_command(*arguments, "--ca-file", tmp_path / "other.pem")


def test_redirect_is_reported_and_not_followed(cluster):
    seen = []

    def send_redirect(connection):
        connection.recv(1 << 16)
        connection.sendall(f"HTTP/1.1 302 Found\r\nLocation: {location}\r\nContent-Length: 0\r\n\r\n".encode())

    def record_and_close(connection):
        seen.append(connection.recv(1 << 16))
        connection.close()

    with serve_connections(record_and_close) as target_port, serve_connections(send_redirect) as port:
        location = f"http://127.0.0.1:{target_port}/moved"
        assert location in cluster.run_failing_command("audit", "--url", f"http://127.0.0.1:{port}")
    assert not seen
