"""Follows the log, and stops if it no longer extends what was delivered."""

import re
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

from ._chain_reader import ChainReader
from ._transport import Deadline, Server, ServerPool, get_field
from .blocks import Block, Entry, Header
from .errors import LogDivergedError, VerificationError

_MAX_POLL_SECONDS = 2.0
_MIN_POLL_SECONDS = 0.05


@dataclass(frozen=True, slots=True)
class Cursor:
    """The next `position`, and the block of the last delivered entry. `height` is 0 before the first entry."""

    position: int
    height: int = 0
    timestamp_us: int = 0
    block_hash: bytes = bytes(32)

    def serialize(self) -> str:
        return f"{self.position}:{self.height}:{self.timestamp_us}:{self.block_hash.hex()}"

    @classmethod
    def deserialize(cls, text: str) -> Self:
        match = re.fullmatch("([0-9]{1,20}):([0-9]{1,20}):([0-9]{1,20}):([0-9a-f]{64})", text.strip())
        if not match:
            raise ValueError(f"cursor must be POSITION:HEIGHT:TIMESTAMP:HASH, got {text!r}")
        return cls(int(match[1]), int(match[2]), int(match[3]), bytes.fromhex(match[4]))


class LogFollower(Iterator[Entry]):
    """The iterator of `Client.follow_log`, for one thread. It can be used again after an UnavailableError."""

    def __init__(self, servers: ServerPool, chain: ChainReader, cursor: Cursor, timeout: float) -> None:
        self._servers = servers
        self._chain = chain
        self._cursor = cursor
        self._timeout = timeout
        # The last block of the verified hash chain that starts at the cursor's block.
        self._tip: Header | None = None
        # False while blocks are known to follow the tip, which a long poll would delay.
        self._is_idle = False
        self._queue: deque[tuple[Entry, bytes]] = deque()

    @property
    def cursor(self) -> Cursor:
        """Resumes after the entry that was returned last. Store it with that entry's effects."""
        return self._cursor

    def __next__(self) -> Entry:
        while not self._queue:
            poll_deadline = Deadline(_MIN_POLL_SECONDS)
            reply = self._servers.run_read(self._fetch_next, Deadline(self._timeout))
            if isinstance(reply, Header):
                self._check_lower_head(reply)
            elif reply:
                self._add_blocks(reply)
                continue
            time.sleep(poll_deadline.remaining)
        entry, block_hash = self._queue.popleft()
        self._cursor = Cursor(entry.position + 1, entry.height, entry.timestamp_us, block_hash)
        return entry

    def _fetch_next(self, server: Server, deadline: Deadline) -> list[Block] | Header:
        """Returns the next blocks, if any, or the server's head if that is below the blocks already verified."""
        position, tip = self._cursor.position, self._tip
        wait_ms = int(1000 * min(_MAX_POLL_SECONDS, deadline.remaining / 4)) if self._is_idle else 0
        # Only the end of the log needs a quorum's confirmation: a server that is cut off would seem idle for ever.
        freshness = "fresh=true" if self._is_idle else "min_height=0"
        page = server.fetch_json(f"/v1/log?from={position}&limit=1&wait_ms={wait_ms}&{freshness}", deadline)
        entries, head_height = get_field(page, "entries", list), get_field(page, "height", int)
        self._is_idle = True
        if not entries:
            # Nothing proves an empty page, so the next poll asks another server.
            server.lower_priority()
        if not self._cursor.height:
            return self._fetch_first_blocks(server, entries, head_height, deadline)
        first_height = tip.height + 1 if tip else self._cursor.height
        if head_height >= first_height:
            blocks = self._chain.fetch_blocks(server, first_height, head_height, deadline)
            self._is_idle = blocks[-1].header.height == head_height
            return blocks
        server.lower_priority()
        return self._chain.fetch_header(server, head_height, deadline)

    def _fetch_first_blocks(
        self, server: Server, entries: list[object], head_height: int, deadline: Deadline
    ) -> list[Block]:
        if not entries:
            return []
        position, height = self._cursor.position, get_field(entries[0], "height", int)
        blocks = self._chain.fetch_blocks(server, height, head_height, deadline)
        if not blocks[0].header.first_position <= position < blocks[0].header.end_position:
            raise VerificationError(f"block at height {height} does not hold position {position}")
        return blocks

    def _check_lower_head(self, head: Header) -> None:
        """Timestamps rise with height, so a lagging server has older ones, and a restored log has newer ones."""
        cursor = self._cursor
        if head.height < cursor.height and head.timestamp_us >= cursor.timestamp_us:
            raise self._create_error(f"its block at height {head.height} is newer than that block")

    def _add_blocks(self, blocks: list[Block]) -> None:
        cursor, first = self._cursor, blocks[0].header
        if self._tip and first.parent_hash != self._tip.block_hash:
            # The lost blocks may all be empty, so the check starts again at the cursor's block.
            self._tip = None
            return
        if not self._tip and cursor.height:
            if first.block_hash != cursor.block_hash:
                raise self._create_error(f"its block at that height has hash {first.block_hash.hex()}")
            if not first.first_position < cursor.position <= first.end_position:
                raise ValueError(f"cursor position {cursor.position} is outside its block at height {cursor.height}")
        for header, entries in blocks:
            block_hash = header.block_hash
            self._queue.extend((entry, block_hash) for entry in entries if entry.position >= cursor.position)
        self._tip = blocks[-1].header

    def _create_error(self, evidence: str) -> LogDivergedError:
        cursor = self._cursor
        return LogDivergedError(
            f"the log no longer extends position {cursor.position - 1}, delivered from the block at height "
            f"{cursor.height} with hash {cursor.block_hash.hex()}: {evidence}"
        )
