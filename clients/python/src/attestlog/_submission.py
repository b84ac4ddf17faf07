"""Submission with safe retries, and lookups."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import TypeVar
from uuid import UUID

from ._collector import Group, OutcomeCollector, get_id
from ._transport import Deadline, Server, ServerPool, get_field, has_field
from .errors import AttestlogError, RequestError, UnavailableError
from .operations import Kind, Operation, check_id, check_operation, iter_groups
from .signer import Signer

G = TypeVar("G", bound=Group)

MAX_BATCH_SIZE = 1024  # The server's limit on operations or ids in a request with receipts.
FRESH_PARAMETER = "fresh=true"
_ANY_HEIGHT = "min_height=0"
_SUBMIT_TIMEOUT = 12.0  # A gateway answers `pending` after 10 s.
_LOOKUP_TIMEOUT = 3.0
_RECOVERY_TIMEOUT = 6.0  # Unresponsive nodes must not delay the next submission for longer.


def split_submission(operations: Sequence[Operation], has_signer: bool) -> list[list[list[Operation]]]:
    """Validates all of `operations`, and returns batches of groups."""
    for operation in operations:
        check_operation(operation)
        if operation.kind is not Kind.TRANSFER and not has_signer:
            raise ValueError(f"operation of kind {operation.kind.name} requires a Client with a signer")
    return _pack_groups(iter_groups(operations))


def split_lookup(items: Sequence[Operation | UUID]) -> list[list[Group]]:
    """Validates all of `items`, and returns batches of groups."""
    for item in items:
        check_id(get_id(item))
    return _pack_groups(_iter_lookup_groups(items))


def _iter_lookup_groups(items: Sequence[Operation | UUID]) -> Iterator[Group]:
    """A linked operation whose group `items` does not complete is a group by itself."""
    members: list[Operation] = []
    for item in items:
        if isinstance(item, UUID):
            yield from ([member] for member in members)
            yield [item]
        elif item.linked:
            members.append(item)
            continue
        else:
            yield [*members, item]
        members = []
    yield from ([member] for member in members)


def _pack_groups(groups: Iterable[G]) -> list[list[G]]:
    batches: list[list[G]] = []
    ids, batch_size = set(), 0
    for group in groups:
        for operation_id in [get_id(item) for item in group]:
            if operation_id in ids:
                raise ValueError(f"id {operation_id} appears twice")
            ids.add(operation_id)
        if len(group) > MAX_BATCH_SIZE:
            raise ValueError(f"linked group has {len(group)} operations, the maximum is {MAX_BATCH_SIZE}")
        if not batches or batch_size + len(group) > MAX_BATCH_SIZE:
            batches.append([])
            batch_size = 0
        batches[-1].append(group)
        batch_size += len(group)
    return batches


def _fetch_proofs(server: Server, collector: OutcomeCollector, deadline: Deadline, parameters: str) -> None:
    body = {"ids": [str(operation_id) for operation_id in collector.pending]}
    collector.add_reply(server, server.fetch_json(f"/v1/transfers/lookup?receipts=true&{parameters}", deadline, body))


def look_up_pending(
    servers: ServerPool, collector: OutcomeCollector, deadline: Deadline, parameters: str = _ANY_HEIGHT
) -> list[str]:
    """Asks each server once, until no id is pending. Returns descriptions of the failed requests."""
    failures = []
    for server, attempt_deadline in servers.iter_attempts(deadline, _LOOKUP_TIMEOUT):
        if not collector.pending:
            break
        try:
            _fetch_proofs(server, collector, attempt_deadline, parameters)
            server.record_success()
        except AttestlogError as error:
            failures.append(server.record_failure(error))
    return failures


class Submission:
    """The attempts of one call. Once an operation may have entered the log, nothing raises an error."""

    def __init__(self, gateways: ServerPool, nodes: ServerPool, signer: Signer | None, deadline: Deadline) -> None:
        self._gateways = gateways
        self._nodes = nodes
        self._signer = signer
        self._deadline = deadline
        self._may_have_submitted = False

    def submit_batch(self, batch: list[list[Operation]], collector: OutcomeCollector) -> None:
        while collector.pending and self._deadline.remaining:
            self._gateways.wait_for_server(self._deadline)
            self._try_gateways(batch, collector)
            if collector.pending:
                # Nodes hold the outcomes whose reply was lost, and only verifiers sign absence statements.
                look_up_pending(self._nodes, collector, self._deadline.limit_to(_RECOVERY_TIMEOUT))
                collector.accept_unknown_claims(self._gateways.urls, self._nodes.urls)

    def _try_gateways(self, batch: list[list[Operation]], collector: OutcomeCollector) -> None:
        refusal = None
        fallback_count = min(1, len(self._nodes.servers))
        for gateway, deadline in self._gateways.iter_attempts(self._deadline, _SUBMIT_TIMEOUT, fallback_count):
            path, body = self._build_request(batch, collector)
            try:
                reply = gateway.fetch_json(path, deadline, body)
                collector.add_reply(gateway, reply)
                if collector.pending and any(map(_is_expired, get_field(reply, "results", list))):
                    # The lookup needs the read scope, and its refusal must not pass for the submission's.
                    with suppress(RequestError):
                        _fetch_proofs(gateway, collector, deadline, _ANY_HEIGHT)
                if collector.pending:
                    raise UnavailableError(_describe_unproven_result(reply))
            except RequestError as error:
                refusal = error
                collector.detail = gateway.record_failure(error)
            except AttestlogError as error:
                self._may_have_submitted = True
                description = gateway.record_failure(error)
                # A request that the deadline interrupted diagnoses less than the one before it.
                if self._deadline.remaining or not collector.detail:
                    collector.detail = description
            else:
                self._may_have_submitted = True
                gateway.record_success()
            if not collector.pending:
                return
        if refusal and not self._may_have_submitted:
            raise refusal

    def _build_request(self, batch: list[list[Operation]], collector: OutcomeCollector) -> tuple[str, object]:
        # A subset of a group could commit by itself, so one pending member resends the whole group.
        groups = (group for group in batch if any(member.id in collector.pending for member in group))
        operations = [operation for group in groups for operation in group]
        if self._signer:
            return "/v1/envelopes?receipts=true", {"envelope": self._signer.sign_envelope(operations).hex()}
        return "/v1/transfers?receipts=true", {"transfers": [_format_transfer(transfer) for transfer in operations]}


def _format_transfer(transfer: Operation) -> dict[str, object]:
    return {
        "id": str(transfer.id),
        "debit": str(transfer.debit),
        "credit": str(transfer.credit),
        "amount": str(transfer.amount),
        "reference": transfer.reference.hex(),
        "code": transfer.code,
        "linked": transfer.linked,
    }


def _is_expired(result: object) -> bool:
    return isinstance(result, dict) and result.get("status") == "expired"


def _describe_unproven_result(reply: object) -> str:
    for result in get_field(reply, "results", list):
        if not has_field(result, "receipt"):
            if _is_expired(result):
                return "reports expired without proof, which needs the read scope in gateway_token, or node_urls"
            status = get_field(result, "status", str)
            detail = get_field(result, "detail", str) if has_field(result, "detail") else "no detail"
            return f"reports {status:.20} without a receipt: {detail:.500}"
    return "reply omits a result"
