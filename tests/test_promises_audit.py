"""`attestlog audit` fails, and names the height, when a server or a disk changes one byte."""

import json
import threading
import urllib.request
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from local_cluster import start_cluster

from harness.formats import HEADER
from harness.processes import flip_bit
from harness.workload import create_transfers

FRESHNESS_PROOF_TAG = 27


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("audit"), "--sequencers=1", "--verifiers=4", "--accounts=10") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def block(cluster):
    client = cluster.create_client("gateway")
    _, reply = client.send_request("/v1/transfers", {"transfers": create_transfers([(1, 2, 250), (1, 3, 5)])})
    height = reply["results"][0]["height"]
    path = f"/v1/blocks/{height}?body=true&min_height={height + 2}"
    return cluster.create_client("verifier-0").send_request(path)[1]


@contextmanager
def serve_altered_replies(cluster, alter_reply):
    """Yields the URL of a proxy for verifier-0 that passes each reply through `alter_reply`."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            url = f"http://{cluster.get_http_address('verifier-0')}{self.path}"
            request = urllib.request.Request(url, body, {"Authorization": self.headers["Authorization"]})
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
                reply = alter_reply(bytearray(response.read()))
            self.send_response(200)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def run_audit(cluster, *options):
    result = cluster.try_command("audit", *options, "--json")
    assert result.stdout, result.stderr
    verdict = json.loads(result.stdout)
    assert verdict["valid"] == (result.returncode == 0)
    return verdict


def test_audit_passes_through_an_honest_proxy(cluster, block):
    with serve_altered_replies(cluster, bytes) as url:
        assert run_audit(cluster, "--url", url, "--replay")["height"] >= block["height"]


def test_audit_names_the_height_of_any_changed_byte_of_a_block(cluster, block):
    encoding = bytes.fromhex(block["block"])
    # Every seventh byte reaches each field of the header and the body. The last two bytes are the results.
    for offset in [*range(0, len(encoding), 7), len(encoding) - 2, len(encoding) - 1]:
        altered = bytearray(encoding)
        altered[offset] ^= 1
        with serve_altered_replies(cluster, lambda reply, altered=altered: reply.replace(encoding, altered)) as url:
            verdict = run_audit(cluster, "--url", url)
        # A header with another timestamp or root is well formed, and only its child shows the change.
        expected_heights = [block["height"], block["height"] + 1] if offset < HEADER.size else [block["height"]]
        assert verdict.get("failed_height") in expected_heights, (offset, verdict)


def test_audit_names_the_height_of_a_changed_certificate(cluster, block):
    def alter_last_signature(reply):
        # The proof of freshness comes first, and has no certificate. The answer's tag follows Ok and a height.
        if reply[9] != FRESHNESS_PROOF_TAG:
            reply[-10] ^= 1
        return reply

    with serve_altered_replies(cluster, alter_last_signature) as url:
        verdict = run_audit(cluster, "--url", url)
    assert not verdict["valid"] and verdict["failed_height"] >= 1


def test_audit_fails_on_a_changed_byte_anywhere_in_a_backup(cluster, block, tmp_path):
    cluster.run_command("backup", "verifier-0", "--output", tmp_path)
    assert run_audit(cluster, "--archive", tmp_path, "--replay")["height"] >= block["height"]
    for path in filter(Path.is_file, tmp_path.rglob("*")):
        size = path.stat().st_size
        for offset in range(0, size, size // (60 if path.parent.name == "tails" else 5) or 1):
            flip_bit(path, offset)
            assert cluster.try_command("audit", "--archive", tmp_path).returncode == 1, f"offset {offset} of {path}"
            flip_bit(path, offset)
