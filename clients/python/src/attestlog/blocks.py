"""Headers, log entries and blocks."""

import struct
from collections.abc import Iterator
from enum import IntEnum
from typing import Any, NamedTuple

from ._messages import Reader, call_function, encode_option
from .operations import KINDS, OPERATION_LAYOUT, Operation, decode_id

ENTRY_LAYOUT = struct.Struct(f"<QQQ{OPERATION_LAYOUT.format[1:]}HBQ?16s?QQQQ?Q")
_HEADER_LAYOUT = struct.Struct("<H32sQQ32sQQI32s32s32s32s")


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
    DUPLICATE_KEY = 18
    UNKNOWN_HOLD = 19
    HOLD_EXPIRED = 20
    EXCEEDS_HOLD = 21
    BALANCE_LIMIT_EXCEEDED = 22
    BATCH_CONFLICT = 23
    INVALID_EPOCH_CONFIG = 24
    MISSING_APPROVAL = 25
    STALE_EPOCH = 26
    CHANGE_PENDING = 27
    NO_SCHEDULED_CHANGE = 28
    MEMBERS_NOT_READY = 29

    @property
    def is_outcome(self) -> bool:
        """False for the results that say nothing about whether the id moved money."""
        return self not in (Result.DUPLICATE, Result.OUT_OF_WINDOW)


_RESULTS = tuple(Result)
_create_tuple = tuple.__new__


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
    next_epoch_hash: bytes | None = None
    skip_hash: bytes | None = None
    tables_hash: bytes | None = None

    @property
    def block_hash(self) -> bytes:
        return call_function("hash_header", encode_header(self)).read_hash()

    @property
    def end_position(self) -> int:
        """The position after the block's last entry."""
        return self.first_position + self.entry_count


class Movement(NamedTuple):
    debit: int
    credit: int
    amount: int


class Entry(NamedTuple):
    """Count money by `movement`: for `up_to` and a capture it is not in the operation, and a hold has none."""

    position: int
    height: int
    timestamp_us: int
    operation: Operation
    signer_index: int
    result: Result
    movement: Movement | None = None
    released_amount: int = 0
    """What a capture, void or expiry returned to the payer."""
    origin: int = 0
    """The id of the API token for which a gateway signed, or 0."""
    key_hash: bytes | None = None
    first_position: int | None = None
    """For `DUPLICATE_KEY`, the position of the group that bound the key."""


class Block(NamedTuple):
    header: Header
    entries: list[Entry]


def encode_header(header: Header) -> bytes:
    return _HEADER_LAYOUT.pack(*header[:-3]) + b"".join(encode_option(value, bytes) for value in header[-3:])


def read_header(reader: Reader) -> Header:
    fields = reader.read_fields(_HEADER_LAYOUT)
    return Header._make((*fields, *(reader.read_option(Reader.read_hash) for _ in range(3))))


def read_block(reader: Reader) -> Block:
    header, _ = read_header(reader), reader.read_hash()
    return Block(header, list(read_entries(reader)))


def read_entries(reader: Reader) -> Iterator[Entry]:
    """Advances `reader` at once, and decodes each entry when it is requested."""
    return map(_decode_entry, ENTRY_LAYOUT.iter_unpack(reader.read_bytes(ENTRY_LAYOUT.size)))


def read_entry(reader: Reader) -> Entry:
    return _decode_entry(reader.read_fields(ENTRY_LAYOUT))


def _decode_entry(row: tuple[Any, ...]) -> Entry:
    # This sets a follower's speed. `tuple.__new__` skips a Python call for each named tuple, and names beat slices.
    # fmt: off
    (position, height, timestamp_us, raw_id, debit, credit, amount, reference, code, kind, linked, up_to, argument,
     signer, result, origin, has_key, key_hash, has_moved, _, _, _, released, has_first, first_position) = row
    operation = _create_tuple(
        Operation, (decode_id(raw_id), debit, credit, amount, reference, code, KINDS[kind], linked, up_to, argument))
    return _create_tuple(Entry, (
        position, height, timestamp_us, operation, signer, _RESULTS[result],
        _create_tuple(Movement, row[19:22]) if has_moved else None,
        released, origin, key_hash if has_key else None, first_position if has_first else None))
    # fmt: on
