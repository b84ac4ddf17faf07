"""The rules of docs/ledger.md, apart from those of `IdWindow`, the capacities and the epoch operations."""

import heapq
import struct
import uuid
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from harness.crypto import hash_tagged
from harness.formats import Account, Header, Json, Signer, get_genesis_signers
from harness.model import Entry, get_id_result, get_result

MAX_BALANCE = 2**64 - 1
TRANSFER, DEBIT_ISSUER, FREEZE, ADMINISTER, LIMITS = 1, 2, 4, 8, 16
EXPIRY_INTERVAL_US, MAX_EXPIRY_COUNT = 9, 32_768
KEY_PERIOD_MS, RENEWAL_MARGIN_MS = 86_400_000, 60_000
KEY_HEX_DIGITS = 24
DIRECTIONS = frozenset({"debit", "credit"})


class Hold(NamedTuple):
    deadline_ms: int
    position: int
    id: str
    debit: int
    credit: int
    amount: int


class LedgerModel:
    """Takes the results of the id checks from the entries, and keeps the protocol version of the genesis."""

    def __init__(self, genesis: Json, accounts: dict[int, Account]) -> None:
        self.accounts = accounts
        self.protocol_version: int = genesis.get("protocol_version", 2)
        self.signers = get_genesis_signers(genesis)
        self.holds: dict[str, Hold] = {}
        # A heap. It also has holds that are no longer open.
        self.expiry_queue: list[Hold] = []
        # By the start of the key's hash: the first position and the deadline.
        self.keys: dict[str, tuple[int, int]] = {}
        self.batch_records: list[Entry] = []
        self.parent_permissions: dict[int, int] = {}
        self.have_signers_changed = True
        self.timestamp_us = self.time_ms = 0
        # By position: the columns that the execution of the current block has decided.
        self.effects: dict[str, Json] = {}
        self.undo_steps: list[Callable[[], object]] = []
        self.rules: dict[str, tuple[int, Callable[[Entry, int], str]]] = {
            "transfer": (TRANSFER, self.apply_transfer),
            "hold": (TRANSFER, self.open_hold),
            "capture": (TRANSFER, self.resolve_hold),
            "void": (TRANSFER, self.resolve_hold),
            "record_batch": (TRANSFER, self.record_batch),
            "open_account": (TRANSFER | ADMINISTER, self.open_account),
            "set_limits": (LIMITS, self.set_limits),
            "freeze": (FREEZE, self.set_frozen),
            "unfreeze": (FREEZE, self.set_frozen),
            "add_signer": (ADMINISTER, self.add_signer),
            "revoke_signer": (ADMINISTER, self.change_signer),
            "set_permissions": (ADMINISTER, self.change_signer),
        }

    def start_block(self, header: Header) -> list[Json]:
        """Releases the due holds, and returns the columns of the entries with which the block must begin."""
        if self.have_signers_changed:
            self.parent_permissions = {
                index: signer.permissions | (LIMITS if signer.permissions & ADMINISTER else 0)
                for index, signer in enumerate(self.signers)
                if not signer.is_revoked
            }
            self.have_signers_changed = False
        max_count = min(-((self.timestamp_us - header.timestamp_us) // EXPIRY_INTERVAL_US), MAX_EXPIRY_COUNT)
        self.timestamp_us, self.time_ms, self.effects = header.timestamp_us, header.timestamp_us // 1000, {}
        expiries: list[Json] = []
        while len(expiries) < max_count and self.has_due_hold():
            hold = heapq.heappop(self.expiry_queue)
            if self.holds.get(hold.id) == hold:
                self.remove_hold(hold)
                expiries.append(describe_expiry(header, hold))
        return expiries

    def has_due_hold(self) -> bool:
        return bool(self.expiry_queue) and self.expiry_queue[0].deadline_ms <= self.time_ms

    def execute_group(self, group: Sequence[Entry]) -> list[str]:
        """Returns the result of each member."""
        results = list(map(get_id_result, group))
        if key := group[0].idempotency_key_hash[:KEY_HEX_DIGITS]:
            first_position, deadline_ms = self.keys.get(key, (0, 0))
            if deadline_ms > self.time_ms:
                if self.needs_renewal(group[0], deadline_ms):
                    self.keys[key] = (first_position, self.time_ms + KEY_PERIOD_MS + RENEWAL_MARGIN_MS)
                new_members = [entry for entry in group if not get_id_result(entry)]
                self.effects |= {entry.position: {"first_position": first_position} for entry in new_members}
                return [result or "duplicate_key" for result in results]
            if not any(results):
                self.keys[key] = (int(group[0].position), self.time_ms + KEY_PERIOD_MS)
        self.undo_steps = []
        for index, entry in enumerate(group):
            results[index] = results[index] or self.apply_operation(entry)
            if results[index]:
                for undo in self.undo_steps[::-1]:
                    undo()
                for member in group:
                    self.effects.pop(member.position, None)
                if results[index] == "unauthorized" and self.protocol_version >= 3 and self.is_allowed_by_mask(entry):
                    self.keys.pop(key, None)
                return [result or "linked_failed" for result in results]
        return ["committed"] * len(group)

    def needs_renewal(self, first: Entry, deadline_ms: int) -> bool:
        is_lookup = self.protocol_version >= 3 and first.kind == "void" and uuid.UUID(first.id).int >> 80 == 0
        return is_lookup and deadline_ms <= min(uuid.UUID(first.hold_id).int >> 80, self.time_ms + KEY_PERIOD_MS)

    def is_allowed_by_mask(self, entry: Entry) -> bool:
        """Returns whether the mask has the permission for which `entry` is `unauthorized`."""
        required = self.rules[entry.kind][0] if entry.kind in self.rules else ADMINISTER
        if entry.kind == "open_account":
            required = ADMINISTER if entry.code == "1" else TRANSFER
        mask = int(entry.mask or 255)
        return bool(mask & (DEBIT_ISSUER if self.parent_permissions[int(entry.signer)] & mask & required else required))

    def apply_operation(self, entry: Entry) -> str:
        """Returns the reason for a rejection, or "" after applying `entry`."""
        if entry.kind.endswith("_epoch"):
            return get_result(entry).removeprefix("committed")
        if entry.kind == "expire_hold":
            return "invalid block: no hold is due"
        if (permissions := self.parent_permissions.get(int(entry.signer))) is None:
            return "invalid block: inactive signer"
        permissions &= int(entry.mask or 255)
        sufficient_permissions, apply = self.rules[entry.kind]
        return apply(entry, permissions) if permissions & sufficient_permissions else "unauthorized"

    def set_field(self, record: Account | Signer, name: str, value: object) -> None:
        self.undo_steps.append(partial(setattr, record, name, getattr(record, name)))
        setattr(record, name, value)

    def move_money(self, debit: Account, credit: Account, amount: int) -> None:
        self.set_field(debit, "balance", debit.balance - amount)
        self.set_field(credit, "balance", credit.balance + amount)

    def check_payment(self, entry: Entry, permissions: int, amount: int, needed: int) -> tuple[str, int]:
        """Returns the reason for a rejection or "", and the least of `amount` and the two rooms."""
        debit, credit = self.accounts.get(int(entry.debit)), self.accounts.get(int(entry.credit))
        if amount == 0:
            return "zero_amount", 0
        if entry.debit == entry.credit:
            return "same_account", 0
        if debit is None or credit is None:
            return "unknown_account", 0
        if debit.is_issuer and not permissions & DEBIT_ISSUER:
            return "unauthorized", 0
        if debit.currency != credit.currency:
            return "currency_mismatch", 0
        if "debit" in debit.frozen_directions or "credit" in credit.frozen_directions:
            return "account_frozen", 0
        minimum, maximum = debit.get_minimum(), credit.max_balance
        payer_room = debit.balance - debit.held - (-MAX_BALANCE if minimum is None else minimum)
        payee_room = (MAX_BALANCE if maximum is None else maximum) - credit.balance - credit.incoming
        if payer_room < needed and minimum is not None:
            return "insufficient_funds", 0
        if payee_room < needed and maximum is not None:
            return "balance_limit_exceeded", 0
        return "overflow" if min(payer_room, payee_room) < needed else "", min(amount, payer_room, payee_room)

    def apply_transfer(self, entry: Entry, permissions: int) -> str:
        amount = int(entry.requested_amount or entry.amount)
        reason, amount = self.check_payment(entry, permissions, amount, 1 if entry.requested_amount else amount)
        if not reason:
            self.move_money(self.accounts[int(entry.debit)], self.accounts[int(entry.credit)], amount)
            if entry.requested_amount:
                self.effects[entry.position] = {"amount": amount}
        return reason

    def open_hold(self, entry: Entry, permissions: int) -> str:
        deadline_ms, amount = self.time_ms + 1000 * int(entry.timeout_seconds), int(entry.amount)
        if reason := self.check_payment(entry, permissions, amount, amount)[0]:
            return reason
        hold = Hold(deadline_ms, int(entry.position), entry.id, int(entry.debit), int(entry.credit), amount)
        if max(self.accounts[hold.debit].held, self.accounts[hold.credit].incoming) + amount > MAX_BALANCE:
            return "overflow"
        heapq.heappush(self.expiry_queue, hold)
        self.add_hold(hold)
        self.undo_steps.append(partial(self.remove_hold, hold))
        return ""

    def add_hold(self, hold: Hold) -> None:
        self.holds[hold.id] = hold
        self.accounts[hold.debit].held += hold.amount
        self.accounts[hold.credit].incoming += hold.amount

    def remove_hold(self, hold: Hold) -> None:
        del self.holds[hold.id]
        self.accounts[hold.debit].held -= hold.amount
        self.accounts[hold.credit].incoming -= hold.amount

    def resolve_hold(self, entry: Entry, permissions: int) -> str:
        if (hold := self.holds.get(entry.hold_id)) is None:
            return "unknown_hold"
        debit, credit, moved = self.accounts[hold.debit], self.accounts[hold.credit], 0
        if debit.is_issuer and not permissions & DEBIT_ISSUER:
            return "unauthorized"
        if entry.kind == "capture":
            moved = int(entry.requested_amount or hold.amount)
            for reason, is_met in [
                ("hold_expired", hold.deadline_ms <= self.time_ms),
                ("zero_amount", moved == 0),
                ("exceeds_hold", moved > hold.amount),
                ("account_frozen", "debit" in debit.frozen_directions or "credit" in credit.frozen_directions),
            ]:
                if is_met:
                    return reason
        self.remove_hold(hold)
        self.undo_steps.append(partial(self.add_hold, hold))
        self.move_money(debit, credit, moved)
        amounts = {"amount": moved or hold.amount, "released_amount": hold.amount - moved}
        self.effects[entry.position] = {"debit": hold.debit, "credit": hold.credit} | amounts
        return ""

    def set_limits(self, entry: Entry, _: int) -> str:
        if (account := self.accounts.get(int(entry.debit))) is None:
            return "unknown_account"
        previous = {"previous_min_balance": account.get_minimum(), "previous_max_balance": account.max_balance}
        self.effects[entry.position] = {name: "" if limit is None else limit for name, limit in previous.items()}
        has_maximum = entry.max_balance not in ("", str(MAX_BALANCE))
        self.set_field(account, "min_balance", int(entry.min_balance) if entry.min_balance else None)
        self.set_field(account, "max_balance", int(entry.max_balance) if has_maximum else None)
        return ""

    def open_account(self, entry: Entry, permissions: int) -> str:
        account_id, is_issuer = int(entry.debit), entry.code == "1"
        if not permissions & (ADMINISTER if is_issuer else TRANSFER):
            return "unauthorized"
        if account_id in self.accounts:
            return "account_exists"
        self.accounts[account_id] = Account(0, bytes.fromhex(entry.reference)[:3].decode(), is_issuer)
        self.undo_steps.append(partial(self.accounts.pop, account_id))
        return ""

    def set_frozen(self, entry: Entry, _: int) -> str:
        if (account := self.accounts.get(int(entry.debit))) is None:
            return "unknown_account"
        named, frozen = frozenset({entry.direction}) if entry.direction else DIRECTIONS, account.frozen_directions
        changed = named - frozen if entry.kind == "freeze" else named & frozen
        if not changed:
            return "account_frozen" if entry.kind == "freeze" else "not_frozen"
        self.set_field(account, "frozen_directions", frozen ^ changed)
        self.effects[entry.position] = {"changed_direction": min(changed) if changed != named else ""}
        return ""

    def record_batch(self, entry: Entry, _: int) -> str:
        if int(entry.debit) != len(self.batch_records):
            return "batch_conflict"
        self.batch_records.append(entry)
        self.undo_steps.append(self.batch_records.pop)
        return ""

    def add_signer(self, entry: Entry, _: int) -> str:
        public_key = struct.pack("<QQ", int(entry.debit), int(entry.credit)) + bytes.fromhex(entry.reference)
        if any(signer.public_key == public_key for signer in self.signers):
            return "signer_exists"
        self.signers.append(Signer(public_key, int(entry.amount)))
        self.undo_steps.append(self.signers.pop)
        self.have_signers_changed = True
        return ""

    def change_signer(self, entry: Entry, _: int) -> str:
        index, is_revocation = int(entry.debit), entry.kind == "revoke_signer"
        if index >= len(self.signers) or (signer := self.signers[index]).is_revoked:
            return "unknown_signer"
        administrators = [other for other in self.signers if other.permissions & ADMINISTER and not other.is_revoked]
        if administrators == [signer] and (is_revocation or not int(entry.amount) & ADMINISTER):
            return "last_administrator"
        if is_revocation:
            self.set_field(signer, "is_revoked", True)
        else:
            self.effects[entry.position] = {"previous_permissions": signer.permissions}
            self.set_field(signer, "permissions", int(entry.amount))
        self.have_signers_changed = True
        return ""


def describe_expiry(header: Header, hold: Hold) -> Json:
    bits = int.from_bytes(hash_tagged("expiry", header.parent_hash + uuid.UUID(hold.id).bytes, version=2)[:16])
    random_bits = bits & (2**76 - 1) & ~(3 << 62)
    expiry_id = uuid.UUID(int=header.timestamp_us // 1000 << 80 | 7 << 76 | 2 << 62 | random_bits)
    accounts = {"debit": hold.debit, "credit": hold.credit, "amount": hold.amount, "released_amount": hold.amount}
    return {"kind": "expire_hold", "status": "committed", "id": expiry_id, "hold_id": hold.id} | accounts
