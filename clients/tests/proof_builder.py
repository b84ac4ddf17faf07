"""Builds valid and invalid proofs of format 1 from docs/formats.md, with no code of the clients.

The default keys are those of docs/test-vectors.json, whose stakes are 3, 1, 1 and 1.
"""

import json
import struct
from typing import NamedTuple

from attestlog import Genesis, Result
from blake3 import blake3
from environment import REPOSITORY
from nacl.signing import SigningKey

VECTORS = json.loads((REPOSITORY / "docs/test-vectors.json").read_text())
GENESIS = Genesis.parse_document(VECTORS["genesis"])
HEADER_LAYOUT = struct.Struct("<H32sQQ32sQQI32s32s32s32s")
ENTRY_LAYOUT = struct.Struct("<16sQQQ16sHB?HB")


def get_vector(name):
    return bytes.fromhex(VECTORS[name])


def compute_hash(tag, data, version=1):
    return blake3(data, key=f"attestlog/{version}/{tag}".encode().ljust(32, b"\0")).digest()


def compute_digest(tag, cluster_id, payload, version=1, incarnation=b""):
    """`incarnation` is empty for the initial one."""
    return compute_hash(tag, cluster_id + bytes(8) + blake3(payload).digest() + incarnation, version)


def encode_list(items):
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_header(header):
    return HEADER_LAYOUT.pack(*header[:12])


def encode_entry(operation, result=Result.COMMITTED):
    return ENTRY_LAYOUT.pack(operation.id.bytes, *operation[1:8], 0, result)


def encode_compact(operation):
    integers = (operation.debit, operation.credit, operation.amount, operation.code)
    debit, credit, amount, code = (value.to_bytes((value.bit_length() + 7) // 8, "little") for value in integers)
    reference = operation.reference if any(operation.reference) else b""
    flags = operation.kind | 0x10 * operation.linked | 0x20 * bool(reference)
    prefix = bytes((flags, len(debit) | len(credit) << 4, len(amount) | len(code) << 4))
    return b"".join((prefix, operation.id.bytes, debit, credit, amount, code, reference))


def compute_entries_root(entries):
    level = [compute_hash("entry-leaf", entry + b"\0") for entry in entries] or [bytes(32)]
    while len(level) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        level = [compute_hash("entry-node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
    return level[0]


def sign_digest(node_index, digest):
    return SigningKey(bytes.fromhex(VECTORS["node_seeds"][node_index])).sign(digest).signature


def build_finality(*headers, signers=(0, 1, 2), phase=1, cluster_id=None, sign=sign_digest, incarnation=b""):
    encoded = list(map(encode_header, headers))
    vote = struct.pack("<BQQ", phase, 1, headers[-1].height) + compute_hash("header", encoded[-1])
    digest = compute_digest("vote", cluster_id or headers[0].cluster_id, vote, incarnation=incarnation)
    signatures = [struct.pack("<H", index) + sign(index, digest) for index in signers]
    certificate = bytes([phase | 0x80 * bool(incarnation)]) + vote[1:] + encode_list(signatures) + incarnation
    return encoded[0] + encode_list(encoded[1:]) + b"\1" + certificate


def sign_as_quorum(
    tag,
    version,
    payload,
    fields=b"",
    incarnation=b"",
    cluster_id=GENESIS.cluster_id,
    sign=sign_digest,
    signers=(0, 1, 2),
):
    digest = compute_digest(tag, cluster_id, payload + fields, version, incarnation)
    return encode_list([struct.pack("<H", index) + fields + sign(index, digest) for index in signers])


def build_recovery(parent, base_finality, start_us):
    """Returns the id and the link of a recovery of the incarnation `parent`. `base_finality` has no descendants."""
    header, certificate = base_finality[: HEADER_LAYOUT.size], base_finality[HEADER_LAYOUT.size + 4 :]
    proposal = parent.ljust(32, b"\0") + header + certificate + bytes(4) + struct.pack("<Q", start_us) + bytes(4)
    incarnation = compute_hash("incarnation", proposal, 4)
    return incarnation, b"\xff" + proposal + sign_as_quorum("recovery-approval", 4, incarnation, incarnation=parent)


def build_header(parent=GENESIS.header, **fields):
    parent_hash = compute_hash("header", encode_header(parent))
    child = parent._replace(height=parent.height + 1, parent_hash=parent_hash, entry_count=0)
    return child._replace(first_position=parent.end_position, timestamp_us=parent.timestamp_us + 1)._replace(**fields)


class Proof(NamedTuple):
    """Proves every entry of one block."""

    finality: bytes
    entries: list[bytes]

    def encode_range_receipt(self):
        return self.finality + bytes(4) + encode_list(self.entries) + encode_list([])

    def encode_block_receipt(self):
        indexes = [struct.pack("<I", index) for index in range(len(self.entries))]
        return self.finality + encode_list(indexes) + encode_list(self.entries) + encode_list([])


def build_proof(*operations, result=Result.COMMITTED, position=0, parent=GENESIS.header, **certificate_options):
    entries = [encode_entry(operation, result) for operation in operations]
    entries_root = compute_entries_root(entries)
    header = build_header(parent, first_position=position, entry_count=len(entries), entries_root=entries_root)
    return Proof(build_finality(header, **certificate_options), entries)


def build_receipt(operation, **options):
    return build_proof(operation, **options).encode_range_receipt()


def build_block(parent, operations, **fields):
    """Returns the header and the encoded block."""
    body = struct.pack("<HH", 0, len(operations)) + b"".join(map(encode_compact, operations)) + bytes(64)
    entries_root = compute_entries_root([encode_entry(operation) for operation in operations])
    body = body if operations else b""
    fields |= {"entry_count": len(operations), "entries_root": entries_root, "body_hash": compute_hash("body", body)}
    header = build_header(parent, **fields)
    return header, encode_header(header) + body + bytes(len(operations))


def build_absence(node_index, *ids, cluster_id=GENESIS.cluster_id, sign=sign_digest):
    payload = encode_list([operation_id.bytes for operation_id in ids])
    signature = sign(node_index, compute_digest("absence", cluster_id, payload))
    return struct.pack("<H", node_index) + payload + signature


def flip_bit(data, offset):
    changed = bytearray(data)
    changed[offset] ^= 1
    return bytes(changed)
