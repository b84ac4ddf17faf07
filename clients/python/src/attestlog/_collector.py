"""Derives outcomes from the proofs in replies."""

import time
from collections.abc import Sequence
from dataclasses import replace
from uuid import UUID

from ._groups import reconcile_group
from ._transport import Server, get_field, get_hex_field, get_optional_list, has_field, parse_hex
from .blocks import Entry, Result
from .errors import VerificationError
from .operations import Operation
from .outcomes import Outcome, Status, UnknownReason
from .proofs import AbsenceStatement, ProofVerifier

Group = Sequence[Operation | UUID]


def get_id(item: Operation | UUID) -> UUID:
    return item.id if isinstance(item, Operation) else item


class OutcomeCollector:
    """Ignores a reply's `status`, `position` and `entry`, except for `unknown`, which no proof can show."""

    def __init__(self, verifier: ProofVerifier, groups: Sequence[Group], is_submission: bool) -> None:
        self._expected = {get_id(item): item for group in groups for item in group}
        self.pending = dict(self._expected)
        self.detail = ""
        self._verifier = verifier
        self._groups = groups
        self._is_submission = is_submission
        self._outcomes: dict[UUID, Outcome] = {}
        self._entries_by_position: dict[int, Entry] = {}
        self._statements: dict[UUID, dict[int, AbsenceStatement]] = {}
        self._unknown_claims: dict[tuple[UUID, UnknownReason], set[str]] = {}

    def add_reply(self, server: Server, reply: object) -> None:
        for result in get_field(reply, "results", list):
            if has_field(result, "receipt"):
                self._add_receipt(get_hex_field(result, "receipt"))
            elif get_field(result, "status", str) == Status.UNKNOWN:
                self._add_unknown_claim(server, result)
        for linked in get_optional_list(reply, "linked_entries"):
            entries = self._verifier.verify_entries(get_hex_field(linked, "receipt"))
            self._entries_by_position |= {entry.position: entry for entry in entries}
        if has_field(reply, "absence"):
            self._add_statement(self._verifier.verify_absence(get_hex_field(reply, "absence")))
        for statement in get_optional_list(reply, "expiry_proof"):
            self._add_statement(self._verifier.verify_absence(parse_hex(statement, "expiry_proof")))
        self._remove_decided_ids()

    def accept_unknown_claims(self, gateway_urls: set[str], node_urls: set[str]) -> None:
        """Call it after asking every server. A node speaks only for its own disk, and a gateway for all nodes."""
        for (operation_id, reason), urls in self._unknown_claims.items():
            covers_cluster = urls & gateway_urls or urls >= node_urls
            if operation_id in self.pending and covers_cluster and 2 * len(urls) >= len(gateway_urls | node_urls):
                self._add_outcome(Outcome(operation_id, Status.UNKNOWN, unknown_reason=reason))
        self._remove_decided_ids()

    def get_outcomes(self) -> list[Outcome]:
        detail = self.detail or "no request was sent before the timeout"
        outcomes = (outcome for group in self._groups for outcome in self._get_group_outcomes(group))
        return [replace(item, detail=detail) if item.status is Status.PENDING else item for item in outcomes]

    def _get_group_outcomes(self, group: Group) -> list[Outcome]:
        outcomes = [self._outcomes.get(get_id(item)) or Outcome(get_id(item), Status.PENDING) for item in group]
        operations = [item for item in group if isinstance(item, Operation)]
        if not operations:
            return outcomes
        return reconcile_group(operations, outcomes, self._entries_by_position, self._is_submission)

    def _remove_decided_ids(self) -> None:
        """One member's outcome can decide the others'."""
        for group in self._groups:
            if len(group) > 1 and any(get_id(item) in self.pending for item in group):
                for outcome in self._get_group_outcomes(group):
                    if outcome.status is not Status.PENDING:
                        self.pending.pop(outcome.id, None)

    def _add_receipt(self, receipt: bytes) -> None:
        entry = self._verifier.verify_receipt(receipt)
        operation_id = entry.operation.id
        if operation_id not in self._expected:
            raise VerificationError(f"receipt is for id {operation_id}, which was not requested")
        if self._expected[operation_id] not in (operation_id, entry.operation):
            status = Status.CONFLICT
        else:
            status = Status.COMMITTED if entry.result is Result.COMMITTED else Status.REJECTED
        self._entries_by_position[entry.position] = entry
        self._add_outcome(Outcome(operation_id, status, entry, receipt))

    def _add_statement(self, statement: AbsenceStatement) -> None:
        for operation_id in statement.ids & self.pending.keys():
            statements = self._statements.setdefault(operation_id, {})
            statements[statement.verifier_index] = statement
            if self._verifier.is_expired(operation_id, statements.values()):
                self._add_outcome(Outcome(operation_id, Status.EXPIRED, absence=tuple(statements.values())))
            elif self._verifier.is_absent(operation_id, statements.values()):
                self._add_outcome(Outcome(operation_id, Status.UNKNOWN, unknown_reason=UnknownReason.BEFORE_GENESIS))

    def _add_unknown_claim(self, server: Server, result: object) -> None:
        try:
            operation_id, reason = UUID(get_field(result, "id", str)), UnknownReason(get_field(result, "reason", str))
        except ValueError as error:
            raise VerificationError(f"unknown result has an invalid id or reason: {error}") from error
        genesis = self._verifier.genesis
        is_possible = reason is UnknownReason.HISTORY_PRUNED or genesis.is_later_than_id(operation_id)
        if operation_id in self.pending and is_possible and genesis.get_id_deadline(operation_id) < time.time():
            self._unknown_claims.setdefault((operation_id, reason), set()).add(server.url)

    def _add_outcome(self, outcome: Outcome) -> None:
        self._outcomes[outcome.id] = outcome
        self.pending.pop(outcome.id, None)
