"""Executes the exported log on the model, and checks every claim against it."""

import csv
import math
import struct
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import partial
from itertools import islice
from operator import itemgetter
from pathlib import Path

from harness import formats
from harness.check_chain import Chain
from harness.claims import OUTCOMES, Claims
from harness.formats import Header
from harness.model import Entry, LedgerModel
from harness.report import Report

# Hashing an entry takes about 0.2 ms here, so `entries_root` is recomputed for a sample of the blocks.
HASHED_ENTRY_COUNT = 20_000
CHUNK_DEPTH = 6
CHUNK_BYTES = 32_768 * 32


def read_entries(path: Path) -> Iterator[Entry]:
    with path.open() as file:
        columns = next(file).rstrip("\n").split(",")
        select_fields = itemgetter(*map(columns.index, Entry._fields))
        for line in file:
            yield Entry._make(select_fields(line.rstrip("\n").split(",")))


def get_result(entry: Entry) -> str:
    return entry.reason if entry.status == "rejected" else entry.status


def encode_entry(entry: Entry) -> bytes:
    amounts = struct.pack("<QQQ", int(entry.debit), int(entry.credit), int(entry.amount))
    kind, result = formats.KINDS.index(entry.kind), formats.RESULTS.index(get_result(entry))
    suffix = struct.pack("<HB?HB", int(entry.code), kind, entry.linked == "true", int(entry.signer), result)
    return uuid.UUID(entry.id).bytes + amounts + bytes.fromhex(entry.reference) + suffix


class LogChecker:
    def __init__(self, model: LedgerModel, claims: Claims, report: Report, first_exclusive_position: float) -> None:
        """From `first_exclusive_position` on, the recorder was the only client."""
        self.model = model
        self.claims = claims
        self.report = report
        self.first_exclusive_position = first_exclusive_position
        self.result_counts: Counter[str] = Counter()
        self.hashed_entry_count = 0

    def check_log(self, chain: Chain, path: Path) -> None:
        entries = read_entries(path)
        for header in chain.headers:
            block = list(islice(entries, header.entry_count))
            self.check_layout(header, block)
            self.check_block(header, block)
            self.check_account_reads(header.height)
        self.report.expect_equal("export", next(entries, None), None, "the row after the last block")
        self.report.checked_counts["ledger_rules"] += self.result_counts.total()
        self.report.figures["log_results"] = dict(self.result_counts)

    def check_layout(self, header: Header, block: list[Entry]) -> None:
        positions = range(header.first_position, header.first_position + header.entry_count)
        is_complete = [int(entry.position) for entry in block] == list(positions)
        has_height = all(entry.height == str(header.height) for entry in block[:1] + block[-1:])
        self.report.expect_true("export", is_complete and has_height, "the rows of block", header.height, "are wrong")
        if self.hashed_entry_count * self.claims.end_position <= HASHED_ENTRY_COUNT * header.first_position:
            self.hashed_entry_count += len(block)
            entries_root = formats.compute_entries_root([encode_entry(entry) for entry in block])
            self.report.expect_equal("entries_root", header.entries_root, entries_root, "block", header.height)

    def check_block(self, header: Header, block: list[Entry]) -> None:
        self.model.start_block(header.timestamp_us)
        group = []
        for entry in block:
            self.check_claims(entry)
            group.append(entry)
            if entry.linked == "false":
                for member, result in zip(group, self.model.execute_group(group), strict=True):
                    self.result_counts[result] += 1
                    if get_result(member) != result:
                        check = "exactly_once" if result in ("duplicate", "out_of_window") else "ledger_rules"
                        self.report.add_violation(check, f"{member} must be {result}")
                group = []
        if group:
            self.report.add_violation("ledger_rules", f"block {header.height} ends inside a linked group")
        self.report.checked_counts["exactly_once"] += len(block)

    def check_claims(self, entry: Entry) -> None:
        claims, report, position = self.claims, self.report, int(entry.position)
        content = (entry.debit, entry.credit, entry.amount, entry.linked == "true")
        is_outcome = entry.status in OUTCOMES
        if receipt_hash := claims.receipt_hashes[position]:
            if receipt_hash != hash((entry.id, *content, entry.status, entry.reason, entry.height)):
                report.add_violation("acknowledged", f"bench has another receipt for the position of {entry}")
        elif is_outcome and entry.kind == "transfer" and position >= self.first_exclusive_position:
            report.expect_true("submitted", content in claims.other_submissions.get(entry.id, ()), "nobody sent", entry)
        for check, source, fields in claims.entry_claims.pop(position, ()):
            report.expect_equal(check, fields, {name: getattr(entry, name) for name in fields}, source)
        for conflicting in claims.conflicts.pop(position, ()):
            report.expect_true("conflict", is_outcome and conflicting != content, conflicting, "against", entry)
        if is_outcome and entry.id in claims.absences:
            height, source = claims.absences[entry.id]
            if int(entry.height) <= height:
                check = "expired" if height == math.inf else "lookups"
                report.add_violation(check, f"{source} reported no outcome up to height {height} for {entry}")

    def check_account_reads(self, height: int) -> None:
        for server, reply in self.claims.account_reads.pop(height, ()):
            account = self.model.accounts.get(int(reply["id"]))
            expected = account and (str(account.balance), account.currency, account.is_frozen)
            actual = (reply["balance"], reply["currency"], reply["frozen"])
            self.report.expect_equal("balance_reads", actual, expected, server, "account", reply["id"], "at", height)


def check_balances(model: LedgerModel, path: Path, report: Report) -> None:
    unseen_ids = set(model.accounts)
    with path.open() as file:
        for row in csv.DictReader(file):
            account = model.accounts[int(row["id"])] if int(row["id"]) in unseen_ids else None
            unseen_ids.discard(int(row["id"]))
            expected = account and (str(account.balance), account.currency)
            report.expect_equal("balances", (row["balance"], row["currency"]), expected, "account", row["id"])
    report.expect_equal("balances", len(unseen_ids), 0, "the count of accounts that the export lacks")


def check_state_root(model: LedgerModel, header: Header, pool: Executor, report: Report) -> None:
    records = b"".join(formats.encode_account(*item) for item in model.accounts.items())
    chunks = [records[start : start + CHUNK_BYTES] for start in range(0, len(records), CHUNK_BYTES)]
    chunk_roots = b"".join(pool.map(partial(formats.hash_state_subtree, depth=CHUNK_DEPTH), chunks))
    state_root = formats.combine_state_root(chunk_roots, len(model.accounts), model.signers)
    report.expect_equal("state_root", header.state_root.hex(), state_root.hex(), "block", header.height)
