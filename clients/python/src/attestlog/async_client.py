"""The asyncio client."""

from collections.abc import Sequence
from typing import Self
from uuid import UUID

from ._core import ClientCore, encode_lookup_item, read_existing_account
from ._messages import encode_bytes, encode_integer, encode_list
from .blocks import Block, Header, encode_header, read_block, read_header
from .follower import AsyncLogFollower, Cursor, resolve_cursor
from .operations import Operation
from .outcomes import Outcome, read_outcomes
from .proofs import Account


class AsyncClient(ClientCore):
    """Has the options and methods of `Client`, and works on any event loop.

    Cancelling a call stops its retries, but a submission may still commit.
    """

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    async def submit_operations(
        self, operations: Sequence[Operation], *, idempotency_key: str | None = None, timeout: float | None = None
    ) -> list[Outcome]:
        return read_outcomes(await self._await_request(self._encode_submission(operations, idempotency_key, timeout)))

    async def submit_operation(
        self, operation: Operation, *, idempotency_key: str | None = None, timeout: float | None = None
    ) -> Outcome:
        request = self._encode_submission((operation,), idempotency_key, timeout)
        return read_outcomes(await self._await_request(request))[0]

    async def look_up_outcomes(
        self, items: Sequence[Operation | UUID], *, timeout: float | None = None, min_height: int | None = None
    ) -> list[Outcome]:
        request = self._encode_request("look_up_outcomes", encode_list(items, encode_lookup_item), timeout, min_height)
        return read_outcomes(await self._await_request(request))

    async def read_account(
        self, account_id: int, *, timeout: float | None = None, min_height: int | None = None
    ) -> Account:
        request = self._encode_request("read_account", encode_integer("account_id", account_id), timeout, min_height)
        return read_existing_account(await self._await_request(request), account_id)

    async def read_head(self, *, timeout: float | None = None, min_height: int | None = None) -> Header:
        return read_header(await self._await_request(self._encode_request("read_head", b"", timeout, min_height)))

    async def read_block(self, height: int, *, timeout: float | None = None) -> Block:
        request = self._encode_request("read_block", encode_integer("height", height), timeout)
        return read_block(await self._await_request(request)) if height else Block(self._genesis.header, [])

    async def renew_receipt(self, receipt: bytes, *, timeout: float | None = None) -> bytes:
        request = self._encode_request("renew_receipt", encode_bytes(receipt), timeout)
        return (await self._await_request(request)).read_bytes()

    async def verify_chain(self, start: Header | None = None, *, min_height: int | None = None) -> Header:
        request = self._encode_request("verify_chain", encode_header(start or self._genesis.header), None, min_height)
        return read_header(await self._await_request(request))

    def follow_log(self, position: int = 0, *, cursor: Cursor | None = None) -> AsyncLogFollower:
        return AsyncLogFollower(self, resolve_cursor(position, cursor))
