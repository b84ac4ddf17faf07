"""The blocking client."""

from collections.abc import Sequence
from typing import Self
from uuid import UUID

from ._core import ClientCore, encode_key, encode_lookup_item, read_existing_account
from ._messages import encode_bytes, encode_integer, encode_list
from .blocks import Block, Header, encode_header, read_block, read_header
from .follower import Cursor, LogFollower, resolve_cursor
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


class Client(ClientCore):
    """Blocks the calling thread. Concurrent calls share envelopes and requests."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def submit_operations(
        self, operations: Sequence[Operation], *, idempotency_key: str | None = None, timeout: float | None = None
    ) -> list[Outcome]:
        """Returns an outcome for each operation, `PENDING` if none is proven within `timeout`. Safe to repeat.

        With `idempotency_key` they are one linked group, which takes effect once for that key, whatever its ids.

        Raises ValueError before sending anything, and RequestError only if gateways refused every attempt.
        """
        return read_outcomes(self._run_request(self._encode_submission(operations, idempotency_key, timeout)))

    def submit_operation(
        self, operation: Operation, *, idempotency_key: str | None = None, timeout: float | None = None
    ) -> Outcome:
        return self.submit_operations([operation], idempotency_key=idempotency_key, timeout=timeout)[0]

    def look_up_outcomes(
        self, items: Sequence[Operation | UUID], *, timeout: float | None = None, min_height: int | None = None
    ) -> list[Outcome]:
        """Submits nothing. Only operations, not ids, can give `CONFLICT`. `min_height` is as in `read_account`.

        Asks each server once, and then for a fresh answer about the ids that are still pending.
        """
        request = self._encode_request("look_up_outcomes", encode_list(items, encode_lookup_item), timeout, min_height)
        return read_outcomes(self._run_request(request))

    def read_account(self, account_id: int, *, timeout: float | None = None, min_height: int | None = None) -> Account:
        """Returns the account after every receipt that any client had before the call, which needs a quorum.

        With `min_height`, it is instead at that height and `verified_height`, or later. An account that a third of
        the stake denies raises RequestError with status 404.
        """
        request = self._encode_request("read_account", encode_integer("account_id", account_id), timeout, min_height)
        return read_existing_account(self._run_request(request), account_id)

    def look_up_key(
        self, idempotency_key: str, *, timeout: float | None = None, min_height: int | None = None
    ) -> list[Outcome]:
        """Returns the outcomes of the first attempt under the key, and submits nothing.

        The list is empty while the key is not bound: an attempt may still be on its way, or the key period has ended.
        """
        request = self._encode_request("look_up_key", encode_key(idempotency_key), timeout, min_height)
        return read_outcomes(self._run_request(request))

    def read_history(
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
        """Returns one page of the entries that name the account, each with the balance after it.

        `from_position` is the previous page's `next_position`. `from_time_us` is inclusive, and `to_time_us` exclusive.
        """
        bounds = {"from_position": from_position, "from_time_us": from_time_us, "to_time_us": to_time_us}
        query = encode_history_query(account_id, newest_first, limit, reference, **bounds)
        return read_history_page(self._run_request(self._encode_request("read_history", query, timeout, min_height)))

    def read_past_balance(
        self, account_id: int, time_us: int, *, timeout: float | None = None, min_height: int | None = None
    ) -> PastBalance:
        """Returns the balance at the last block up to `time_us`, and waits until a later block is final.

        An account that did not exist then raises RequestError with status 404.
        """
        query = encode_past_balance_query(account_id, time_us)
        request = self._encode_request("read_past_balance", query, timeout, min_height)
        return read_past_balance(self._run_request(request), account_id)

    def read_hold(self, hold_id: UUID, *, timeout: float | None = None, min_height: int | None = None) -> Hold | None:
        """Returns None if the hold was never opened, or has been captured, voided or released."""
        reader = self._run_request(self._encode_request("read_hold", encode_id(hold_id), timeout, min_height))
        return reader.read_option(read_hold)

    def read_statement(
        self, subject: int | UUID, *, timeout: float | None = None, min_height: int | None = None
    ) -> Statement:
        """Has a quorum sign the state of the account or the hold with the id `subject`. It needs a gateway."""
        request = self._encode_request("read_statement", encode_subject(subject), timeout, min_height)
        return read_state_statement(self._run_request(request))

    def read_head(self, *, timeout: float | None = None, min_height: int | None = None) -> Header:
        """Returns a final header that covers every earlier receipt. `min_height` is as in `read_account`."""
        return read_header(self._run_request(self._encode_request("read_head", b"", timeout, min_height)))

    def read_block(self, height: int, *, timeout: float | None = None) -> Block:
        """Waits until the block at `height` is final."""
        request = self._encode_request("read_block", encode_integer("height", height), timeout)
        return read_block(self._run_request(request)) if height else Block(self._genesis.header, [])

    def renew_receipt(self, receipt: bytes, *, timeout: float | None = None) -> bytes:
        """Returns a receipt that the latest verifiers have signed, or `receipt` if it is still valid.

        It needs a gateway. A receipt that is not in the log raises VerificationError.
        """
        return self._run_request(self._encode_request("renew_receipt", encode_bytes(receipt), timeout)).read_bytes()

    def verify_chain(self, start: Header | None = None, *, min_height: int | None = None) -> Header:
        """Verifies each block from the trusted `start` (default: the genesis) to the head, and returns the last header.

        The client's timeout applies to each run of blocks. `min_height` is as in `read_account`.
        """
        request = self._encode_request("verify_chain", encode_header(start or self._genesis.header), None, min_height)
        return read_header(self._run_request(request))

    def follow_log(self, position: int = 0, *, cursor: Cursor | None = None) -> LogFollower:
        """Yields every entry from `position` on, or after an earlier follower's `cursor`, and waits for new ones.

        Raises LogDivergedError if the log does not extend what was delivered, and UnavailableError if no server
        answers within the client's timeout.
        """
        return LogFollower(self, resolve_cursor(position, cursor))
