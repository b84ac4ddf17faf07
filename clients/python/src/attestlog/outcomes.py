"""What is proven about submitted ids."""

import struct
from dataclasses import dataclass, field
from enum import StrEnum
from uuid import UUID

from ._messages import Reader
from .blocks import Entry, read_entry
from .operations import decode_id
from .proofs import AbsenceStatement, read_statement

_OUTCOME_PREFIX = struct.Struct("<16sB??")


class Status(StrEnum):
    COMMITTED = "committed"
    REJECTED = "rejected"
    CONFLICT = "conflict"
    EXPIRED = "expired"
    UNKNOWN = "unknown"
    PENDING = "pending"


class UnknownReason(StrEnum):
    HISTORY_PRUNED = "history_pruned"
    BEFORE_GENESIS = "before_genesis"
    ID_TOO_OLD = "id_too_old"


@dataclass(frozen=True, slots=True)
class Outcome:
    """`COMMITTED`, `REJECTED` and `CONFLICT` have `entry` and `receipt`; `EXPIRED` has `absence`.

    `group_differs` means that the log holds an id of this linked group in a group with other members. The status is
    then `CONFLICT`, without `entry` if this id has none, or `COMMITTED` for the last members of a committed group.

    `PENDING` is not a failure: the operation may have moved money, or still may. Its `detail` is for logs.
    """

    id: UUID
    status: Status
    entry: Entry | None = None
    receipt: bytes | None = field(default=None, repr=False)
    absence: tuple[AbsenceStatement, ...] = field(default=(), repr=False)
    detail: str | None = None
    group_differs: bool = False
    unknown_reason: UnknownReason | None = None

    @property
    def reason(self) -> str | None:
        """The cause of `REJECTED`, such as "insufficient_funds", or of `UNKNOWN`."""
        if self.status is Status.UNKNOWN:
            return self.unknown_reason
        return self.entry.result.name.lower() if self.entry and self.status is Status.REJECTED else None


_STATUSES = tuple(Status)


def read_outcomes(reader: Reader) -> list[Outcome]:
    statements = reader.read_list(read_statement)
    return [_read_outcome(reader, statements) for _ in range(reader.read_length())]


def _read_outcome(reader: Reader, statements: list[AbsenceStatement]) -> Outcome:
    raw_id, status, group_differs, has_entry = reader.read_fields(_OUTCOME_PREFIX)
    if has_entry:
        entry, receipt = read_entry(reader), reader.read_bytes()
        return Outcome(entry.operation.id, _STATUSES[status], entry, receipt, (), None, group_differs)
    absence = tuple(reader.read_list(lambda item: statements[item.read_integer(4)]))
    reason = reader.read_option(lambda item: UnknownReason(item.read_text()))
    detail = reader.read_option(Reader.read_text)
    return Outcome(decode_id(raw_id), _STATUSES[status], None, None, absence, detail, group_differs, reason)
