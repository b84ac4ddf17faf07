"""The client."""

import os
import ssl
import threading
from collections.abc import Sequence
from typing import Self
from uuid import UUID

from ._chain_reader import ChainReader
from ._collector import OutcomeCollector
from ._denials import DenialCollector
from ._encoding import check_integer
from ._submission import FRESH_PARAMETER, Submission, look_up_pending, split_lookup, split_submission
from ._transport import Deadline, Server, ServerPool, get_field, get_hex_field
from .blocks import Block, Header, check_child
from .errors import RequestError, VerificationError
from .follower import Cursor, LogFollower
from .genesis import Genesis
from .operations import Operation
from .outcomes import Outcome
from .proofs import Account, ProofVerifier
from .signer import Signer

_height_lock = threading.Lock()
if hasattr(os, "register_at_fork"):
    # A child must not inherit the lock from a thread that it does not have.
    os.register_at_fork(
        before=_height_lock.acquire, after_in_parent=_height_lock.release, after_in_child=_height_lock.release
    )


class Client:
    """Trusts `genesis` and no server. It can be shared by threads, and used after `fork`.

    Submissions go to `gateway_urls`, signed by `signer` or else by the gateway. Reads go to `gateway_urls`, then
    `node_urls`. `timeout` is the duration of a call in seconds, retries included. `min_height` is the
    `verified_height` of an earlier client.

    `node_token` must not have the `submit` scope: a faulty node could use it to have a gateway sign any transfer.
    """

    def __init__(
        self,
        genesis: Genesis,
        *,
        gateway_urls: Sequence[str] = (),
        gateway_token: str = "",
        node_urls: Sequence[str] = (),
        node_token: str = "",
        signer: Signer | None = None,
        timeout: float = 30.0,
        min_height: int = 0,
        ca_file: str | os.PathLike[str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        if isinstance(gateway_urls, str) or isinstance(node_urls, str) or not (gateway_urls or node_urls):
            raise ValueError("gateway_urls and node_urls must be lists, with at least one URL between them")
        check_integer("min_height", min_height, 64)
        if ca_file is not None and ssl_context is not None:
            raise ValueError("ca_file and ssl_context exclude each other")
        if ssl_context is None and any(url.strip().lower().startswith("https") for url in (*gateway_urls, *node_urls)):
            ssl_context = ssl.create_default_context(cafile=ca_file)
        gateways, nodes = dict.fromkeys(gateway_urls, gateway_token), dict.fromkeys(node_urls, node_token)
        self._gateways, self._nodes, self._readers = (
            ServerPool([Server(url, token, ssl_context) for url, token in tokens_by_url.items()])
            for tokens_by_url in (gateways, nodes, gateways | nodes)
        )
        self._verifier = ProofVerifier(genesis)
        self._chain = ChainReader(self._verifier, self._raise_verified_height)
        self._signer = signer
        self._timeout = _check_timeout(timeout)
        self._verified_height = min_height

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        for server in (*self._gateways.servers, *self._nodes.servers, *self._readers.servers):
            server.connections.close()

    @property
    def verified_height(self) -> int:
        """The highest height that a proof has shown. No later `read_account` is below it."""
        return self._verified_height

    def submit_operations(self, operations: Sequence[Operation], *, timeout: float | None = None) -> list[Outcome]:
        """Returns an outcome for each operation, `PENDING` if none is proven within `timeout`. Safe to repeat.

        Raises ValueError before sending anything, and RequestError only if gateways refused every attempt.
        """
        if not self._gateways.servers:
            raise ValueError("submit_operations requires a Client with gateway_urls")
        batches = split_submission(operations, has_signer=self._signer is not None)
        submission = Submission(self._gateways, self._nodes, self._signer, self._create_deadline(timeout))
        outcomes = []
        for batch in batches:
            collector = OutcomeCollector(self._verifier, batch, is_submission=True)
            submission.submit_batch(batch, collector)
            outcomes += self._take_outcomes(collector)
        return outcomes

    def submit_operation(self, operation: Operation, *, timeout: float | None = None) -> Outcome:
        return self.submit_operations([operation], timeout=timeout)[0]

    def look_up_outcomes(
        self, items: Sequence[Operation | UUID], *, timeout: float | None = None, min_height: int | None = None
    ) -> list[Outcome]:
        """Submits nothing. Only operations, not ids, can give `CONFLICT`. `min_height` is as in `read_account`.

        Asks each server once, and then for a fresh answer about the ids that are still pending.
        """
        batches = split_lookup(items)
        parameters = f"min_height={_check_height(min_height)}"
        deadline = self._create_deadline(timeout)
        outcomes = []
        for batch in batches:
            collector = OutcomeCollector(self._verifier, batch, is_submission=False)
            self._readers.wait_for_server(deadline)
            failures = look_up_pending(self._readers, collector, deadline, parameters)
            if min_height is None and len(failures) < len(self._readers.servers):
                failures += look_up_pending(self._readers, collector, deadline, FRESH_PARAMETER)
            collector.accept_unknown_claims(self._gateways.urls, self._nodes.urls)
            collector.detail = "; ".join(["no server returned a proof", *failures])
            outcomes += self._take_outcomes(collector)
        return outcomes

    def read_account(self, account_id: int, *, timeout: float | None = None, min_height: int | None = None) -> Account:
        """Returns the account after every receipt that any client had before the call, which needs a quorum.

        With `min_height`, it is instead at that height and `verified_height`, or later. An unknown account raises
        RequestError with status 404.
        """
        check_integer("account_id", account_id, 64)
        deadline = self._create_deadline(timeout)
        floor_height, parameters = self._plan_read(min_height)

        denials = DenialCollector(self._verifier, account_id, floor_height)

        def fetch_account(server: Server, attempt_deadline: Deadline) -> Account | None:
            path = f"/v1/accounts/{account_id}?proof=true&{parameters}"
            try:
                reply = server.fetch_json(path, attempt_deadline)
            except RequestError as error:
                if error.status_code == 404 and denials.fetch_denials(server, min_height is None, attempt_deadline):
                    return None
                raise
            account = self._verifier.verify_balance(get_hex_field(reply, "proof"), account_id)
            _check_min_height(account.height, floor_height)
            return account

        account = self._readers.run_read(fetch_account, deadline)
        if account is None:
            raise RequestError(f"account {account_id} does not exist", 404)
        self._raise_verified_height(account.height)
        return account

    def read_head(self, *, timeout: float | None = None, min_height: int | None = None) -> Header:
        """Returns a final header that covers every earlier receipt. `min_height` is as in `read_account`."""
        deadline = self._create_deadline(timeout)
        floor_height, parameters = self._plan_read(min_height)

        def fetch_head(server: Server, attempt_deadline: Deadline) -> Header:
            status = server.fetch_json(f"/v1/status?{parameters}", attempt_deadline)
            header = self._chain.fetch_header(server, get_field(status, "height", int), attempt_deadline)
            _check_min_height(header.height, floor_height)
            return header

        header = self._readers.run_read(fetch_head, deadline)
        self._raise_verified_height(header.height)
        return header

    def read_block(self, height: int, *, timeout: float | None = None) -> Block:
        """Waits until the block at `height` is final."""
        check_integer("height", height, 64)
        if height == 0:
            return Block(self._verifier.genesis.header, [])
        return self._read_blocks(height, height, self._create_deadline(timeout))[0]

    def verify_chain(self, start: Header | None = None, *, min_height: int | None = None) -> Header:
        """Verifies each block from the trusted `start` (default: the genesis) to the head, and returns the last header.

        The client's timeout applies to each run of blocks. `min_height` is as in `read_account`.
        """
        parent = start or self._verifier.genesis.header
        head = self.read_head(min_height=min_height)
        while parent.height < head.height:
            blocks = self._read_blocks(parent.height + 1, head.height, self._create_deadline(None))
            check_child(parent, blocks[0].header)
            parent = blocks[-1].header
        return parent

    def follow_log(self, position: int = 0, *, cursor: Cursor | None = None) -> LogFollower:
        """Yields every entry from `position` on, or after an earlier follower's `cursor`, and waits for new ones.

        Raises LogDivergedError if the log does not extend what was delivered, and UnavailableError if no server
        answers within the client's timeout.
        """
        check_integer("position", position, 64)
        if position and cursor:
            raise ValueError("position and cursor exclude each other")
        return LogFollower(self._readers, self._chain, cursor or Cursor(position), self._timeout)

    def _plan_read(self, min_height: int | None) -> tuple[int, str]:
        """Returns the lowest acceptable height, and the query parameters."""
        floor_height = max(self._verified_height, _check_height(min_height))
        return floor_height, f"{FRESH_PARAMETER}&" * (min_height is None) + f"min_height={floor_height}"

    def _read_blocks(self, first_height: int, last_height: int, deadline: Deadline) -> list[Block]:
        def fetch_blocks(server: Server, attempt_deadline: Deadline) -> list[Block]:
            return self._chain.fetch_blocks(server, first_height, last_height, attempt_deadline)

        return self._readers.run_read(fetch_blocks, deadline)

    def _take_outcomes(self, collector: OutcomeCollector) -> list[Outcome]:
        outcomes = collector.get_outcomes()
        self._raise_verified_height(max((outcome.entry.height for outcome in outcomes if outcome.entry), default=0))
        return outcomes

    def _raise_verified_height(self, height: int) -> None:
        with _height_lock:
            self._verified_height = max(self._verified_height, height)

    def _create_deadline(self, timeout: float | None) -> Deadline:
        return Deadline(self._timeout if timeout is None else _check_timeout(timeout))


def _check_timeout(timeout: float) -> float:
    if not timeout > 0:
        raise ValueError(f"timeout must be a positive number of seconds, got {timeout!r}")
    return timeout


def _check_height(min_height: int | None) -> int:
    if min_height is None:
        return 0
    check_integer("min_height", min_height, 64)
    return min_height


def _check_min_height(height: int, min_height: int) -> None:
    if height < min_height:
        raise VerificationError(f"proof is for height {height}, below the verified height {min_height}")
