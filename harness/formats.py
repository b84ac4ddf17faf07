"""The encodings of docs/formats.md and docs/format-2.md that the checks need."""

import struct
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any, NamedTuple

from harness.crypto import hash_tagged, hash_unkeyed, sign_message, verify_signature

Json = dict[str, Any]
# The public key and the stake of each node, by id.
Committee = dict[int, tuple[bytes, int]]

HEADER = struct.Struct("<BB32sQQ32sQQI32s32s32s32s")
# A hash follows the fixed fields of a header for each of these.
HEADER_FLAGS = BOUNDARY_FLAG, SKIP_FLAG, TABLES_FLAG = 1, 2, 4
VOTE = struct.Struct("<BQQ32s")
COMMIT_PHASE = 1
VIEWS_PER_EPOCH = 10_000_000_000
ZERO_HASH = bytes(32)
ROLES = ("verifier", "sequencer", "observer")
KINDS = (
    *("transfer", "open_account", "freeze", "unfreeze", "add_signer", "revoke_signer", "hold", "capture", "void"),
    *("expire_hold", "set_limits", "set_permissions", "record_batch"),
    *("schedule_epoch", "activate_epoch", "cancel_epoch"),
)
# The index is the result byte.
RESULTS = (
    *("committed", "duplicate", "out_of_window", "zero_amount", "same_account", "unknown_account"),
    *("currency_mismatch", "account_frozen", "insufficient_funds", "overflow", "linked_failed", "unauthorized"),
    *("account_exists", "signer_exists", "unknown_signer", "capacity_exceeded", "last_administrator", "not_frozen"),
    *("duplicate_key", "unknown_hold", "hold_expired", "exceeds_hold", "balance_limit_exceeded", "batch_conflict"),
    *("invalid_epoch_config", "missing_approval", "stale_epoch", "change_pending", "no_scheduled_change"),
    "members_not_ready",
)
# The frozen directions of an account, by its flags.
FREEZE_FLAGS = {frozenset(): 0, frozenset({"debit", "credit"}): 2, frozenset({"debit"}): 4, frozenset({"credit"}): 8}


class Header(NamedTuple):
    version: int
    flags: int
    cluster_id: bytes
    epoch: int
    height: int
    parent_hash: bytes
    timestamp_us: int
    first_position: int
    entry_count: int
    body_hash: bytes
    entries_root: bytes
    delta_hash: bytes
    state_root: bytes
    # Empty if absent.
    next_epoch_hash: bytes
    skip_hash: bytes
    tables_hash: bytes


@dataclass(slots=True)
class Account:
    balance: int
    currency: str
    is_issuer: bool = False
    frozen_directions: frozenset[str] = frozenset()
    held: int = 0
    incoming: int = 0
    # None is the default of the account's kind.
    min_balance: int | None = None
    max_balance: int | None = None

    def get_minimum(self) -> int | None:
        return 0 if self.min_balance is None and not self.is_issuer else self.min_balance


@dataclass
class Signer:
    public_key: bytes
    permissions: int
    is_revoked: bool = False


def decode_header(encoding: bytes) -> Header:
    hashes = (encoding[start : start + 32] for start in range(HEADER.size, len(encoding), 32))
    optional_hashes = (next(hashes) if encoding[1] & flag else b"" for flag in HEADER_FLAGS)
    return Header._make([*HEADER.unpack_from(encoding), *optional_hashes])


def split_headers(data: bytes, offset: int = 0) -> Iterator[bytes]:
    """Yields the encodings of the consecutive headers from `offset` on."""
    while offset < len(data):
        length = HEADER.size + 32 * data[offset + 1].bit_count()
        yield data[offset : offset + length]
        offset += length


def encode_list(items: Sequence[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_signers(signers: Sequence[Signer]) -> bytes:
    return encode_list([signer.public_key + bytes([signer.permissions, signer.is_revoked]) for signer in signers])


def get_genesis_signers(genesis: Json) -> list[Signer]:
    return [
        Signer(bytes.fromhex(signer["public_key"]), signer["permissions"], signer.get("revoked", False))
        for signer in genesis["signers"]
    ]


def compute_cluster_id(genesis: Json) -> bytes:
    limits = (genesis["id_window_before_ms"], genesis["id_window_after_ms"], genesis["max_clock_skew_ms"])
    interval = genesis["block_interval_ms"]
    nodes = [
        struct.pack("<I", len(node["name"]))
        + node["name"].encode()
        + struct.pack("<BQ", ROLES.index(node["role"]), node["stake"])
        + bytes.fromhex(node["public_key"])
        for node in genesis["nodes"]
    ]
    fields = [
        struct.pack("<HQIII", genesis["version"], genesis["timestamp_us"], *limits),
        b"\0" if interval is None else struct.pack("<BI", 1, interval),
        struct.pack("<Q?", genesis["account_count"], genesis["generated_accounts"]),
        bytes.fromhex(genesis["state_root"]),
        encode_list(nodes),
        encode_signers(get_genesis_signers(genesis)),
        struct.pack("<H", genesis["protocol_version"]) if "protocol_version" in genesis else b"",
    ]
    return hash_tagged("genesis", b"".join(fields))


def compute_digest(tag: str, cluster_id: bytes, payload: bytes, epoch: int = 0) -> bytes:
    return hash_tagged(tag, cluster_id + struct.pack("<Q", epoch) + hash_unkeyed(payload))


def verify_finality_proof(committees: Sequence[Committee], cluster_id: bytes, proof: bytes) -> bytes:
    """Returns the header that `proof` finalizes. Raises ValueError if the proof is invalid."""
    header = first_header = next(split_headers(proof))
    (descendant_count,), offset = struct.unpack_from("<I", proof, len(header)), len(header) + 4
    for descendant in islice(split_headers(proof, offset), descendant_count):
        if decode_header(descendant).parent_hash != hash_tagged("header", header):
            raise ValueError("a linking header does not follow its parent")
        header, offset = descendant, offset + len(descendant)
    if not proof[offset]:
        raise ValueError("the certificate is absent")
    verify_certificate(committees, cluster_id, header, proof[offset + 1 :])
    return first_header


def verify_certificate(committees: Sequence[Committee], cluster_id: bytes, header: bytes, certificate: bytes) -> None:
    """Raises ValueError unless a quorum of the epoch of `header` has finalized it."""
    vote, fields = certificate[: VOTE.size], decode_header(header)
    phase, view, height, block_hash = VOTE.unpack(vote)
    if (phase, height, block_hash) != (COMMIT_PHASE, fields.height, hash_tagged("header", header)):
        raise ValueError(f"the certificate of phase {phase} and height {height} does not finalize the last header")
    if view // VIEWS_PER_EPOCH != fields.epoch or fields.epoch >= len(committees):
        raise ValueError(f"view {view} is not of epoch {fields.epoch}, or that epoch has no proof")
    signatures = dict(struct.iter_unpack("<H64s", certificate[VOTE.size + 4 :]))
    committee, digest = committees[fields.epoch], compute_digest("vote", cluster_id, vote, fields.epoch)
    for node_id, signature in signatures.items():
        if node_id not in committee or not verify_signature(committee[node_id][0], digest, signature):
            raise ValueError(f"the signature of node {node_id} is invalid")
    stake = sum(committee[node_id][1] for node_id in signatures)
    if 3 * stake <= 2 * sum(member_stake for _, member_stake in committee.values()):
        raise ValueError(f"stake {stake} is not a quorum")


def encode_envelope(cluster_id: bytes, signer_index: int, seed: bytes, transfers: Sequence[Json]) -> bytes:
    """Signs `transfers`, which have the fields of the HTTP API but no code or reference, and may have `key_hash`."""
    payload = struct.pack("<HH", signer_index, len(transfers))
    for transfer in transfers:
        debit, credit, amount = (
            int(transfer[field]).to_bytes(8, "little").rstrip(b"\0") for field in ("debit", "credit", "amount")
        )
        optional_fields = b"\x08" + transfer["key_hash"] if "key_hash" in transfer else b""
        tag = 0x10 * transfer.get("linked", False) | 0x40 * bool(optional_fields)
        payload += bytes([tag, len(debit) | len(credit) << 4, len(amount)])
        payload += uuid.UUID(transfer["id"]).bytes + debit + credit + amount + optional_fields
    return payload + sign_message(seed, compute_digest("envelope", cluster_id, payload))


def decode_absent_ids(statement: bytes) -> list[str]:
    return [str(uuid.UUID(bytes=encoding)) for (encoding,) in struct.iter_unpack("16s", statement[6:-64])]


def decode_genesis_accounts(data: bytes) -> Iterator[tuple[int, Account]]:
    """Yields the ids and accounts of a genesis-accounts.bin file, in slot order."""
    (version,) = struct.unpack_from("<H", data, 14)
    parts = split_parts(data[16:])
    for chunk in parts:
        accounts = list(decode_account_chunk(chunk))
        if version == 2:
            for (_, account), (_, _, minimum, maximum) in zip(accounts, decode_cells(next(parts)), strict=True):
                # The default limits are zero.
                (signed_minimum,) = struct.unpack("<q", struct.pack("<Q", minimum ^ account.is_issuer << 63))
                account.min_balance = signed_minimum if minimum else None
                account.max_balance = maximum ^ (2**64 - 1) if maximum else None
        yield from accounts


def split_parts(data: bytes) -> Iterator[bytes]:
    offset = 0
    while offset < len(data):
        start, offset = offset + 4, offset + 4 + int.from_bytes(data[offset : offset + 4], "little")
        yield data[start:offset]


def decode_cells(data: bytes) -> Iterator[list[int]]:
    """Yields the four words of each record of one cell."""
    offset, words = 0, [0] * 4
    while offset < len(data):
        lengths, offset = int.from_bytes(data[offset : offset + 2], "little"), offset + 2
        for index in range(4):
            start, offset = offset, offset + (lengths >> 4 * index & 15)
            words[index] ^= int.from_bytes(data[start:offset], "little")
        yield words.copy()


def decode_account_chunk(data: bytes) -> Iterator[tuple[int, Account]]:
    offset, currency = 8, ""
    while offset < len(data):
        flags, lengths = data[offset : offset + 2]
        id_end = offset + 2 + (lengths & 15)
        account_id = int.from_bytes(data[offset + 2 : id_end], "little")
        offset = id_end + (lengths >> 4)
        magnitude = int.from_bytes(data[id_end:offset], "little")
        if flags & 0x80:
            currency, offset = data[offset : offset + 3].decode(), offset + 3
        frozen = next(directions for directions, flag in FREEZE_FLAGS.items() if flag == flags & 0x0E)
        yield account_id, Account(-magnitude if flags & 0x40 else magnitude, currency, bool(flags & 1), frozen)


def compute_entries_root(entries: Sequence[bytes]) -> bytes:
    level = [hash_tagged("entry-leaf", entry + bytes(-len(entry) % 64)) for entry in entries] or [ZERO_HASH]
    while len(level) > 1:
        pairs = [level[index : index + 2] for index in range(0, len(level), 2)]
        level = [hash_tagged("entry-node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
    return level[0]


def hash_state_subtree(records: bytes, depth: int) -> bytes:
    """Returns the root of `depth` levels above the leaves that hold the 32-byte `records`."""
    level = records
    for tag, width in [("state-leaf", 256)] + [("state-node", 128)] * depth:
        level = hash_state_level(tag, width, level)
    return level


def hash_state_level(tag: str, width: int, level: bytes) -> bytes:
    return b"".join(hash_tagged(tag, level[i : i + width].ljust(width, b"\0")) for i in range(0, len(level), width))


def encode_account(account_id: int, account: Account) -> bytes:
    flags = account.is_issuer | FREEZE_FLAGS[account.frozen_directions]
    balance = account.balance.to_bytes(16, "little", signed=True)
    return balance + struct.pack("<Q3sB4x", account_id, account.currency.encode(), flags)


def combine_state_root(chunk_roots: bytes, account_count: int, signers: Sequence[Signer], tables_hash: bytes) -> bytes:
    while len(chunk_roots) > 32:
        chunk_roots = hash_state_level("state-node", 128, chunk_roots)
    signers_hash = hash_tagged("signers", encode_signers(signers))
    fields = struct.pack("<Q", account_count) + (chunk_roots or ZERO_HASH) + signers_hash + tables_hash
    return hash_tagged("state-root", fields, version=2 if tables_hash else 1)
