"""The client."""

import ssl
import threading
from collections.abc import Iterator, Sequence
from typing import Self
from uuid import UUID

import urllib3

from ._encoding import check_integer
from ._submission import MAX_BATCH_SIZE, Submission, look_up_pending, split_batches
from ._transport import Deadline, Server, ServerPool, get_field, get_hex_field
from .blocks import Block, Entry, Header, check_child, decode_header
from .errors import VerificationError
from .genesis import Genesis
from .operations import Operation, check_id
from .outcomes import Outcome, OutcomeCollector
from .proofs import Account, ProofVerifier
from .signer import Signer

_READ_TIMEOUT = 7.0  # A server waits up to 5 s for min_height.
_MAX_POLL_SECONDS = 2.0
_MAX_RUN_SECONDS = 0.1
_MAX_RUN_BYTES = 64 << 10  # About 2,500 entries, which take far longer to verify than a certificate.
_IDLE_CONNECTIONS_PER_SERVER = 64


class Client:
    """Trusts `genesis` and no server. Thread-safe; create a new one after `fork`.

    Submissions go to `gateway_urls`, signed by `signer` or else by the gateway. Reads go to `gateway_urls`, then
    `node_urls`. A proof of expiry needs verifiers with a third of the stake among `node_urls`. `timeout` is the
    duration of a call in seconds, retries included. `min_height` is the `verified_height` of an earlier client.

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
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        if isinstance(gateway_urls, str) or isinstance(node_urls, str) or not (gateway_urls or node_urls):
            raise ValueError("gateway_urls and node_urls must be lists, with at least one URL between them")
        check_integer("min_height", min_height, 64)
        self._connections = urllib3.PoolManager(
            num_pools=len(gateway_urls) + len(node_urls),
            maxsize=_IDLE_CONNECTIONS_PER_SERVER,
            ssl_context=ssl_context,
        )
        gateways, nodes = dict.fromkeys(gateway_urls, gateway_token), dict.fromkeys(node_urls, node_token)
        self._gateways = ServerPool(gateways, self._connections)
        self._nodes = ServerPool(nodes, self._connections)
        self._readers = ServerPool(gateways | nodes, self._connections)
        self._verifier = ProofVerifier(genesis)
        self._signer = signer
        self._timeout = _check_timeout(timeout)
        self._verified_height = min_height
        self._height_lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._connections.clear()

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
        batches = split_batches(operations, has_signer=self._signer is not None)
        submission = Submission(self._gateways, self._nodes, self._signer, self._create_deadline(timeout))
        outcomes = []
        for batch in batches:
            collector = OutcomeCollector(self._verifier, {operation.id: operation for operation in batch})
            submission.submit_batch(batch, collector)
            outcomes += self._take_outcomes(collector)
        return outcomes

    def submit_operation(self, operation: Operation, *, timeout: float | None = None) -> Outcome:
        return self.submit_operations([operation], timeout=timeout)[0]

    def look_up_outcomes(self, items: Sequence[Operation | UUID], *, timeout: float | None = None) -> list[Outcome]:
        """Asks each server at most once and submits nothing. An id by itself cannot give `CONFLICT`."""
        expected = [(item.id, item) if isinstance(item, Operation) else (item, None) for item in items]
        for operation_id, _ in expected:
            check_id(operation_id)
        if len(dict(expected)) != len(expected):
            raise ValueError("an id appears twice in items")
        deadline = self._create_deadline(timeout)
        outcomes = []
        for start in range(0, len(expected), MAX_BATCH_SIZE):
            collector = OutcomeCollector(self._verifier, dict(expected[start : start + MAX_BATCH_SIZE]))
            self._readers.wait_for_server(deadline)
            failures = look_up_pending(self._readers, collector, deadline)
            collector.detail = "; ".join(["no server returned a proof", *failures])
            outcomes += self._take_outcomes(collector)
        return outcomes

    def read_account(self, account_id: int, *, timeout: float | None = None) -> Account:
        """Returns the account at `verified_height` or later. An unknown account raises RequestError with status 404."""
        check_integer("account_id", account_id, 64)
        deadline = self._create_deadline(timeout)
        min_height = self._verified_height

        def fetch_account(server: Server) -> Account:
            path = f"/v1/accounts/{account_id}?proof=true&min_height={min_height}"
            reply = server.fetch_json(path, deadline.limit_to(_READ_TIMEOUT))
            account = self._verifier.verify_balance(get_hex_field(reply, "proof"), account_id)
            _check_min_height(account.height, min_height)
            return account

        account = self._readers.run_read(fetch_account, deadline)
        self._raise_verified_height(account.height)
        return account

    def read_head(self, *, timeout: float | None = None) -> Header:
        """Returns a server's latest final header, at `verified_height` or later."""
        deadline = self._create_deadline(timeout)
        min_height = self._verified_height

        def fetch_head(server: Server) -> Header:
            status = server.fetch_json(f"/v1/status?min_height={min_height}", deadline.limit_to(_READ_TIMEOUT))
            reply = server.fetch_json(
                f"/v1/blocks/{get_field(status, 'height', int)}", deadline.limit_to(_READ_TIMEOUT)
            )
            header = self._verifier.verify_finality(get_hex_field(reply, "finality_proof"))
            _check_min_height(header.height, min_height)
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

    def verify_chain(self, start: Header | None = None) -> Header:
        """Verifies each block from the trusted `start` (default: the genesis) to the head, and returns the last header.

        The client's timeout applies to each run of blocks.
        """
        parent = start or self._verifier.genesis.header
        head = self.read_head()
        while parent.height < head.height:
            blocks = self._read_blocks(parent.height + 1, head.height, self._create_deadline(None))
            check_child(parent, blocks[0].header)
            parent = blocks[-1].header
        return parent

    def follow_log(self, position: int = 0) -> Iterator[Entry]:
        """Yields every entry from `position` on, with no gap or repeat, and waits for new ones.

        Raises UnavailableError if no server answers within the client's timeout.
        """
        check_integer("position", position, 64)
        while True:
            for block in self._poll_blocks(position):
                yield from block.entries[position - block.header.first_position :]
                position = block.header.end_position

    def _poll_blocks(self, position: int) -> list[Block]:
        """Returns consecutive blocks of which the first holds `position`, or none if a server has no such block yet."""
        deadline = self._create_deadline(None)
        wait_ms = int(1000 * min(_MAX_POLL_SECONDS, self._timeout / 4))

        def fetch_next_blocks(server: Server) -> list[Block]:
            page = server.fetch_json(
                f"/v1/log?from={position}&limit=1&wait_ms={wait_ms}", deadline.limit_to(_READ_TIMEOUT)
            )
            entries = get_field(page, "entries", list)
            if not entries:
                # Nothing proves an empty page, so the next poll asks another server.
                server.lower_priority()
                return []
            first_height, last_height = get_field(entries[0], "height", int), get_field(page, "height", int)
            blocks = self._fetch_blocks(server, first_height, last_height, deadline, stop_when_empty=True)
            if not blocks[0].header.first_position <= position < blocks[0].header.end_position:
                raise VerificationError(f"block at height {first_height} does not hold position {position}")
            return blocks

        return self._readers.run_read(fetch_next_blocks, deadline)

    def _read_blocks(self, first_height: int, last_height: int, deadline: Deadline) -> list[Block]:
        return self._readers.run_read(
            lambda server: self._fetch_blocks(server, first_height, last_height, deadline), deadline
        )

    def _fetch_blocks(
        self, server: Server, first_height: int, last_height: int, deadline: Deadline, stop_when_empty: bool = False
    ) -> list[Block]:
        """Returns one or more blocks from `first_height`. Such a run needs only one certificate check."""
        run_deadline = Deadline(min(_MAX_RUN_SECONDS, deadline.remaining / 4))
        encoded_blocks, byte_count = [], 0
        for height in range(first_height, max(first_height, last_height) + 1):
            path = f"/v1/blocks/{height}?body=true&min_height={height}"
            reply = server.fetch_json(path, deadline.limit_to(_READ_TIMEOUT))
            encoded_blocks.append(get_hex_field(reply, "block"))
            byte_count += len(encoded_blocks[-1])
            is_idle = stop_when_empty and not decode_header(encoded_blocks[-1]).entry_count
            if is_idle or byte_count >= _MAX_RUN_BYTES or not run_deadline.remaining:
                break
        blocks = self._verifier.verify_blocks(encoded_blocks, get_hex_field(reply, "finality_proof"))
        if blocks[0].header.height != first_height:
            raise VerificationError(f"reply has the block at height {blocks[0].header.height}, expected {first_height}")
        self._raise_verified_height(blocks[-1].header.height)
        return blocks

    def _take_outcomes(self, collector: OutcomeCollector) -> list[Outcome]:
        outcomes = collector.get_outcomes()
        self._raise_verified_height(max((outcome.entry.height for outcome in outcomes if outcome.entry), default=0))
        return outcomes

    def _raise_verified_height(self, height: int) -> None:
        with self._height_lock:
            self._verified_height = max(self._verified_height, height)

    def _create_deadline(self, timeout: float | None) -> Deadline:
        return Deadline(self._timeout if timeout is None else _check_timeout(timeout))


def _check_timeout(timeout: float) -> float:
    if not timeout > 0:
        raise ValueError(f"timeout must be a positive number of seconds, got {timeout!r}")
    return timeout


def _check_min_height(height: int, min_height: int) -> None:
    if height < min_height:
        raise VerificationError(f"proof is for height {height}, below the verified height {min_height}")
