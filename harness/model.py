"""Exported entries, the genesis state, and the rules of docs/ledger.md for ids."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from harness.formats import Account, Json, decode_genesis_accounts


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
    requested_amount: str
    released_amount: str
    hold_id: str
    timeout_seconds: str
    min_balance: str
    max_balance: str
    direction: str
    idempotency_key_hash: str
    first_position: str
    origin: str
    mask: str
    batch_content: str
    changed_direction: str
    previous_permissions: str
    previous_min_balance: str
    previous_max_balance: str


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


def get_id_time_ms(transfer_id: str) -> int:
    return int(transfer_id[:8] + transfer_id[9:13], 16)


class IdWindow:
    """The rules for ids. They depend on no balance and no other result, so they are checked apart."""

    def __init__(self, genesis: Json) -> None:
        self.window_before_ms: int = genesis["id_window_before_ms"]
        self.window_after_ms: int = genesis["id_window_after_ms"]
        self.protocol_version: int = genesis.get("protocol_version", 2)
        self.time_ms = 0
        # Ids are kept for one to two window lengths. Any older id fails the window check first.
        self.recent_ids: set[str] = set()
        self.older_ids: set[str] = set()
        self.rotation_time_ms = 0

    def start_block(self, timestamp_us: int) -> None:
        self.time_ms = timestamp_us // 1000
        if self.time_ms - self.rotation_time_ms > self.window_before_ms + self.window_after_ms:
            self.older_ids, self.recent_ids, self.rotation_time_ms = self.recent_ids, set(), self.time_ms

    def admit_group(self, group: Sequence[Entry]) -> list[str]:
        if (
            group[0].idempotency_key_hash
            and self.protocol_version >= 3
            and get_id_time_ms(group[0].id) > 0
            and any(get_id_time_ms(entry.id) < self.time_ms - self.window_after_ms for entry in group)
        ):
            return ["out_of_window"] * len(group)
        return [self.admit_id(entry.id) for entry in group]

    def admit_id(self, transfer_id: str) -> str:
        id_time_ms = get_id_time_ms(transfer_id)
        if not self.time_ms - self.window_after_ms <= id_time_ms <= self.time_ms + self.window_before_ms:
            return "out_of_window"
        if transfer_id in self.recent_ids or transfer_id in self.older_ids:
            return "duplicate"
        self.recent_ids.add(transfer_id)
        return ""
