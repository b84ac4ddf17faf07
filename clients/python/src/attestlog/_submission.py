"""Submission with safe retries, and lookups."""

from collections.abc import Sequence

from ._transport import Deadline, ServerPool, get_field, has_field
from .errors import AttestlogError, RequestError, UnavailableError
from .operations import Kind, Operation, check_operation, iter_groups
from .outcomes import OutcomeCollector
from .signer import Signer

MAX_BATCH_SIZE = 1024  # The server's limit on operations or ids in a request with receipts.
_SUBMIT_TIMEOUT = 12.0  # A gateway answers `pending` after 10 s.
_LOOKUP_TIMEOUT = 3.0
_RECOVERY_TIMEOUT = 6.0  # Unresponsive nodes must not delay the next submission for longer.


def split_batches(operations: Sequence[Operation], has_signer: bool) -> list[list[Operation]]:
    """Validates all of `operations`, and splits them between groups."""
    ids = set()
    for operation in operations:
        check_operation(operation)
        if operation.kind is not Kind.TRANSFER and not has_signer:
            raise ValueError(f"operation of kind {operation.kind.name} requires a Client with a signer")
        if operation.id in ids:
            raise ValueError(f"id {operation.id} appears twice in operations")
        ids.add(operation.id)
    batches: list[list[Operation]] = []
    for group in iter_groups(operations):
        if len(group) > MAX_BATCH_SIZE:
            raise ValueError(f"linked group has {len(group)} operations, the maximum is {MAX_BATCH_SIZE}")
        if not batches or len(batches[-1]) + len(group) > MAX_BATCH_SIZE:
            batches.append([])
        batches[-1] += group
    return batches


def look_up_pending(servers: ServerPool, collector: OutcomeCollector, deadline: Deadline) -> list[str]:
    """Asks each server once, until no id is pending. Returns descriptions of the failed requests."""
    failures = []
    for server in servers.iter_available(deadline):
        if not collector.pending:
            break
        body = {"ids": [str(operation_id) for operation_id in collector.pending]}
        try:
            reply = server.fetch_json("/v1/transfers/lookup?receipts=true", deadline.limit_to(_LOOKUP_TIMEOUT), body)
            collector.add_reply(reply)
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

    def submit_batch(self, batch: list[Operation], collector: OutcomeCollector) -> None:
        while collector.pending and self._deadline.remaining:
            self._gateways.wait_for_server(self._deadline)
            self._try_gateways(batch, collector)
            if collector.pending:
                # Nodes hold the outcomes whose reply was lost, and only verifiers sign absence statements.
                look_up_pending(self._nodes, collector, self._deadline.limit_to(_RECOVERY_TIMEOUT))

    def _try_gateways(self, batch: list[Operation], collector: OutcomeCollector) -> None:
        refusal = None
        for gateway in self._gateways.iter_available(self._deadline):
            path, body = self._build_request(batch, collector)
            try:
                reply = gateway.fetch_json(path, self._deadline.limit_to(_SUBMIT_TIMEOUT), body)
                collector.add_reply(reply)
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

    def _build_request(self, batch: list[Operation], collector: OutcomeCollector) -> tuple[str, object]:
        # A subset of a group could commit by itself, so one pending member resends the whole group.
        groups = (group for group in iter_groups(batch) if any(member.id in collector.pending for member in group))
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


def _describe_unproven_result(reply: object) -> str:
    for result in get_field(reply, "results", list):
        if not has_field(result, "receipt"):
            status = get_field(result, "status", str)
            if status == "expired":
                return "reports expired without proof, which needs verifiers with a third of the stake in node_urls"
            detail = get_field(result, "detail", str) if has_field(result, "detail") else "no detail"
            return f"reports {status:.20} without a receipt: {detail:.500}"
    return "reply omits a result"
