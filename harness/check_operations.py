"""Checks the replies of `POST /v1/operations`, and that one idempotency key takes effect once."""

import struct
import uuid
from collections import defaultdict
from collections.abc import Iterator

from harness.crypto import hash_tagged
from harness.formats import Json
from harness.model import Entry, load_genesis
from harness.record import Record, read_events
from harness.report import Report

KEY_NAMESPACE = "default"
CONTENT_COLUMNS = ("kind", "linked", "code", "hold_id", "timeout_seconds", "min_balance", "max_balance", "direction")
Content = tuple[str, ...]


def hash_key(key: str) -> str:
    fields = b"".join(struct.pack("<I", len(text)) + text for text in (KEY_NAMESPACE.encode(), key.encode()))
    return hash_tagged("idempotency-key", fields, version=2)[:16].hex()


def describe_request(operation: Json) -> Content:
    """Returns what `describe_entry` must return for the entry of `operation`."""
    fields = {name: "" if value is None else str(value).lower() for name, value in operation.items()}
    fields |= {"code": fields.get("code", "0"), "direction": fields.get("direction", "").replace("both", "")}
    accounts = fields.get("debit") or fields.get("account", ""), fields.get("credit", "")
    amount = fields.get("amount", ""), fields.get("up_to", "")
    return *accounts, *amount, *(fields.get(name, "") for name in CONTENT_COLUMNS)


def describe_entry(entry: Entry) -> Content:
    if entry.kind in ("capture", "void"):
        payment = "", "", entry.requested_amount, ""
    elif entry.kind in ("transfer", "hold"):
        payment = (
            entry.debit,
            entry.credit,
            entry.requested_amount or entry.amount,
            "true" * bool(entry.requested_amount),
        )
    else:
        payment = entry.debit, "", "", ""
    return *payment, *(getattr(entry, name) for name in CONTENT_COLUMNS)


def read_groups(record: Record) -> Iterator[list[Entry]]:
    group = []
    for entry in record.read_entries():
        group.append(entry)
        if entry.linked != "true":
            yield group
            group = []


def get_id_time_ms(operation_id: str) -> int:
    return uuid.UUID(operation_id).int >> 80


def is_key_lookup(group: list[Entry]) -> bool:
    """No block admits the first id of a key lookup, and no member has a permission."""
    return get_id_time_ms(group[0].id) == 0 and all((entry.kind, entry.mask) == ("void", "0") for entry in group)


def check_operations(record: Record, has_other_clients: bool) -> Report:
    report, genesis = Report(), load_genesis(record.directory)
    events = [event for event in read_events(record.events_path) if event["type"] == "operate"]
    key_hashes = {key: hash_key(key) for key in {event["key"] for event in events} if key}
    sent_contents = defaultdict(set)
    for event in events:
        name = key_hashes.get(event["key"]) or event["operations"][0]["id"]
        sent_contents[name].add(tuple(map(describe_request, event["operations"])))

    # By key hash or first id: the group whose results every reply must repeat.
    first_groups: dict[str, list[Entry]] = {}
    first_position = record.read_json("schedule")["first_position"]
    for group in read_groups(record):
        key_hash = group[0].idempotency_key_hash
        name = key_hash or group[0].id
        if is_key_lookup(group) and name in sent_contents:
            continue
        if name in sent_contents or (key_hash and not has_other_clients and int(group[0].position) >= first_position):
            is_sent = tuple(map(describe_entry, group)) in sent_contents.get(name, ())
            report.expect_true("submitted", is_sent, "nobody sent", group)
        if name in sent_contents and all(entry.status in ("committed", "rejected") for entry in group):
            check = "idempotency_keys" if key_hash else "exactly_once"
            report.expect_true(check, first_groups.setdefault(name, group) is group, "a second outcome:", group)

    # By key: when a reply first showed that it is bound.
    binding_times_us: dict[str, int] = {}
    for event in sorted(events, key=lambda event: event["end_us"]):
        if any("position" in result for result in event["results"] or []):
            binding_times_us.setdefault(event["key"], event["end_us"])

    for event in events:
        is_expected_code = event["status_code"] in (0, 200, 429, 503)
        report.expect_true("valid_request", is_expected_code, "status", event["status_code"], "for", event)
        group = first_groups.get(key_hashes.get(event["key"]) or event["operations"][0]["id"], [])
        if {result.get("reason") for result in event["results"] or []} == {"before_genesis"} and event["key"]:
            is_older = any(get_id_time_ms(it["id"]) < genesis["timestamp_us"] // 1000 for it in event["results"])
            may_be_unbound = event["start_us"] <= binding_times_us.get(event["key"], event["start_us"])
            is_valid = is_older and may_be_unbound and not genesis["generated_accounts"]
            report.expect_true("idempotency_keys", is_valid, event, "is not before the genesis, or has", group)
        else:
            check_reply(event, group, report)
    return report


def check_reply(event: Json, group: list[Entry], report: Report) -> None:
    """`group` is the first outcome of the request's key or ids, or empty."""
    results, check = event["results"] or [], "idempotency_keys" if event["key"] else "acknowledged"
    statuses = {result["status"] for result in results}
    if not results or "pending" in statuses:
        return
    if "expired" in statuses:
        report.expect_true(check if event["key"] else "expired", not event["key"] and not group, event, group)
        return
    if list(map(describe_request, event["operations"])) != list(map(describe_entry, group)):
        is_conflict = statuses == {"conflict"} and bool(group) and results[0]["position"] == int(group[0].position)
        report.expect_true(check, is_conflict, event, "is no conflict with", group)
        return
    report.expect_equal(check, results, list(map(describe_result, group)), "the reply to", event["operations"])


def describe_result(entry: Entry) -> Json:
    has_amount = entry.status == "committed" and (entry.kind == "capture" or entry.requested_amount)
    result = {"id": entry.id, "status": entry.status, "position": int(entry.position), "height": int(entry.height)}
    optional_fields = {"reason": entry.reason, "amount": entry.amount if has_amount else ""}
    return result | {name: value for name, value in optional_fields.items() if value}
