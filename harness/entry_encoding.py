"""The canonical encoding of an exported entry, from docs/formats.md and docs/format-2.md."""

import struct
import uuid

from harness.formats import KINDS, RESULTS
from harness.model import Entry, get_result

DIRECTIONS = ("", "debit", "credit")
NO_SIGNER = 65_535
LINKED, UP_TO, HAS_ORIGIN, HAS_KEY, HAS_ARGUMENT, HAS_EFFECT = (1 << bit for bit in range(6))


def encode_entry(entry: Entry) -> bytes:
    has_origin = entry.origin or entry.mask
    optional_fields = {
        HAS_ORIGIN: struct.pack("<QB", int(entry.origin or "0", 16), int(entry.mask or 255)) if has_origin else b"",
        HAS_KEY: bytes.fromhex(entry.idempotency_key_hash),
        HAS_ARGUMENT: encode_argument(entry),
        HAS_EFFECT: encode_effect(entry),
    }
    is_up_to = entry.kind == ("transfer" if entry.requested_amount else "capture")
    flags = LINKED * (entry.linked == "true") | UP_TO * is_up_to
    flags |= sum(flag for flag, encoding in optional_fields.items() if encoding)
    kind, result = KINDS.index(entry.kind), RESULTS.index(get_result(entry))
    return b"".join(
        [
            uuid.UUID(entry.id).bytes,
            struct.pack("<QQQ", *get_operation_fields(entry)),
            bytes.fromhex(entry.reference),
            struct.pack("<HBBHB", int(entry.code), kind, flags, int(entry.signer or NO_SIGNER), result),
            *optional_fields.values(),
        ]
    )


def get_operation_fields(entry: Entry) -> tuple[int, int, int]:
    """Returns the operation's `debit`, `credit` and `amount`, where the export shows what execution decided."""
    if entry.kind in ("capture", "void"):
        return 0, 0, int(entry.requested_amount or 0)
    amount = int(entry.requested_amount or entry.amount)
    if entry.kind in ("freeze", "unfreeze"):
        amount = DIRECTIONS.index(entry.direction)
    elif entry.kind == "set_limits":
        amount = bool(entry.min_balance) + 2 * bool(entry.max_balance)
    return int(entry.debit), int(entry.credit), amount


def encode_argument(entry: Entry) -> bytes:
    """Returns no bytes for a zero argument."""
    if entry.hold_id:
        return uuid.UUID(entry.hold_id).bytes
    limits = struct.pack("<qQ", int(entry.min_balance or entry.timeout_seconds or 0), int(entry.max_balance or 0))
    argument = bytes.fromhex(entry.batch_content) or limits
    return argument if any(argument) else b""


def encode_effect(entry: Entry) -> bytes:
    if entry.status == "committed" and entry.kind == "transfer" and entry.requested_amount:
        return struct.pack("<BQ", 0, int(entry.amount))
    if entry.status == "committed" and entry.kind in ("capture", "void"):
        moved = int(entry.amount) if entry.kind == "capture" else 0
        return struct.pack("<BQQQQ", 1, int(entry.debit), int(entry.credit), moved, int(entry.released_amount))
    if entry.first_position:
        return struct.pack("<BQ", 2, int(entry.first_position))
    if entry.status == "committed" and entry.kind == "set_limits":
        limits = (("<Bq", entry.previous_min_balance), ("<BQ", entry.previous_max_balance))
        return b"\5" + b"".join(struct.pack(layout, 1, int(limit)) if limit else b"\0" for layout, limit in limits)
    if entry.changed_direction:
        return bytes([3, DIRECTIONS.index(entry.changed_direction)])
    return bytes([4, int(entry.previous_permissions)]) if entry.previous_permissions else b""
