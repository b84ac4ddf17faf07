"""Starts local clusters, sends HTTP requests and encodes envelopes. Signing needs the packages blake3 and PyNaCl."""

import contextlib
import http.client
import json
import struct
import subprocess
import tempfile
import urllib.parse
import uuid
from pathlib import Path

import nacl.signing
from case_support import BASE_PORT, BINARY, create_id, run_program
from signing_support import compute_envelope_digest


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)

    def run_command(self, *arguments, check=True, timeout=120):
        return run_program([BINARY, *arguments, "--dir", self.directory], check, timeout)

    def refresh_status(self):
        self.status = json.loads(self.run_command("cluster", "status", "--json", check=False).stdout)
        self.token, self.gateway_url = self.status["token"], self.status["gateway_url"]
        return self.status

    def list_stopped_processes(self):
        status = self.refresh_status()
        names = [node["name"] for node in status["nodes"] if node["pid"] is None]
        return names + (["gateway"] if status["gateway_pid"] is None else [])

    def create_token(self, name, scopes, *options):
        return self.run_command("token", "create", name, f"--scopes={scopes}", *options).stdout.strip()

    def send_request(self, path, body=None, token=None, headers=None, url=None, timeout=30):
        """Returns the status code and the body, which is parsed if it is JSON. The default `url` is the gateway's."""
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        address = urllib.parse.urlsplit(url or self.gateway_url).netloc
        with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            content = response.read()
        return response.status, json.loads(content) if "json" in response.getheader("Content-Type", "") else content

    def get_cluster_id(self):
        return self.send_request("/v1/time")[1]["cluster_id"]

    def load_signer(self, key_path, index=None):
        """`key_path` is relative to the cluster directory. The default `index` is the key's index in the genesis."""
        key = nacl.signing.SigningKey(bytes.fromhex((self.directory / key_path).read_text().strip()))
        if index is None:
            signers = json.loads((self.directory / "genesis.json").read_text())["signers"]
            index = [signer["public_key"] for signer in signers].index(bytes(key.verify_key).hex())
        return Signer(self.get_cluster_id(), index, key)


class Signer:
    def __init__(self, cluster_id, index, key):
        self.cluster_id, self.index, self.key = bytes.fromhex(cluster_id), index, key

    def sign_envelope(self, operations, attachment=None):
        """`operations` are results of `encode_operation`."""
        payload = struct.pack("<HH", self.index, len(operations)) + b"".join(operations)
        if attachment is not None:
            payload += struct.pack("<I", len(attachment)) + attachment
        digest = compute_envelope_digest(self.cluster_id, payload)
        return payload + self.key.sign(digest).signature


def add_revoked_signer(cluster):
    """Adds a signer with the permission `transfer`, revokes it, and checks that its envelope gets 403."""
    key = nacl.signing.SigningKey.generate()
    index = len(json.loads((cluster.directory / "genesis.json").read_text())["signers"])
    cluster.run_command("signer", "add", bytes(key.verify_key).hex(), "--permissions=transfer")
    cluster.run_command("signer", "revoke", index)
    signer = Signer(cluster.get_cluster_id(), index, key)
    envelope = signer.sign_envelope([encode_operation(0, create_id(), 1, 2, 1)])
    status_code, reply = cluster.send_request("/v1/envelopes", {"envelope": envelope.hex()})
    if status_code != 403 or "revoked" not in reply["detail"]:
        raise RuntimeError(f"the envelope of revoked signer {index} got {status_code}: {reply}")
    return signer


def enable_gateway_tls(cluster, *openssl_options):
    """Stops the gateway and configures a self-signed certificate. Returns the paths of the certificate and the key."""
    certificate_path, key_path = cluster.directory / "certificate.pem", cluster.directory / "tls-key.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=gateway",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            key_path,
            "-out",
            certificate_path,
            *openssl_options,
        ],
        check=True,
        capture_output=True,
    )
    key_path.chmod(0o600)
    cluster.run_command("cluster", "stop", "gateway")
    settings = f'[http]\ntls_certificate = "{certificate_path}"\ntls_private_key = "{key_path}"\n'
    (cluster.directory / "gateway/gateway.toml").write_text(settings)
    return certificate_path, key_path


def encode_operation(
    kind,
    operation_id,
    debit=0,
    credit=0,
    amount=0,
    code=0,
    reference=bytes(16),
    linked=False,
    up_to=False,
    authority=None,
    key_hash=None,
    argument=bytes(16),
):
    """Returns the compact encoding of docs/formats.md and docs/format-2.md. `authority` is (origin, mask)."""
    integers = [value.to_bytes(8, "little").rstrip(b"\0") for value in (debit, credit, amount, code)]
    flags = up_to * 2 | (authority is not None) * 4 | (key_hash is not None) * 8 | any(argument) * 16
    tag = kind | linked * 0x10 | any(reference) * 0x20 | bool(flags) * 0x40
    lengths = [len(integers[0]) | len(integers[1]) << 4, len(integers[2]) | len(integers[3]) << 4]
    encoding = bytes([tag, *lengths]) + uuid.UUID(operation_id).bytes + b"".join(integers)
    encoding += reference if any(reference) else b""
    if flags:
        encoding += bytes([flags]) + (struct.pack("<QB", *authority) if authority else b"")
        encoding += (key_hash or b"") + (argument if any(argument) else b"")
    return encoding


def create_transfer(debit=1, credit=2, amount=1, **fields):
    return {"id": create_id(), "debit": str(debit), "credit": str(credit), "amount": str(amount), **fields}


@contextlib.contextmanager
def start_cluster(*options, topology=("--verifiers=4", "--sequencers=2", "--accounts=20")):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        try:
            cluster.run_command("cluster", "up", *topology, f"--base-port={BASE_PORT}", *options)
            cluster.refresh_status()
            yield cluster
        finally:
            cluster.run_command("cluster", "down", check=False)
