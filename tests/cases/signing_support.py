"""The hashes and signatures of docs/formats.md."""

from pathlib import Path

import blake3
import nacl.signing


def compute_hash(domain, data):
    return blake3.blake3(data, key=domain.encode().ljust(32, b"\0")).digest()


def compute_envelope_digest(cluster_id, payload):
    return compute_hash("attestlog/1/envelope", cluster_id + bytes(8) + blake3.blake3(payload).digest())


def sign_message(key_path, message):
    """Returns the public key of the seed in `key_path`, and its Ed25519 signature of `message`."""
    key = nacl.signing.SigningKey(bytes.fromhex(Path(key_path).read_text()))
    return bytes(key.verify_key), key.sign(message).signature
