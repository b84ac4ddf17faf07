"""Cluster control, HTTP requests and a programmable HTTP proxy for the client scenarios."""

import contextlib
import glob
import http.client
import http.server
import json
import os
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid

from case_support import BASE_PORT, BINARY, create_id, find_faketime_library, run_program
from signing_support import compute_envelope_digest, sign_message


def run_command(*arguments, check=True, environment=None):
    """Runs attestlog on the cluster directory `cluster` of the working directory."""
    return run_program([BINARY, *arguments, "--dir", "cluster"], check, env=os.environ | (environment or {}))


@contextlib.contextmanager
def start_cluster(*options):
    """Starts a cluster in a temporary working directory, and yields the output of `cluster status`."""
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        topology = ["--verifiers=4", "--sequencers=2", "--observers=1", "--accounts=1000"]
        try:
            yield json.loads(
                run_command("cluster", "up", *topology, f"--base-port={BASE_PORT}", *options, "--json").stdout
            )
        finally:
            run_command("cluster", "down", check=False)


def create_faketime_environment(offset_seconds):
    """Returns the variables that shift the wall clock of one process by `offset_seconds`, with libfaketime."""
    return {
        "LD_PRELOAD": find_faketime_library(),
        "FAKETIME": f"{offset_seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def restart_cluster_at(offset_seconds):
    """Restarts every process of the cluster with its clock `offset_seconds` after the true time."""
    run_command("cluster", "down")
    for path in glob.glob("cluster/nodes/*/clock.toml"):
        os.unlink(path)
    run_command("cluster", "up", environment=create_faketime_environment(offset_seconds))


def create_token(name, scopes):
    token = run_command("token", "create", name, f"--scopes={scopes}").stdout.strip()
    time.sleep(0.3)  # Servers reload tokens.toml within 100 ms.
    return token


def send_request(base_url, path, token, body=None, headers=None):
    """Returns the HTTP status code and the JSON body."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(base_url + path, data, {"Authorization": f"Bearer {token}"} | (headers or {}))
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.load(response)


def read_balance(status, account_id):
    return int(send_request(status["gateway_url"], f"/v1/accounts/{account_id}", status["token"])[1]["balance"])


def generate_id(offset_seconds=0):
    """Returns a UUIDv7 whose time is `offset_seconds` after the true time."""
    return uuid.UUID(create_id(offset_seconds))


def create_client(status, client_class=None, **options):
    import attestlog

    settings = {"gateway_urls": [status["gateway_url"]], "gateway_token": status["token"]} | options
    return (client_class or attestlog.Client)(attestlog.Genesis.load_file("cluster/genesis.json"), **settings)


def load_signer():
    import attestlog

    genesis = attestlog.Genesis.load_file("cluster/genesis.json")
    return attestlog.Signer.load_file(genesis, "cluster/client/operator.key")


def forward_request(base_url, method, path, headers, body):
    """Returns the HTTP status code and the body, as bytes."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(base_url).netloc, timeout=30)
    with contextlib.closing(connection):
        connection.request(
            method, path, body, {name: value for name, value in headers.items() if name.lower() != "content-length"}
        )
        response = connection.getresponse()
        return response.status, response.read()


@contextlib.contextmanager
def start_proxy(handle_request, port_offset=90):
    """Yields the URL of a server that answers with `handle_request(method, path, headers, body) -> (status, body)`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status_code, reply = handle_request(self.command, self.path, dict(self.headers), body)
            with contextlib.suppress(OSError):
                self.send_response(status_code)
                self.send_header("Content-Length", str(len(reply)))
                self.end_headers()
                self.wfile.write(reply)

        do_GET = do_POST

        def log_message(self, *arguments):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + port_offset), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{BASE_PORT + port_offset}"
        finally:
            server.shutdown()


def sign_envelope(status, key_path, payload):
    """Returns `payload` and its signature by the key in `key_path`, in hex."""
    cluster_id = bytes.fromhex(send_request(status["gateway_url"], "/v1/time", status["token"])[1]["cluster_id"])
    digest = compute_envelope_digest(cluster_id, payload)
    return (payload + sign_message(key_path, digest)[1]).hex()
