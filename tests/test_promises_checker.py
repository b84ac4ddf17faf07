"""Every check of the harness fails on a record that breaks its promise."""

import csv
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from itertools import pairwise

import pytest
from harness_cluster import run_harness, write_accounts_file
from local_cluster import start_cluster

from harness import checker, crypto
from harness.checker import CheckOptions, check_record
from harness.formats import HEADER
from harness.processes import flip_bit
from harness.record import EventLog, Record, read_events
from harness.workload import generate_id

MUTATIONS = []


@pytest.fixture(scope="module")
def valid_record(tmp_path_factory):
    directory = tmp_path_factory.mktemp("checker")
    options = ["--sequencers=4", "--verifiers=4", "--accounts-file", write_accounts_file(directory)]
    with start_cluster(directory, *options) as cluster:
        run_harness(cluster, directory / "record", "--scenario=kill-sequencers", "--rate=300", "--duration=4")
    return Record(directory / "record")


@pytest.fixture(scope="module", autouse=True)
def cache_hashes():
    """The mutated records share nearly all of their hashes, which dominate the time of a check."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(crypto, "hash_subtree", cache(crypto.hash_subtree))
        patch.setattr(checker, "ProcessPoolExecutor", lambda _: ThreadPoolExecutor(1))
        yield


def breaks_check(check):
    return lambda mutate: MUTATIONS.append(pytest.param(check, mutate, id=mutate.__name__))


def edit_rows(path, edit):
    with path.open() as file:
        rows = list(csv.DictReader(file))
    edit(rows)
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[0], lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def find_item(items, **fields):
    """Returns the last item with `fields`."""
    return [item for item in items if fields.items() <= item.items()][-1]


def update_row(path, selection, **fields):
    edit_rows(path, lambda rows: find_item(rows, **selection).update(fields))


def get_log_entry(record, **selection):
    with record.log_path.open() as file:
        return find_item(csv.DictReader(file), **selection)


def append_read(record, kind, edit):
    """Appends an edited copy of the last read of `kind` from verifier-0, other than an empty page."""
    events = [event for event in read_events(record.events_path) if event.get("reply", {}).get("entries") != []]
    event = find_item(events, kind=kind, server="verifier-0")
    edit(event)
    EventLog(record.events_path).append_event(event.pop("type"), **event)


def append_submission(record, entry, result, status_code=200):
    transfer = {name: entry[name] for name in ("id", "debit", "credit", "amount")} | {"linked": False}
    fields = {"transfers": [transfer], "results": [{"id": entry["id"]} | result], "status_code": status_code}
    EventLog(record.events_path).append_event("submit", server="gateway", start_us=2**62, end_us=2**62, **fields)


def edit_final_state(record, edit):
    final = record.read_json("final")
    edit(final)
    record.write_json("final", final)


def append_reply(record, edit):
    """Appends a copy of the last committed keyed request, after `edit` has changed its first result."""
    events = [event for event in read_events(record.events_path) if event.get("key") and event["results"]]
    event = [event for event in events if event["results"][0]["status"] == "committed"][-1]
    edit(event["results"][0])
    EventLog(record.events_path).append_event(event.pop("type"), **event)


def get_resolution(rows):
    return [row for row in rows if row["hold_id"] and row["status"] == "committed"][-1]


# `bench` signs these, so they have no key and no `up_to`.
PLAIN_TRANSFER = {"kind": "transfer", "origin": ""}
SINGLE_COMMITTED = PLAIN_TRANSFER | {"status": "committed", "linked": "false"}


@breaks_check("acknowledged")
def move_a_receipt(record):
    update_row(record.history_path, {"status": "committed"}, position="0")


@breaks_check("acknowledged")
def acknowledge_a_dropped_transfer(record):
    update_row(record.history_path, {"status": "committed"}, id="01a2f3e0-24b9-78d1-acb8-54ea587bedb4")


@breaks_check("acknowledged")
def acknowledge_beyond_the_log(record):
    update_row(record.history_path, {"status": "committed"}, position=str(10**9))


@breaks_check("acknowledged")
def report_a_rejection_as_committed(record):
    entry = get_log_entry(record, **PLAIN_TRANSFER, status="rejected", linked="false")
    append_submission(record, entry, {"status": "committed", "position": int(entry["position"]), "height": 1})


@breaks_check("exactly_once")
def apply_an_id_twice(record):
    edit_rows(record.log_path, lambda rows: find_item(rows, **SINGLE_COMMITTED).update(id=rows[len(rows) // 2]["id"]))


@breaks_check("exactly_once")
def call_a_new_id_a_duplicate(record):
    update_row(record.log_path, PLAIN_TRANSFER | {"reason": "insufficient_funds"}, status="duplicate", reason="")


@breaks_check("exactly_once")
def admit_an_id_outside_the_window(record):
    update_row(record.log_path, SINGLE_COMMITTED, id="00000000-0001-7000-8000-000000000000")


@breaks_check("ledger_rules")
def commit_an_overdraft(record):
    update_row(record.log_path, PLAIN_TRANSFER | {"reason": "insufficient_funds"}, status="committed", reason="")


@breaks_check("ledger_rules")
def commit_part_of_a_group(record):
    update_row(record.log_path, PLAIN_TRANSFER | {"reason": "linked_failed"}, status="committed", reason="")


@breaks_check("ledger_rules")
def release_another_amount(record):
    edit_rows(record.log_path, lambda rows: get_resolution(rows).update(released_amount="123456789"))


@breaks_check("holds")
def resolve_a_hold_twice(record):
    edit_rows(record.log_path, lambda rows: rows[-1].update(get_resolution(rows[:-1]), position=rows[-1]["position"]))


@breaks_check("limits")
def pay_beyond_the_minimum(record):
    update_row(record.log_path, SINGLE_COMMITTED | {"debit": "254700000000"}, amount=str(2**64 - 1))


@breaks_check("currency_totals")
def create_money(record):
    update_row(record.balances_path, {}, balance="-5")


@breaks_check("idempotency_keys")
def answer_a_retry_with_another_id(record):
    append_reply(record, lambda result: result.update(id=generate_id()))


@breaks_check("idempotency_keys")
def expire_a_keyed_request(record):
    append_reply(record, lambda result: result.update(status="expired"))


@breaks_check("idempotency_keys")
def pay_a_key_twice(record):
    def edit(rows):
        key_hashes = [row["idempotency_key_hash"] for row in rows if row["status"] == "committed"]
        first_members = [row for previous, row in pairwise(rows) if previous["linked"] == "false"]
        find_item(first_members, **SINGLE_COMMITTED).update(idempotency_key_hash=max(key_hashes))

    edit_rows(record.log_path, edit)


@breaks_check("hold_reads")
def read_a_hold_that_was_never_opened(record):
    fields = {
        "kind": "hold",
        "path": f"/v1/holds/{generate_id()}",
        "reply": {"debit": "1", "credit": "2", "amount": "3"},
    }
    append_read(record, "account", lambda event: event.update(fields))


@breaks_check("submitted")
def log_a_transfer_that_nobody_sent(record):
    record.events_path.write_text("")


@breaks_check("expired")
def expire_a_logged_id(record):
    append_submission(record, get_log_entry(record, **SINGLE_COMMITTED), {"status": "expired"})


@breaks_check("expired")
def date_a_new_id_before_the_genesis(record):
    entry = get_log_entry(record, **SINGLE_COMMITTED) | {"id": generate_id()}
    append_submission(record, entry, {"status": "unknown", "reason": "before_genesis"})


@breaks_check("linked_groups")
def report_a_difference_for_the_only_group(record):
    entry = get_log_entry(record, **SINGLE_COMMITTED) | {"id": generate_id()}
    append_submission(record, entry, {"status": "conflict", "group_differs": True})


@breaks_check("conflict")
def report_a_conflict_for_equal_content(record):
    entry = get_log_entry(record, **SINGLE_COMMITTED)
    append_submission(record, entry, {"status": "conflict", "position": entry["position"], "height": entry["height"]})


@breaks_check("valid_request")
def refuse_a_valid_request(record):
    append_submission(record, get_log_entry(record), {"status": "pending"}, status_code=500)


@breaks_check("resolved")
def leave_a_transfer_pending(record):
    update_row(record.history_path, {"status": "committed"}, status="pending", position="", height="")


@breaks_check("lookups")
def hide_an_outcome(record):
    results = [{"id": get_log_entry(record, **SINGLE_COMMITTED)["id"], "status": "pending"}]
    height = record.read_json("final")["height"]
    append_read(record, "lookup", lambda event: event.update(height=height, reply={"results": results}))


@breaks_check("log_reads")
def change_an_entry_of_a_page(record):
    append_read(record, "log", lambda event: event["reply"]["entries"][0].update(amount="123456789"))


@breaks_check("balance_reads")
def read_a_wrong_balance(record):
    append_read(record, "account", lambda event: event["reply"].update(balance="-5"))


@breaks_check("certified_reads")
def read_beyond_the_log(record):
    append_read(record, "account", lambda event: event.update(height=10**9))


@breaks_check("min_height")
def ignore_min_height(record):
    append_read(record, "account", lambda event: event.update(min_height=event["height"] + 1))


@breaks_check("monotonic_reads")
def repeat_an_old_read_later(record):
    append_read(record, "account", lambda event: event.update(start_us=2**62, end_us=2**62))


@breaks_check("agreement")
def report_another_state_root(record):
    append_read(record, "status", lambda event: event["reply"].update(state_root="00" * 32))


@breaks_check("agreement")
def end_on_another_chain(record):
    edit_final_state(record, lambda final: final["heads"]["verifier-2"].update(hash="00" * 32))


@breaks_check("hash_chain")
def change_a_header(record):
    flip_bit(record.headers_path, 3 * HEADER.size - 1)


@breaks_check("epochs")
def change_an_epoch(record):
    # The epoch follows the version, the flags and the cluster id.
    flip_bit(record.headers_path, 2 * HEADER.size + 34)


@breaks_check("certificate")
def change_a_signature(record):
    def edit(final):
        proof = bytearray.fromhex(final["heads"]["verifier-1"]["finality_proof"])
        proof[-20] ^= 1
        final["heads"]["verifier-1"]["finality_proof"] = proof.hex()

    edit_final_state(record, edit)


@breaks_check("audit")
def fail_an_audit(record):
    edit_final_state(record, lambda final: final["audits"]["verifier-3"].update(output=json.dumps({"valid": False})))


@breaks_check("entries_root")
def change_an_exported_code(record):
    update_row(record.log_path, {"position": "0"}, code="77")


@breaks_check("export")
def drop_an_exported_row(record):
    edit_rows(record.log_path, list.pop)


@breaks_check("balances")
def change_an_exported_balance(record):
    update_row(record.balances_path, {}, balance="-5")


@breaks_check("balances")
def drop_an_exported_balance(record):
    edit_rows(record.balances_path, list.pop)


@breaks_check("state_root")
def change_the_last_state_root(record):
    flip_bit(record.headers_path, record.headers_path.stat().st_size - 1)


@breaks_check("receipt_gap")
def delay_a_receipt(record):
    def edit(rows):
        row = find_item(rows, status="committed")
        row["finished_us"] = str(max(int(other["finished_us"]) for other in rows) + 5_100_000)

    edit_rows(record.history_path, edit)


@breaks_check("request_delay")
def send_a_transfer_long_before_its_receipt(record):
    def edit(rows):
        row = find_item(rows, status="committed")
        row["sent_us"] = str(int(row["finished_us"]) - 5_100_000)

    edit_rows(record.history_path, edit)


@breaks_check("no_quorum")
def certify_during_a_halt(record):
    start_us = record.read_json("schedule")["start_us"]
    height = record.read_json("final")["height"]
    EventLog(record.faults_path).append_event("halt", start_us=start_us, end_us=2**62, height=height)


@breaks_check("fresh_reads")
def read_below_a_receipt_of_the_other_gateway(record):
    read = find_item(read_events(record.events_path), kind="account", server="gateway-2")
    submission = find_item(read_events(record.events_path), type="submit", server="gateway", status_code=200)
    submission["results"][0]["height"] = read["height"] + 1
    submission |= {"start_us": read["start_us"] - 2, "end_us": read["start_us"] - 1}
    EventLog(record.events_path).append_event(submission.pop("type"), **submission)


@breaks_check("refused")
def commit_a_refused_transfer(record):
    events = list(read_events(record.events_path))
    submissions = [event for event in events if event["type"] == "submit"]
    results = [result for event in submissions for result in event["results"] or []]
    committed_id = find_item(results, status="committed")["id"]
    for event in submissions:
        if any(transfer["id"] == committed_id for transfer in event["transfers"]):
            event |= {"status_code": 429, "results": None}
    record.events_path.write_text("".join(json.dumps(event) + "\n" for event in events))


@breaks_check("no_crash")
def crash_a_node(record):
    EventLog(record.faults_path).append_event("crash", names=["verifier-0"])


@breaks_check("resources")
def leak_descriptors(record):
    for index in range(100):
        samples = EventLog(record.resources_path)
        samples.append_event("sample", name="verifier-0", resident_bytes=2**30, descriptor_count=50 + 2 * index)


@pytest.mark.parametrize(("check", "mutate"), MUTATIONS)
def test_check_detects_the_mutation(valid_record, tmp_path, check, mutate):
    record = Record(shutil.copytree(valid_record.directory, tmp_path / "record"))
    mutate(record)
    assert check in check_record(record, CheckOptions()).violation_counts


def test_every_check_has_a_mutation(valid_record):
    checks = set(check_record(valid_record, CheckOptions()).checked_counts)
    assert checks <= {mutation.values[0] for mutation in MUTATIONS}
