"""Makes the outcomes of a linked group consistent.

The ledger compares ids one by one, so a group that differs from the logged one gets a mix such as
`committed, linked_failed`, which invites a second payment.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from .blocks import Entry, Result
from .operations import Operation
from .outcomes import Outcome, Status


def reconcile_group(
    group: Sequence[Operation], outcomes: list[Outcome], entries_by_position: Mapping[int, Entry], is_submission: bool
) -> list[Outcome]:
    """`REJECTED` and `EXPIRED` permit a new id, so they remain only if they hold for the whole of `group`."""
    # A lookup may name a group's last member by itself.
    is_suffix = is_submission and _is_suffix(outcomes, entries_by_position)
    if len(group) == 1 and not is_suffix:
        return outcomes
    if _has_other_members(group, outcomes, entries_by_position) or (
        is_suffix and outcomes[0].status is not Status.COMMITTED
    ):
        return [replace(outcome, status=Status.CONFLICT, group_differs=True) for outcome in outcomes]
    for status in (Status.UNKNOWN, Status.PENDING):
        if undecided := next((outcome for outcome in outcomes if outcome.status is status), None):
            return [item if item.status is Status.COMMITTED else replace(undecided, id=item.id) for item in outcomes]
    return [replace(outcome, group_differs=True) for outcome in outcomes] if is_suffix else outcomes


def _is_suffix(outcomes: Sequence[Outcome], entries_by_position: Mapping[int, Entry]) -> bool:
    """Whether the logged group has members before the first of `outcomes`."""
    if not (first := outcomes[0].entry):
        return False
    previous = entries_by_position.get(first.position - 1)
    # A server can omit that entry, but a whole group that failed also holds the member that stopped it.
    return bool(previous and previous.operation.linked) or all(
        outcome.entry and (outcome.entry.position, outcome.entry.result) == (position, Result.LINKED_FAILED)
        for position, outcome in enumerate(outcomes, first.position)
    )


def _has_other_members(
    group: Sequence[Operation], outcomes: Sequence[Outcome], entries_by_position: Mapping[int, Entry]
) -> bool:
    statuses = {outcome.status for outcome in outcomes}
    entries = {index: outcome.entry for index, outcome in enumerate(outcomes) if outcome.entry}
    if Status.CONFLICT in statuses:
        return True
    # A group commits whole, at consecutive positions.
    start_positions = {entry.position - index for index, entry in entries.items()}
    if Status.COMMITTED in statuses and (Status.EXPIRED in statuses or len(start_positions) > 1):
        return True
    return any(
        neighbor.operation != group[index + offset]
        for index, entry in entries.items()
        for offset in (-1, 1)
        if 0 <= index + offset < len(group) and (neighbor := entries_by_position.get(entry.position + offset))
    )
