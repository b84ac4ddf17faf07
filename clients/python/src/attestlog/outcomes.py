"""What is proven about submitted ids."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from uuid import UUID

from ._transport import get_field, get_hex_field, has_field
from .blocks import Entry, Result
from .errors import VerificationError
from .operations import Operation
from .proofs import AbsenceStatement, ProofVerifier


class Status(StrEnum):
    COMMITTED = "committed"
    REJECTED = "rejected"
    CONFLICT = "conflict"
    EXPIRED = "expired"
    PENDING = "pending"


@dataclass(frozen=True, slots=True)
class Outcome:
    """`COMMITTED`, `REJECTED` and `CONFLICT` have `entry` and `receipt`; `EXPIRED` has `absence`.

    `PENDING` is not a failure: the operation may have moved money, or still may. Its `detail` is for logs.
    """

    id: UUID
    status: Status
    entry: Entry | None = None
    receipt: bytes | None = field(default=None, repr=False)
    absence: tuple[AbsenceStatement, ...] = field(default=(), repr=False)
    detail: str | None = None

    @property
    def reason(self) -> str | None:
        """The cause of `REJECTED`, such as "insufficient_funds"."""
        return self.entry.result.name.lower() if self.entry and self.status is Status.REJECTED else None


class OutcomeCollector:
    """Derives outcomes from the proofs in replies. A reply's `status`, `position` and `entry` are ignored."""

    def __init__(self, verifier: ProofVerifier, expected: Mapping[UUID, Operation | None]) -> None:
        self.pending = dict(expected)
        self.detail = ""
        self._verifier = verifier
        self._expected = expected
        self._outcomes: dict[UUID, Outcome] = {}
        self._statements: dict[UUID, dict[int, AbsenceStatement]] = {}

    def add_reply(self, reply: object) -> None:
        for result in get_field(reply, "results", list):
            if has_field(result, "receipt"):
                self._add_receipt(get_hex_field(result, "receipt"))
        if has_field(reply, "absence"):
            self._add_statement(self._verifier.verify_absence(get_hex_field(reply, "absence")))

    def get_outcomes(self) -> list[Outcome]:
        detail = self.detail or "no request was sent before the timeout"
        return [
            self._outcomes.get(operation_id) or Outcome(operation_id, Status.PENDING, detail=detail)
            for operation_id in self._expected
        ]

    def _add_receipt(self, receipt: bytes) -> None:
        entry = self._verifier.verify_receipt(receipt)
        operation_id = entry.operation.id
        if operation_id not in self._expected:
            raise VerificationError(f"receipt is for id {operation_id}, which was not requested")
        if self._expected[operation_id] not in (None, entry.operation):
            status = Status.CONFLICT
        else:
            status = Status.COMMITTED if entry.result is Result.COMMITTED else Status.REJECTED
        self._add_outcome(Outcome(operation_id, status, entry, receipt))

    def _add_statement(self, statement: AbsenceStatement) -> None:
        for operation_id in statement.ids & self.pending.keys():
            statements = self._statements.setdefault(operation_id, {})
            statements[statement.verifier_index] = statement
            if self._verifier.is_expired(operation_id, statements.values()):
                self._add_outcome(Outcome(operation_id, Status.EXPIRED, absence=tuple(statements.values())))

    def _add_outcome(self, outcome: Outcome) -> None:
        self._outcomes[outcome.id] = outcome
        self.pending.pop(outcome.id, None)
