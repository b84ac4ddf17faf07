"""The asyncio client."""

from collections.abc import Sequence
from typing import Self
from uuid import UUID

from ._core import ClientCore, encode_key, encode_lookup_item, read_existing_account
from ._messages import encode_bytes, encode_integer, encode_list
from .blocks import Block, Header, encode_header, read_block, read_header
from .follower import AsyncLogFollower, Cursor, resolve_cursor
from .history import (
    HistoryPage,
    PastBalance,
    encode_history_query,
    encode_past_balance_query,
    read_history_page,
    read_past_balance,
)
from .operations import Operation, encode_id
from .outcomes import Outcome, read_outcomes
from .proofs import Account, Hold, Statement, encode_subject, read_hold, read_state_statement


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

    async def look_up_key(
        self, idempotency_key: str, *, timeout: float | None = None, min_height: int | None = None
    ) -> list[Outcome]:
        request = self._encode_request("look_up_key", encode_key(idempotency_key), timeout, min_height)
        return read_outcomes(await self._await_request(request))

    async def read_history(
        self,
        account_id: int,
        *,
        newest_first: bool = False,
        limit: int = 100,
        from_position: int | None = None,
        from_time_us: int | None = None,
        to_time_us: int | None = None,
        reference: bytes | str | None = None,
        timeout: float | None = None,
        min_height: int | None = None,
    ) -> HistoryPage:
        bounds = {"from_position": from_position, "from_time_us": from_time_us, "to_time_us": to_time_us}
        query = encode_history_query(account_id, newest_first, limit, reference, **bounds)
        return read_history_page(
            await self._await_request(self._encode_request("read_history", query, timeout, min_height))
        )

    async def read_past_balance(
        self, account_id: int, time_us: int, *, timeout: float | None = None, min_height: int | None = None
    ) -> PastBalance:
        query = encode_past_balance_query(account_id, time_us)
        request = self._encode_request("read_past_balance", query, timeout, min_height)
        return read_past_balance(await self._await_request(request), account_id)

    async def read_hold(
        self, hold_id: UUID, *, timeout: float | None = None, min_height: int | None = None
    ) -> Hold | None:
        reader = await self._await_request(self._encode_request("read_hold", encode_id(hold_id), timeout, min_height))
        return reader.read_option(read_hold)

    async def read_statement(
        self, subject: int | UUID, *, timeout: float | None = None, min_height: int | None = None
    ) -> Statement:
        request = self._encode_request("read_statement", encode_subject(subject), timeout, min_height)
        return read_state_statement(await self._await_request(request))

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
