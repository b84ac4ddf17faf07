"""An account's past."""

from functools import partial
from typing import NamedTuple

from ._messages import Reader, encode_integer, encode_option
from .blocks import Entry, read_entry
from .errors import RequestError
from .operations import NO_REFERENCE, parse_reference


class HistoryEntry(NamedTuple):
    entry: Entry
    balance_after: int | None
    """None only before blocks whose loss was accepted."""


class HistoryPage(NamedTuple):
    height: int
    entries: list[HistoryEntry]
    next_position: int | None
    """The `from_position` of the next page, or None on the last. With `reference`, even an empty page may have one."""


class PastBalance(NamedTuple):
    """`height` and `timestamp_us` are those of the last block up to the requested time."""

    currency: str
    balance: int
    height: int
    timestamp_us: int


def encode_history_query(
    account_id: int, newest_first: bool, limit: int, reference: bytes | str | None, **bounds: int | None
) -> bytes:
    """`bounds` are `from_position`, `from_time_us` and `to_time_us`, in this order."""
    reference = parse_reference(reference) if isinstance(reference, str) else reference
    if reference is not None and len(reference) != len(NO_REFERENCE):
        raise ValueError(f"reference must be a str or {len(NO_REFERENCE)} bytes, got {reference!r}")
    return b"".join(
        [
            encode_integer("account_id", account_id) + bytes([bool(newest_first)]) + encode_integer("limit", limit),
            *(encode_option(value, partial(encode_integer, name)) for name, value in bounds.items()),
            encode_option(reference, bytes),
        ]
    )


def encode_past_balance_query(account_id: int, time_us: int) -> bytes:
    return encode_integer("account_id", account_id) + encode_integer("time_us", time_us)


def read_history_page(reader: Reader) -> HistoryPage:
    height = reader.read_integer()
    entries = reader.read_list(lambda item: HistoryEntry(read_entry(item), item.read_option(Reader.read_balance)))
    return HistoryPage(height, entries, reader.read_option(Reader.read_integer))


def read_past_balance(reader: Reader, account_id: int) -> PastBalance:
    if not reader.read_bool():
        raise RequestError(f"account {account_id} did not exist at that time", 404)
    currency = reader.read_array(3).decode()
    return PastBalance(currency, reader.read_balance(), reader.read_integer(), reader.read_integer())
