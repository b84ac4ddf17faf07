"""Executes the exported log on the model. Each result depends on the earlier ones, so each pass is sequential."""

import csv
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import partial
from itertools import islice, pairwise
from pathlib import Path
from typing import NamedTuple

from harness import formats
from harness.formats import Account, Header, Json, Signer
from harness.ledger_model import LedgerModel
from harness.model import Entry, IdWindow, get_id_result, get_result, load_genesis, load_opening_accounts
from harness.record import Record, read_events
from harness.report import Report

CHUNK_DEPTH = 6
ACCOUNT_BYTES = 32
CHUNK_BYTES = 32_768 * ACCOUNT_BYTES


class StateRead(NamedTuple):
    """A read of an account or a hold."""

    server: str
    path: str
    reply: Json


class ModelState(NamedTuple):
    account_records: bytes
    signers: list[Signer]


def check_ids(record: Record) -> Report:
    """Checks that exactly the right entries are `duplicate` and `out_of_window`."""
    report, window = Report(), IdWindow(load_genesis(record.directory))
    for header, block in read_blocks(record):
        window.start_block(header.timestamp_us)
        ends = [index + 1 for index, entry in enumerate(block) if entry.linked == "false" or index + 1 == len(block)]
        results = (result for start, end in pairwise([0, *ends]) for result in window.admit_group(block[start:end]))
        for entry, result in zip(block, results, strict=True):
            if result != get_id_result(entry):
                report.add_violation("exactly_once", f"{entry} must be {result or 'admitted'}")
        report.checked_counts["exactly_once"] += len(block)
    return report


def read_blocks(record: Record) -> Iterator[tuple[Header, list[Entry]]]:
    entries = record.read_entries()
    for header in map(formats.decode_header, formats.split_headers(record.headers_path.read_bytes())):
        yield header, list(islice(entries, header.entry_count))


def check_ledger(record: Record) -> tuple[Report, ModelState]:
    """Checks every other result, balance read and exported balance, and returns the model's last state."""
    report = Report()
    model = LedgerModel(load_genesis(record.directory), load_opening_accounts(record.directory))
    state_reads = load_state_reads(record)
    result_counts: Counter[str] = Counter()
    for header, block in read_blocks(record):
        result_counts.update(check_block(model, header, block, report))
        check_state_reads(model, header.height, state_reads.pop(header.height, []), report)
    report.checked_counts["ledger_rules"] += result_counts.total()
    report.figures["log_results"] = dict(result_counts)
    check_balances(model, record.balances_path, report)
    account_records = b"".join(formats.encode_account(*item) for item in model.accounts.items())
    return report, ModelState(account_records, model.signers)


def load_state_reads(record: Record) -> dict[int, list[StateRead]]:
    """Returns the reads by height."""
    reads = defaultdict(list)
    for event in read_events(record.events_path):
        if event["type"] == "read" and event["kind"] in ("account", "hold"):
            reads[event["height"]].append(StateRead(event["server"], event["path"], event["reply"]))
    return reads


def check_block(model: LedgerModel, header: Header, block: list[Entry], report: Report) -> list[str]:
    """Returns the model's results."""
    expiries = model.start_block(header)
    if len(block) < len(expiries):
        report.add_violation("ledger_rules", f"block {header.height} does not release {expiries[len(block)]}")
    for entry, columns in zip(block, expiries, strict=False):
        check_columns(entry, columns, report)
    results = ["committed"] * len(block[: len(expiries)])
    group = []
    for entry in block[len(expiries) :]:
        group.append(entry)
        if entry.linked == "false":
            results += model.execute_group(group)
            group = []
    if group:
        report.add_violation("ledger_rules", f"block {header.height} ends inside a linked group")
    for entry, result in zip(block, results, strict=not group):
        if get_result(entry) != result:
            report.add_violation("ledger_rules", f"{entry} must be {result}")
        elif entry.position in model.effects:
            check_columns(entry, model.effects[entry.position], report)
    return results


def check_columns(entry: Entry, columns: Json, report: Report) -> None:
    if any(getattr(entry, name) != str(value) for name, value in columns.items()):
        report.add_violation("ledger_rules", f"{entry} must have {columns}")


def check_state_reads(model: LedgerModel, height: int, reads: list[StateRead], report: Report) -> None:
    for read in reads:
        _, _, table, record_id = read.path.split("/")
        if table == "holds":
            hold = model.holds.get(record_id)
            expected = {name: str(getattr(hold, name)) for name in ("debit", "credit", "amount") if hold}
            report.expect_equal("hold_reads", read.reply, expected, read.server, read.path, "at", height)
        else:
            account = model.accounts.get(int(record_id))
            fields = account and {"id": record_id} | describe_account(account)
            report.expect_equal("balance_reads", read.reply, fields, read.server, read.path, "at", height)


def describe_account(account: Account) -> Json:
    amounts = {"balance": account.balance, "held": account.held, "available": account.balance - account.held}
    limits = {"min_balance": account.get_minimum(), "max_balance": account.max_balance}
    directions = account.frozen_directions
    fields = {
        "currency": account.currency,
        "frozen_direction": "both" if len(directions) == 2 else min(directions, default=None),
    }
    return fields | {name: None if value is None else str(value) for name, value in (amounts | limits).items()}


def check_balances(model: LedgerModel, path: Path, report: Report) -> None:
    unseen_ids = set(model.accounts)
    with path.open() as file:
        for row in csv.DictReader(file):
            account = model.accounts[int(row["id"])] if int(row["id"]) in unseen_ids else None
            unseen_ids.discard(int(row["id"]))
            expected = account and (str(account.balance), account.currency)
            report.expect_equal("balances", (row["balance"], row["currency"]), expected, "account", row["id"])
    report.expect_equal("balances", len(unseen_ids), 0, "the count of accounts that the export lacks")


def check_state_root(state: ModelState, header: Header, pool: Executor, report: Report) -> None:
    """Takes `tables_hash` from the header. Reads and later results show the holds, limits and keys."""
    records = state.account_records
    chunks = [records[start : start + CHUNK_BYTES] for start in range(0, len(records), CHUNK_BYTES)]
    chunk_roots = b"".join(pool.map(partial(formats.hash_state_subtree, depth=CHUNK_DEPTH), chunks))
    state_root = formats.combine_state_root(
        chunk_roots, len(records) // ACCOUNT_BYTES, state.signers, header.tables_hash
    )
    report.expect_equal("state_root", header.state_root.hex(), state_root.hex(), "block", header.height)
