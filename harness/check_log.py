"""Checks the exported log against the headers, and every claim against the log."""

import math
from collections.abc import Iterator
from itertools import islice

from harness import formats
from harness.check_chain import Chain
from harness.claims import Claims
from harness.entry_encoding import encode_entry
from harness.formats import Header
from harness.model import Entry
from harness.receipts import OUTCOMES, hash_receipt
from harness.report import Report

# Hashing an entry takes about 0.2 ms here, so `entries_root` is recomputed for a sample of the blocks.
HASHED_ENTRY_COUNT = 20_000


class LogChecker:
    def __init__(self, claims: Claims, report: Report, first_exclusive_position: float) -> None:
        """From `first_exclusive_position` on, the recorder was the only client."""
        self.claims = claims
        self.report = report
        self.first_exclusive_position = first_exclusive_position
        self.hashed_entry_count = 0
        self.is_in_keyed_group = False

    def check_log(self, chain: Chain, entries: Iterator[Entry]) -> None:
        for header in chain.headers:
            block = list(islice(entries, header.entry_count))
            self.check_layout(header, block)
            for entry in block:
                self.check_claims(entry)
        self.report.expect_equal("export", next(entries, None), None, "the row after the last block")

    def check_layout(self, header: Header, block: list[Entry]) -> None:
        positions = range(header.first_position, header.first_position + header.entry_count)
        is_complete = [int(entry.position) for entry in block] == list(positions)
        has_height = all(entry.height == str(header.height) for entry in block[:1] + block[-1:])
        self.report.expect_true("export", is_complete and has_height, "the rows of block", header.height, "are wrong")
        if self.hashed_entry_count * self.claims.end_position <= HASHED_ENTRY_COUNT * header.first_position:
            self.hashed_entry_count += len(block)
            entries_root = formats.compute_entries_root([encode_entry(entry) for entry in block])
            self.report.expect_equal("entries_root", header.entries_root, entries_root, "block", header.height)

    def check_claims(self, entry: Entry) -> None:
        _, height, _, debit, credit, amount, status, reason, _, linked = entry[:10]
        claims, report, position = self.claims, self.report, int(entry.position)
        content = (debit, credit, amount, linked == "true")
        is_outcome = status in OUTCOMES
        is_keyed = self.is_in_keyed_group or bool(entry.idempotency_key_hash)
        self.is_in_keyed_group = is_keyed and linked == "true"
        if receipt_hash := claims.receipt_hashes[position]:
            if receipt_hash != hash_receipt(entry.id, debit, credit, amount, linked, status, reason, height):
                report.add_violation("acknowledged", f"bench has another receipt for the position of {entry}")
        elif entry.id in claims.refusals and entry.id not in claims.other_submissions:
            server, status_code = claims.refusals[entry.id]
            report.add_violation("refused", f"{server} answered {status_code} to the only request with {entry}")
        elif is_keyed or entry.id in claims.operation_ids:
            pass  # `check_operations` compares it with the requests.
        elif is_outcome and entry.kind == "transfer" and position >= self.first_exclusive_position:
            report.expect_true("submitted", content in claims.other_submissions.get(entry.id, ()), "nobody sent", entry)
        for check, source, fields in claims.entry_claims.pop(position, ()):
            report.expect_equal(check, fields, {name: getattr(entry, name) for name in fields}, source)
        for conflicting in claims.conflicts.pop(position, ()):
            report.expect_true("conflict", is_outcome and conflicting != content, conflicting, "against", entry)
        if is_outcome and entry.id in claims.absences:
            absent_height, source = claims.absences[entry.id]
            if int(height) <= absent_height:
                check = "expired" if absent_height == math.inf else "lookups"
                report.add_violation(check, f"{source} reported no outcome up to height {absent_height} for {entry}")
