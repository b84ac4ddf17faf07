"""Headers, log entries and block bodies."""

import struct
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple
from uuid import UUID

from ._encoding import SIGNATURE_SIZE, Decoder, compute_hash
from ._merkle import compute_entries_root
from .errors import VerificationError
from .operations import LINKED_FLAG, NO_REFERENCE, REFERENCE_FLAG, Kind, Operation

FORMAT_VERSION = 1
HEADER_LAYOUT = struct.Struct("<H32sQQ32sQQI32s32s32s32s")
ENTRY_LAYOUT = struct.Struct("<16sQQQ16sHB?HB")


class Result(IntEnum):
    COMMITTED = 0
    DUPLICATE = 1
    OUT_OF_WINDOW = 2
    ZERO_AMOUNT = 3
    SAME_ACCOUNT = 4
    UNKNOWN_ACCOUNT = 5
    CURRENCY_MISMATCH = 6
    ACCOUNT_FROZEN = 7
    INSUFFICIENT_FUNDS = 8
    OVERFLOW = 9
    LINKED_FAILED = 10
    UNAUTHORIZED = 11
    ACCOUNT_EXISTS = 12
    SIGNER_EXISTS = 13
    UNKNOWN_SIGNER = 14
    CAPACITY_EXCEEDED = 15
    LAST_ADMINISTRATOR = 16
    NOT_FROZEN = 17

    @property
    def is_outcome(self) -> bool:
        """False for the results that say nothing about whether the id moved money."""
        return self not in (Result.DUPLICATE, Result.OUT_OF_WINDOW)


class Header(NamedTuple):
    version: int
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

    @property
    def block_hash(self) -> bytes:
        return compute_hash("header", HEADER_LAYOUT.pack(*self))

    @property
    def end_position(self) -> int:
        """The position after the block's last entry."""
        return self.first_position + self.entry_count


class Entry(NamedTuple):
    position: int
    height: int
    timestamp_us: int
    operation: Operation
    signer_index: int
    result: Result


class Block(NamedTuple):
    header: Header
    entries: list[Entry]


def decode_header(encoded: bytes) -> Header:
    return Header(*HEADER_LAYOUT.unpack(encoded))


def check_child(parent: Header, child: Header) -> None:
    expected_fields = {
        "version": parent.version,
        "cluster_id": parent.cluster_id,
        "epoch": parent.epoch,
        "height": parent.height + 1,
        "parent_hash": parent.block_hash,
        "first_position": parent.end_position,
    }
    for name, expected in expected_fields.items():
        if getattr(child, name) != expected:
            raise VerificationError(f"{name} at height {child.height} does not follow from height {parent.height}")
    if child.timestamp_us <= parent.timestamp_us:
        raise VerificationError(f"timestamp_us at height {child.height} is not above its parent's")


def decode_entry(encoded: bytes, header: Header, index: int) -> Entry:
    raw_id, debit, credit, amount, reference, code, kind, linked, signer_index, result = ENTRY_LAYOUT.unpack(encoded)
    position = header.first_position + index
    try:
        operation = Operation(UUID(bytes=raw_id), debit, credit, amount, reference, code, Kind(kind), linked)
        return Entry(position, header.height, header.timestamp_us, operation, signer_index, Result(result))
    except ValueError as error:
        raise VerificationError(f"entry at position {position}: {error}") from error


def verify_block_contents(header: Header, block: bytes) -> list[bytes]:
    """Checks `block` against the trusted `header`, and returns its encoded entries."""
    body_end = len(block) - header.entry_count
    if body_end < HEADER_LAYOUT.size or not block.startswith(HEADER_LAYOUT.pack(*header)):
        raise VerificationError(f"block does not start with the certified header of height {header.height}")
    body, results = block[HEADER_LAYOUT.size : body_end], block[body_end:]
    if compute_hash("body", body) != header.body_hash:
        raise VerificationError(f"body at height {header.height} does not match body_hash")
    # Only entries_root covers the result bytes.
    entries = list(_iter_encoded_entries(body, results))
    if compute_entries_root(entries) != header.entries_root:
        raise VerificationError(f"results at height {header.height} do not match entries_root")
    return entries


def _iter_encoded_entries(body: bytes, results: bytes) -> Iterator[bytes]:
    """`body` must match a certified body_hash, which implies that it is canonical."""
    decoder, result_decoder = Decoder(body), Decoder(results)
    while decoder.offset < len(body):
        signer_index = decoder.read_integer(2)
        for result in result_decoder.read_bytes(decoder.read_integer(2)):
            flags, account_sizes, value_sizes = decoder.read_bytes(3)
            raw_id = decoder.read_bytes(16)
            debit = decoder.read_integer(account_sizes & 15)
            credit = decoder.read_integer(account_sizes >> 4)
            amount = decoder.read_integer(value_sizes & 15)
            code = decoder.read_integer(value_sizes >> 4)
            reference = decoder.read_bytes(16) if flags & REFERENCE_FLAG else NO_REFERENCE
            kind, linked = flags & 15, flags & LINKED_FLAG
            yield ENTRY_LAYOUT.pack(raw_id, debit, credit, amount, reference, code, kind, linked, signer_index, result)
        decoder.read_bytes(SIGNATURE_SIZE)
