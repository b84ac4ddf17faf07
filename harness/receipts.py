"""Reduces the history of `bench` to hashes. Ranges of rows are independent, so several processes do it."""

from array import array
from collections import Counter
from dataclasses import dataclass, field
from hashlib import blake2b

from harness.record import Record, Submission

OUTCOMES = ("committed", "rejected")


@dataclass
class ReceiptSummary:
    """`positions` and `hashes` hold one item for each receipt, and `other_rows` the rows without one."""

    positions: "array[int]" = field(default_factory=lambda: array("Q"))
    hashes: "array[int]" = field(default_factory=lambda: array("Q"))
    other_rows: list[Submission] = field(default_factory=list)
    times_ms: set[int] = field(default_factory=set)
    # By the millisecond in which transfers were sent: that of their last answer.
    finish_times_ms: dict[int, int] = field(default_factory=dict)
    status_counts: Counter[str] = field(default_factory=Counter)


def hash_receipt(*fields: str) -> int:
    """Returns 64 bits, never 0. The built-in `hash` of a string can differ between processes."""
    return int.from_bytes(blake2b(",".join(fields).encode(), digest_size=8).digest()) or 1


def summarize_receipts(record: Record, rows: range) -> ReceiptSummary:
    summary = ReceiptSummary()
    for row in record.read_submissions(rows):
        debit, credit, amount, linked, transfer_id, sent_us, finished_us, status, reason, position, height = row
        summary.status_counts[status] += 1
        if finished_us:
            sent_ms = int(sent_us) // 1000
            summary.finish_times_ms[sent_ms] = max(summary.finish_times_ms.get(sent_ms, 0), int(finished_us) // 1000)
        if status in OUTCOMES:
            summary.times_ms.add(int(finished_us) // 1000)
            summary.positions.append(int(position))
            linked = "true" if linked == "1" else "false"
            summary.hashes.append(hash_receipt(transfer_id, debit, credit, amount, linked, status, reason, height))
        else:
            summary.other_rows.append(row)
    return summary
