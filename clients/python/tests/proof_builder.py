"""Builds valid and invalid proofs with the keys of docs/test-vectors.json, whose stakes are 3, 1, 1 and 1."""

import json
import struct

from attestlog import Genesis, Result
from attestlog._encoding import compute_digest, compute_hash, encode_list
from attestlog._merkle import compute_entries_root
from attestlog.blocks import ENTRY_LAYOUT, HEADER_LAYOUT
from attestlog.operations import encode_compact
from environment import REPOSITORY
from nacl.signing import SigningKey

VECTORS = json.loads((REPOSITORY / "docs/test-vectors.json").read_text())
GENESIS = Genesis.parse_document(VECTORS["genesis"])


def get_vector(name):
    return bytes.fromhex(VECTORS[name])


def sign_digest(node_index, digest):
    return SigningKey(bytes.fromhex(VECTORS["node_seeds"][node_index])).sign(digest).signature


def build_finality(*headers, signers=(0, 1, 2), phase=1, cluster_id=GENESIS.cluster_id, sign=sign_digest):
    vote = struct.pack("<BQQ", phase, 1, headers[-1].height) + headers[-1].block_hash
    digest = compute_digest("vote", cluster_id, vote)
    signatures = [struct.pack("<H", index) + sign(index, digest) for index in signers]
    encoded = [HEADER_LAYOUT.pack(*header) for header in headers]
    return encoded[0] + encode_list(encoded[1:]) + b"\1" + vote + encode_list(signatures)


def build_header(parent=GENESIS.header, **fields):
    child = parent._replace(height=parent.height + 1, parent_hash=parent.block_hash, entry_count=0)
    return child._replace(first_position=parent.end_position, timestamp_us=parent.timestamp_us + 1)._replace(**fields)


def encode_entry(operation, result=Result.COMMITTED):
    return ENTRY_LAYOUT.pack(operation.id.bytes, *operation[1:], 0, result)


def build_receipt(operation, result=Result.COMMITTED, height=1, position=0, **certificate_options):
    entry = encode_entry(operation, result)
    entries_root = compute_entries_root([entry])
    header = build_header(height=height, first_position=position, entry_count=1, entries_root=entries_root)
    return build_finality(header, **certificate_options) + bytes(4) + encode_list([entry]) + encode_list([])


def build_block(parent, operations, **fields):
    """Returns the header and the reply of `GET /v1/blocks/{height}?body=true`."""
    body = struct.pack("<HH", 0, len(operations)) + b"".join(map(encode_compact, operations)) + bytes(64)
    entries_root = compute_entries_root([encode_entry(operation) for operation in operations])
    body = body if operations else b""
    fields |= {"entry_count": len(operations), "entries_root": entries_root, "body_hash": compute_hash("body", body)}
    header = build_header(parent, **fields)
    block = HEADER_LAYOUT.pack(*header) + body + bytes(len(operations))
    return header, {"block": block.hex(), "finality_proof": build_finality(header).hex()}


def build_absence(node_index, *ids):
    payload = encode_list([operation_id.bytes for operation_id in ids])
    signature = sign_digest(node_index, compute_digest("absence", GENESIS.cluster_id, payload))
    return struct.pack("<H", node_index) + payload + signature


def flip_bit(data, offset):
    changed = bytearray(data)
    changed[offset] ^= 1
    return bytes(changed)
