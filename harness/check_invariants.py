"""Checks what must hold whatever the rules are, from the committed entries alone and without the model."""

import csv
from collections import Counter

from harness.check_ledger import read_blocks
from harness.formats import Account
from harness.model import Entry, load_opening_accounts
from harness.record import Record
from harness.report import Report

MAX_RELEASE_SECONDS = 10


class InvariantChecker:
    def __init__(self, accounts: dict[int, Account]) -> None:
        self.accounts = accounts
        self.open_holds: dict[str, Entry] = {}
        self.report = Report()

    def add_entry(self, entry: Entry) -> None:
        if entry.kind == "open_account":
            currency = bytes.fromhex(entry.reference)[:3].decode()
            self.accounts[int(entry.debit)] = Account(0, currency, entry.code == "1")
        elif entry.kind == "set_limits":
            account, limits = self.accounts[int(entry.debit)], (entry.min_balance, entry.max_balance)
            account.min_balance, account.max_balance = (int(limit) if limit else None for limit in limits)
        elif entry.kind in ("transfer", "hold"):
            self.add_payment(entry)
        elif entry.hold_id:
            self.resolve_hold(entry)

    def add_payment(self, entry: Entry) -> None:
        debit, credit = self.accounts.get(int(entry.debit)), self.accounts.get(int(entry.credit))
        if debit is None or credit is None:
            return self.report.add_violation("limits", f"{entry} names an account that does not exist")
        if entry.kind == "hold":
            self.open_holds[entry.id] = entry
            reserve_amount(debit, credit, int(entry.amount))
        else:
            move_amount(debit, credit, int(entry.amount))
        minimum, maximum = debit.get_minimum(), credit.max_balance
        is_above_minimum = minimum is None or debit.balance - debit.held >= minimum
        is_below_maximum = maximum is None or credit.balance + credit.incoming <= maximum
        self.report.expect_true("limits", is_above_minimum and is_below_maximum, entry, "leaves", debit, credit)

    def resolve_hold(self, entry: Entry) -> None:
        if (hold := self.open_holds.pop(entry.hold_id, None)) is None:
            return self.report.add_violation("holds", f"{entry} resolves a hold that is not open")
        moved = int(entry.amount) if entry.kind == "capture" else 0
        resolved = entry.debit, entry.credit, moved + int(entry.released_amount)
        self.report.expect_equal("holds", resolved, (hold.debit, hold.credit, int(hold.amount)), entry)
        debit, credit = self.accounts[int(hold.debit)], self.accounts[int(hold.credit)]
        reserve_amount(debit, credit, -int(hold.amount))
        move_amount(debit, credit, moved)


def move_amount(debit: Account, credit: Account, amount: int) -> None:
    debit.balance -= amount
    credit.balance += amount


def reserve_amount(debit: Account, credit: Account, amount: int) -> None:
    debit.held += amount
    credit.incoming += amount


def check_invariants(record: Record) -> Report:
    checker = InvariantChecker(load_opening_accounts(record.directory))
    totals: Counter[str] = Counter()
    for account in checker.accounts.values():
        totals[account.currency] += account.balance
    kind_counts: Counter[str] = Counter()
    timestamps_us = []
    for header, block in read_blocks(record):
        timestamps_us.append(header.timestamp_us)
        for entry in block:
            if entry.status == "committed":
                kind_counts[entry.kind] += 1
                checker.add_entry(entry)
    report = checker.report
    for hold in checker.open_holds.values():
        age_seconds = (timestamps_us[-1] - timestamps_us[int(hold.height)]) / 1_000_000
        report.expect_true(
            "holds", age_seconds < int(hold.timeout_seconds) + MAX_RELEASE_SECONDS, hold, "is still open"
        )
    report.figures["committed_kinds"] = dict(kind_counts)
    with record.balances_path.open() as file:
        for row in csv.DictReader(file):
            totals[row["currency"]] -= int(row["balance"])
    for currency, difference in totals.items():
        report.expect_equal("currency_totals", difference, 0, "the opening minus the closing total of", currency)
    return report
