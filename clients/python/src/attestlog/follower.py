"""Follows the log, and stops if it no longer extends what was delivered."""

import re
from collections import deque
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from typing import Self

from ._core import ClientCore
from ._messages import Reader, encode_bytes, encode_integer, encode_option
from .blocks import Entry, read_entries, read_header

# A block's hash, and an incarnation whose log holds it.
_BlockIds = tuple[bytes, bytes]


@dataclass(frozen=True, slots=True)
class Cursor:
    """The next `position`, and the block of the last delivered entry. `height` is 0 before the first entry."""

    position: int
    height: int = 0
    timestamp_us: int = 0
    block_hash: bytes = bytes(32)
    # One whose log holds the block. Once the block is pruned, it shows whether a recovery has kept it.
    incarnation: bytes = bytes(32)

    def serialize(self) -> str:
        suffix = f":{self.incarnation.hex()}" if any(self.incarnation) else ""
        return f"{self.position}:{self.height}:{self.timestamp_us}:{self.block_hash.hex()}{suffix}"

    @classmethod
    def deserialize(cls, text: str) -> Self:
        match = re.fullmatch(
            "([0-9]{1,20}):([0-9]{1,20}):([0-9]{1,20}):([0-9a-f]{64})(?::([0-9a-f]{64}))?", text.strip()
        )
        if not match:
            raise ValueError(f"cursor must be POSITION:HEIGHT:TIMESTAMP:HASH[:INCARNATION], got {text!r}")
        incarnation = bytes.fromhex(match[5]) if match[5] else bytes(32)
        return cls(int(match[1]), int(match[2]), int(match[3]), bytes.fromhex(match[4]), incarnation)


def _encode_cursor(cursor: Cursor) -> bytes:
    for name in ("block_hash", "incarnation"):
        if (length := len(getattr(cursor, name))) != 32:
            raise ValueError(f"the cursor's {name} must have 32 bytes, got {length}")
    integers = (encode_integer(name, getattr(cursor, name)) for name in ("position", "height", "timestamp_us"))
    return b"".join(integers) + cursor.block_hash + cursor.incarnation


class _Follower:
    def __init__(self, core: ClientCore, cursor: Cursor) -> None:
        self._core = core
        self._first_cursor = cursor
        self._encoded_cursor = _encode_cursor(cursor)
        # Where the native library continues, after the entries of `_blocks`.
        self._state: bytes | None = None
        self._blocks: deque[tuple[_BlockIds, Iterator[Entry]]] = deque()
        # The entry that was returned last, with its block's ids.
        self._last_delivery: tuple[Entry, _BlockIds] | None = None
        # Stays set if an exception, such as a signal handler's, may have consumed an entry of `_blocks`.
        self._is_taking_entry = False

    @property
    def cursor(self) -> Cursor:
        """Resumes after the entry that was returned last. Store it with that entry's effects."""
        if self._last_delivery is None:
            return self._first_cursor
        entry, block_ids = self._last_delivery
        return Cursor(entry.position + 1, entry.height, entry.timestamp_us, *block_ids)

    def _take_entry(self) -> Entry | None:
        if self._is_taking_entry:
            self._encoded_cursor, self._state, self._blocks = _encode_cursor(self.cursor), None, deque()
        self._is_taking_entry = True
        while self._blocks:
            block_ids, entries = self._blocks[0]
            for entry in entries:
                self._last_delivery, self._is_taking_entry = (entry, block_ids), False
                return entry
            self._blocks.popleft()
        self._is_taking_entry = False
        return None

    def _encode_poll(self) -> bytes:
        return self._core._encode_request("poll_log", self._encoded_cursor + encode_option(self._state, encode_bytes))

    def _add_blocks(self, reader: Reader) -> None:
        state, incarnation, blocks = reader.read_bytes(), reader.read_hash(), reader.read_list(_read_hash_and_entries)
        self._state, self._blocks = state, deque(((block_hash, incarnation), entries) for block_hash, entries in blocks)


def _read_hash_and_entries(reader: Reader) -> tuple[bytes, Iterator[Entry]]:
    read_header(reader)
    return reader.read_hash(), read_entries(reader)


class LogFollower(_Follower, Iterator[Entry]):
    """The iterator of `Client.follow_log`, for one thread. An exception raised inside it loses no entry."""

    def __next__(self) -> Entry:
        while (entry := self._take_entry()) is None:
            self._add_blocks(self._core._run_request(self._encode_poll()))
        return entry


class AsyncLogFollower(_Follower, AsyncIterator[Entry]):
    """The iterator of `AsyncClient.follow_log`, for one task. Cancelling a wait loses no entry."""

    async def __anext__(self) -> Entry:
        while (entry := self._take_entry()) is None:
            self._add_blocks(await self._core._await_request(self._encode_poll()))
        return entry


def resolve_cursor(position: int, cursor: Cursor | None) -> Cursor:
    if position and cursor:
        raise ValueError("position and cursor exclude each other")
    return cursor or Cursor(position)
