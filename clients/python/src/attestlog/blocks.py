"""Headers, log entries and block bodies."""

import struct
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple
from uuid import UUID

from ._encoding import SIGNATURE_SIZE, Decoder, compute_hash
from ._merkle import compute_entries_root
from .errors import VerificationError
from .operations import LINKED_FLAG, REFERENCE_FLAG, Kind, Operation

FORMAT_VERSION = 1
HEADER_LAYOUT = struct.Struct("<H32sQQ32sQQI32s32s32s32s")
ENTRY_LAYOUT = struct.Struct("<16sQQQ16sHB?HB")
_COMPACT_PREFIX = struct.Struct("<BBB16s")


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


_KINDS = tuple(Kind)
_RESULTS = tuple(Result)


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


def decode_header(data: bytes) -> Header:
    """Decodes the header at the start of `data`."""
    return Header(*HEADER_LAYOUT.unpack(Decoder(data).read_bytes(HEADER_LAYOUT.size)))


def check_child(parent: Header, child: Header) -> None:
    expected_fields = {
        "version": max(parent.version, min(child.version, 2)),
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
        operation = Operation(
            UUID(int=int.from_bytes(raw_id)), debit, credit, amount, reference, code, _KINDS[kind], linked
        )
        return Entry(position, header.height, header.timestamp_us, operation, signer_index, _RESULTS[result])
    except IndexError:
        raise VerificationError(f"entry at position {position} has unknown kind {kind} or result {result}") from None


def verify_block_contents(header: Header, block: bytes) -> Block:
    """Checks the body and results of `block` against its trusted `header`."""
    body_end = len(block) - header.entry_count
    body, results = block[HEADER_LAYOUT.size : body_end], block[body_end:]
    if body_end < HEADER_LAYOUT.size or compute_hash("body", body) != header.body_hash:
        raise VerificationError(f"body at height {header.height} does not match body_hash")
    # Only entries_root covers the result bytes.
    entries = list(_iter_encoded_entries(body, results))
    if compute_entries_root(entries) != header.entries_root:
        raise VerificationError(f"results at height {header.height} do not match entries_root")
    return Block(header, [decode_entry(entry, header, index) for index, entry in enumerate(entries)])


def _iter_encoded_entries(body: bytes, results: bytes) -> Iterator[bytes]:
    """`body` must match a certified body_hash, so it is canonical and this hot loop needs no bounds checks."""
    offset, result_decoder, from_bytes = 0, Decoder(results), int.from_bytes
    while offset < len(body):
        signer_index, count = struct.unpack_from("<HH", body, offset)
        offset += 4
        for result in result_decoder.read_bytes(count):
            flags, account_sizes, value_sizes, raw_id = _COMPACT_PREFIX.unpack_from(body, offset)
            debit_start = offset + _COMPACT_PREFIX.size
            credit_start = debit_start + (account_sizes & 15)
            amount_start = credit_start + (account_sizes >> 4)
            code_start = amount_start + (value_sizes & 15)
            reference_start = code_start + (value_sizes >> 4)
            offset = reference_start + (16 if flags & REFERENCE_FLAG else 0)
            yield ENTRY_LAYOUT.pack(
                raw_id,
                from_bytes(body[debit_start:credit_start], "little"),
                from_bytes(body[credit_start:amount_start], "little"),
                from_bytes(body[amount_start:code_start], "little"),
                body[reference_start:offset],  # `pack` pads an absent reference with zeros.
                from_bytes(body[code_start:reference_start], "little"),
                flags & 15,
                flags & LINKED_FLAG,
                signer_index,
                result,
            )
        offset += SIGNATURE_SIZE
