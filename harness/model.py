"""The rules of docs/ledger.md."""

import json
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from harness.formats import Account, Json, Signer, decode_genesis_accounts, get_genesis_signers

MAX_BALANCE = 2**64 - 1
TRANSFER, DEBIT_ISSUER, FREEZE, ADMINISTER = 1, 2, 4, 8


class Entry(NamedTuple):
    """A row of `attestlog export transfers`, as text."""

    position: str
    height: str
    id: str
    debit: str
    credit: str
    amount: str
    status: str
    reason: str
    kind: str
    linked: str
    code: str
    reference: str
    signer: str


def get_result(entry: Entry) -> str:
    return entry.reason if entry.status == "rejected" else entry.status


def load_genesis(directory: Path) -> Json:
    genesis: Json = json.loads((directory / "genesis.json").read_text())
    return genesis


def load_opening_accounts(directory: Path) -> dict[int, Account]:
    genesis = load_genesis(directory)
    if genesis["generated_accounts"]:
        return {account_id: Account(1_000_000, "XTS") for account_id in range(1, genesis["account_count"] + 1)}
    return dict(decode_genesis_accounts((directory / "genesis-accounts.bin").read_bytes()))


def get_id_result(entry: Entry) -> str:
    """Returns what `IdWindow.admit_id` must have returned for `entry` to have its result."""
    result = get_result(entry)
    return result if result in ("duplicate", "out_of_window") else ""


class IdWindow:
    """The rules for ids. They depend on no balance and no other result, so they are checked apart."""

    def __init__(self, genesis: Json) -> None:
        self.window_before_ms: int = genesis["id_window_before_ms"]
        self.window_after_ms: int = genesis["id_window_after_ms"]
        self.time_ms = 0
        # Ids are kept for one to two window lengths. Any older id fails the window check first.
        self.recent_ids: set[str] = set()
        self.older_ids: set[str] = set()
        self.rotation_time_ms = 0

    def start_block(self, timestamp_us: int) -> None:
        self.time_ms = timestamp_us // 1000
        if self.time_ms - self.rotation_time_ms > self.window_before_ms + self.window_after_ms:
            self.older_ids, self.recent_ids, self.rotation_time_ms = self.recent_ids, set(), self.time_ms

    def admit_id(self, transfer_id: str) -> str:
        id_time_ms = int(transfer_id[:8] + transfer_id[9:13], 16)
        if not self.time_ms - self.window_after_ms <= id_time_ms <= self.time_ms + self.window_before_ms:
            return "out_of_window"
        if transfer_id in self.recent_ids or transfer_id in self.older_ids:
            return "duplicate"
        self.recent_ids.add(transfer_id)
        return ""


class LedgerModel:
    """Every rule except those of `IdWindow`, whose results it takes from the entries."""

    def __init__(self, genesis: Json, accounts: dict[int, Account]) -> None:
        self.accounts = accounts
        self.signers = get_genesis_signers(genesis)
        self.parent_permissions: dict[int, int] = {}
        self.have_signers_changed = True

    def start_block(self) -> None:
        if self.have_signers_changed:
            self.parent_permissions = {i: s.permissions for i, s in enumerate(self.signers) if not s.is_revoked}
            self.have_signers_changed = False

    def execute_group(self, group: Sequence[Entry]) -> list[str]:
        """Returns the result of each member. Only transfers can be linked here, because only they are reverted."""
        results = list(map(get_id_result, group))
        for index, entry in enumerate(group):
            results[index] = results[index] or self.apply_operation(entry)
            if results[index]:
                for applied in group[:index]:
                    self.revert_transfer(applied)
                return [result or "linked_failed" for result in results]
        return ["committed"] * len(group)

    def apply_operation(self, entry: Entry) -> str:
        """Returns the reason for a rejection, or "" after applying `entry`."""
        permissions = self.parent_permissions.get(int(entry.signer))
        if permissions is None:
            return "invalid block: inactive signer"
        if entry.kind == "transfer":
            return self.apply_transfer(entry, permissions) if permissions & TRANSFER else "unauthorized"
        required, apply = {
            "open_account": (ADMINISTER if entry.code == "1" else TRANSFER, self.open_account),
            "freeze": (FREEZE, self.set_frozen),
            "unfreeze": (FREEZE, self.set_frozen),
            "add_signer": (ADMINISTER, self.add_signer),
            "revoke_signer": (ADMINISTER, self.revoke_signer),
        }[entry.kind]
        return apply(entry) if permissions & required else "unauthorized"

    def apply_transfer(self, entry: Entry, permissions: int) -> str:
        amount = int(entry.amount)
        if amount == 0:
            return "zero_amount"
        if entry.debit == entry.credit:
            return "same_account"
        debit, credit = self.accounts.get(int(entry.debit)), self.accounts.get(int(entry.credit))
        if debit is None or credit is None:
            return "unknown_account"
        if debit.is_issuer and not permissions & DEBIT_ISSUER:
            return "unauthorized"
        if debit.currency != credit.currency:
            return "currency_mismatch"
        if debit.is_frozen or credit.is_frozen:
            return "account_frozen"
        if not debit.is_issuer and debit.balance < amount:
            return "insufficient_funds"
        if debit.balance - amount < -MAX_BALANCE or credit.balance + amount > MAX_BALANCE:
            return "overflow"
        debit.balance -= amount
        credit.balance += amount
        return ""

    def revert_transfer(self, entry: Entry) -> None:
        if entry.kind != "transfer":
            raise NotImplementedError(f"the model cannot revert the linked {entry.kind} at position {entry.position}")
        self.accounts[int(entry.debit)].balance += int(entry.amount)
        self.accounts[int(entry.credit)].balance -= int(entry.amount)

    def open_account(self, entry: Entry) -> str:
        if int(entry.debit) in self.accounts:
            return "account_exists"
        self.accounts[int(entry.debit)] = Account(0, bytes.fromhex(entry.reference)[:3].decode(), entry.code == "1")
        return ""

    def set_frozen(self, entry: Entry) -> str:
        account = self.accounts.get(int(entry.debit))
        if account is None:
            return "unknown_account"
        if account.is_frozen == (entry.kind == "freeze"):
            return "account_frozen" if account.is_frozen else "not_frozen"
        account.is_frozen = not account.is_frozen
        return ""

    def add_signer(self, entry: Entry) -> str:
        public_key = struct.pack("<QQ", int(entry.debit), int(entry.credit)) + bytes.fromhex(entry.reference)
        if any(signer.public_key == public_key for signer in self.signers):
            return "signer_exists"
        self.signers.append(Signer(public_key, int(entry.amount)))
        self.have_signers_changed = True
        return ""

    def revoke_signer(self, entry: Entry) -> str:
        index = int(entry.debit)
        if index >= len(self.signers) or self.signers[index].is_revoked:
            return "unknown_signer"
        if [i for i, s in enumerate(self.signers) if s.permissions & ADMINISTER and not s.is_revoked] == [index]:
            return "last_administrator"
        self.signers[index].is_revoked = True
        self.have_signers_changed = True
        return ""
