"""A loopback TCP server that tests put between a tool and its server, and certificates for it."""

import select
import socket
import subprocess
import threading
from contextlib import contextmanager, suppress

from environment import LOOPBACK, require_program

NETWORK_VARIABLES = [
    "SSL_CERT_FILE",
    "SSL_CERT_DIR",
    "CURL_CA_BUNDLE",
    "HTTP_PROXY",
    "HTTPS_PROXY",
    "ALL_PROXY",
    "NO_PROXY",
]


def clear_network_variables(monkeypatch):
    """The machine's own proxy and authorities must not affect a test."""
    for name in NETWORK_VARIABLES:
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.lower(), raising=False)


@contextmanager
def serve_connections(handle_connection):
    """Yields a port. Each connection gets a thread, and stays open until the context ends."""
    connections = []

    def run_handler(connection):
        with suppress(OSError):
            handle_connection(connection)

    def accept_connections():
        with suppress(OSError):
            while True:
                connections.append(listener.accept()[0])
                threading.Thread(target=run_handler, args=[connections[-1]], daemon=True).start()

    with socket.create_server((LOOPBACK, 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield listener.getsockname()[1]
        finally:
            for connection in [listener, *connections]:
                with suppress(OSError), connection:
                    connection.shutdown(socket.SHUT_RDWR)


def relay_connection(client, port, filter_request=lambda data: data):
    """Copies both ways between `client` and the loopback `port`. What the client sends passes `filter_request`."""
    with socket.create_connection((LOOPBACK, port)) as server:
        while True:
            is_buffered = hasattr(client, "pending") and client.pending()
            for source in [client] if is_buffered else select.select([client, server], [], [])[0]:
                if not (data := source.recv(1 << 16)):
                    return client.shutdown(socket.SHUT_RDWR)
                server.sendall(filter_request(data)) if source is client else client.sendall(data)


def create_certificate(directory, name, issuer=None):
    """Writes NAME.pem and NAME.key, for `localhost`. Without an `issuer` it is self-signed, and an authority."""
    command = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name} "
    command += f"-addext subjectAltName=DNS:localhost -keyout {name}.key -out {name}.pem"
    if issuer:
        command += f" -CA {issuer}.pem -CAkey {issuer}.key -addext basicConstraints=CA:FALSE"
    openssl = require_program("openssl", "openssl")
    subprocess.run([openssl, *command.split()], cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.pem"
