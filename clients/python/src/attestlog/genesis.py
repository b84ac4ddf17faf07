"""The genesis file, which is the client's only root of trust."""

import json
import struct
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, Self
from uuid import UUID

from ._encoding import HASH_SIZE, ZERO_HASH, compute_hash, encode_integer, encode_list
from .blocks import FORMAT_VERSION, Header

_ROLES = ["verifier", "sequencer", "observer"]


@dataclass(frozen=True, slots=True)
class Verifier:
    name: str
    stake: int
    public_key: bytes


@dataclass(frozen=True, slots=True)
class Genesis:
    cluster_id: bytes
    header: Header
    verifiers: tuple[Verifier, ...]
    signer_keys: tuple[bytes, ...]
    id_window_after_ms: int

    @classmethod
    def load_file(cls, path: str | PathLike[str]) -> Self:
        """Reads a `genesis.json` that was obtained out of band."""
        try:
            return cls.parse_document(json.loads(Path(path).read_bytes()))
        except ValueError as error:
            raise ValueError(f"{path}: {error}") from error

    @classmethod
    def parse_document(cls, document: dict[str, Any]) -> Self:
        try:
            cluster_id = compute_hash("genesis", _encode_document(document))
        except (AttributeError, KeyError, OverflowError, TypeError, struct.error) as error:
            raise ValueError(f"genesis has a missing or invalid field: {error!r}") from error
        verifiers = tuple(
            Verifier(node["name"], node["stake"], _parse_hash(node["public_key"]))
            for node in document["nodes"]
            if node["role"] == "verifier"
        )
        signer_keys = tuple(_parse_hash(signer["public_key"]) for signer in document["signers"])
        header = _create_header(document, cluster_id)
        return cls(cluster_id, header, verifiers, signer_keys, document["id_window_after_ms"])

    @property
    def total_stake(self) -> int:
        return sum(verifier.stake for verifier in self.verifiers)

    def is_later_than_id(self, operation_id: UUID) -> bool:
        return _get_time_ms(operation_id) < self.header.timestamp_us // 1000

    def get_id_deadline(self, operation_id: UUID) -> float:
        """Returns the Unix time in seconds after which the id cannot enter the log."""
        return (_get_time_ms(operation_id) + self.id_window_after_ms + 1) / 1000


def _get_time_ms(operation_id: UUID) -> int:
    return operation_id.int >> 80


def _parse_hash(text: str) -> bytes:
    value = bytes.fromhex(text)
    if len(value) != HASH_SIZE:
        raise ValueError(f"genesis value {text!r} has {len(value)} bytes, expected {HASH_SIZE}")
    return value


def _encode_document(document: dict[str, Any]) -> bytes:
    if document["version"] != FORMAT_VERSION:
        raise ValueError(f"genesis version is {document['version']!r}, expected {FORMAT_VERSION}")
    roles = [node["role"] for node in document["nodes"]]
    if roles[:1] != ["verifier"] or roles != sorted(roles, key=_ROLES.index):
        raise ValueError(f"genesis nodes must include a verifier and be in the order {_ROLES}")
    names = ["version", "timestamp_us", "id_window_before_ms", "id_window_after_ms", "max_clock_skew_ms"]
    interval = document["block_interval_ms"]
    fields = [
        struct.pack("<HQIII", *(document[name] for name in names)),
        b"\0" if interval is None else b"\1" + encode_integer(interval, 4),
        struct.pack("<Q?", document["account_count"], document["generated_accounts"]),
        _parse_hash(document["state_root"]),
        encode_list([_encode_node(node) for node in document["nodes"]]),
        encode_list([_encode_signer(signer) for signer in document["signers"]]),
    ]
    return b"".join(fields)


def _encode_node(node: dict[str, Any]) -> bytes:
    name: bytes = node["name"].encode()
    role_and_stake = struct.pack("<BQ", _ROLES.index(node["role"]), node["stake"])
    return encode_integer(len(name), 4) + name + role_and_stake + _parse_hash(node["public_key"])


def _encode_signer(signer: dict[str, Any]) -> bytes:
    return _parse_hash(signer["public_key"]) + struct.pack("<B?", signer["permissions"], signer.get("revoked", False))


def _create_header(document: dict[str, Any], cluster_id: bytes) -> Header:
    return Header(
        version=FORMAT_VERSION,
        cluster_id=cluster_id,
        epoch=0,
        height=0,
        parent_hash=ZERO_HASH,
        timestamp_us=document["timestamp_us"],
        first_position=0,
        entry_count=0,
        body_hash=compute_hash("body", b""),
        entries_root=ZERO_HASH,
        delta_hash=ZERO_HASH,
        state_root=_parse_hash(document["state_root"]),
    )
