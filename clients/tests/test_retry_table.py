"""Sends a keyed request for each pair of states in the decision table, and repeats it until after the key period.

Each attempt takes a random interface and token, and each round has a new epoch. No request takes effect twice, and none
that took effect is reported as refused. RETRY_SEEDS=3,4 selects other seeds.
"""

import itertools
import json
import os
import random
import re
import struct
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from uuid import UUID

import pytest
from attestlog import Genesis, Signer, create_freeze, create_open_account, create_set_limits, create_transfer
from environment import REPOSITORY
from operation_requests import send_operations, submit_for_codes, submit_operations
from retry_cluster import AMPLE_CAPACITY, HOUR, start_retry_cluster, summarize_reply

from harness.cluster import GATEWAY, wait_until
from harness.crypto import hash_tagged
from harness.formats import compute_cluster_id, encode_envelope
from harness.workload import generate_id

SEEDS = [int(seed) for seed in os.environ.get("RETRY_SEEDS", "1").split(",")]
TABLE_PATH = REPOSITORY / "crates/client/src/submitter/keyed/decision.rs"
# Seconds from the genesis to the first attempt of every request.
START_OFFSET = 40 * HOUR
# By `IdState`: choices for the times of a group's ids, in seconds after the first attempt.
ID_OFFSETS = {
    "Current": [[0], [0, 0, 0]],
    "Stale": [[-120], [-3 * HOUR, -120]],
    "PartlyStale": [[-120, 0], [0, -HOUR, 0], [600, -120]],
    "Future": [[600], [0, 3 * HOUR], [11 * HOUR, 0]],
    "Logged": [[0], [0, 0]],
    "Regrouped": [[0, 0], [600, 0]],
    "Refused": [[0], [0, 0]],
    "Unknowable": [[-START_OFFSET - HOUR], [0, -START_OFFSET - HOUR]],
    "Replaceable": [[-120, 0]],
    "Signed": [[-120], [600, 600]],
    "TooOld": [[-13 * HOUR], [0, -13 * HOUR]],
    "TooEarly": [[13 * HOUR], [20 * HOUR, 20 * HOUR]],
}
# By `KeyState`: how long before the first attempt another request has bound the key. Every attempt begins as `Unread`.
KEY_AGES = {"Unbound": None, "Retained": 0, "Bound": 20 * HOUR}
# Where an unbound key does not end as `committed`.
UNBOUND_STATUSES = {"Regrouped": "conflict", "Unknowable": "before_genesis", "TooOld": "id_too_old"}
# The second ends after the deadline of a `Bound` key, and the last after that of every key.
WAITS = [120, 5 * HOUR, 5 * HOUR, 13 * HOUR, 26 * HOUR]
SCOPES = {
    "transfer": ["submit", "issue", "submit,read"],
    "freeze": ["freeze"],
    "set_limits": ["limits"],
    "open_account": ["accounts"],
}
RELAY_SCOPES = ["relay", "submit"]
WALLET_COUNT, PAYEE = 1000, 1


@dataclass
class Request:
    id_state: str
    key_state: str
    key: str
    id_offsets: list[int]
    # In the form of the JSON API. Each has an account of its own.
    operations: list[dict]
    answer: list[tuple] | None = None


def list_variants(enum_name):
    body = re.search(rf"enum {enum_name} {{(.*?)\n}}", TABLE_PATH.read_text(), re.DOTALL)[1]
    return set(re.findall(r"^ +(\w+)", body, re.MULTILINE))


def create_member(kind, account):
    return {"kind": kind} | {
        "transfer": {"debit": account, "credit": PAYEE, "amount": 1},
        "open_account": {"account": account + WALLET_COUNT, "currency": "XTS"},
    }.get(kind, {"account": account})


def generate_requests(generator):
    accounts = itertools.count(PAYEE + 1)
    for id_state, key_state, is_payment in itertools.product(ID_OFFSETS, KEY_AGES, [True, False]):
        # The test signs only transfers.
        is_payment |= id_state in ("Refused", "Replaceable", "Signed")
        kind = "transfer" if is_payment else generator.choice(list(SCOPES)[1:])
        id_offsets = generator.choice(ID_OFFSETS[id_state])
        operations = [create_member(kind, next(accounts)) | {"linked": True} for _ in id_offsets]
        operations[-1]["linked"] = False
        yield Request(id_state, key_state, f"order-{next(accounts)}", id_offsets, operations)


def convert_member(fields):
    create = {
        "transfer": lambda: create_transfer(fields["debit"], PAYEE, 1),
        "freeze": lambda: create_freeze(fields["account"]),
        "set_limits": lambda: create_set_limits(fields["account"]),
        "open_account": lambda: create_open_account(fields["account"], "XTS"),
    }[fields["kind"]]
    return create()._replace(id=UUID(fields["id"]), linked=fields["linked"])


class Interfaces:
    """Each function takes a `Request`, and returns the status or reason and the position of each member."""

    def __init__(self, cluster, drivers):
        self.cluster, self.locks = cluster, {driver: threading.Lock() for driver in drivers}
        self.tokens = {
            scopes: cluster.run_json("token", "create", f"token-{index}", "--scopes", scopes)["token"]
            for index, scopes in enumerate(["relay", *itertools.chain(*SCOPES.values())])
        }
        self.operator = (0, (cluster.directory / "client/operator.key").read_text().strip())

    def list_functions(self, kind):
        functions = [partial(self.submit_json, scopes) for scopes in SCOPES[kind]]
        functions += [partial(self.submit_call, *pair, "") for pair in itertools.product(self.locks, SCOPES[kind])]
        if kind == "transfer":
            signer, pairs = "{}:{}".format(*self.operator), itertools.product(self.locks, RELAY_SCOPES)
            functions += [partial(self.submit_call, *pair, signer) for pair in pairs]
        return functions

    def submit_json(self, scopes, request):
        reply = send_operations(self.cluster, *request.operations, key=request.key, token=self.tokens[scopes])
        return summarize_reply(*reply)

    def submit_call(self, driver, scopes, signer, request):
        genesis, tokens = Genesis.load_file(self.cluster.directory / "genesis.json"), (self.tokens[scopes], "")
        with self.locks[driver]:
            client = driver.create_client(self.cluster.urls[GATEWAY], genesis=genesis, tokens=tokens, signer=signer)
            outcomes = client.submit(*map(convert_member, request.operations), key=request.key, timeout=30)
        return [(outcome.reason or outcome.status, outcome.position) for outcome in outcomes]

    def submit_envelope(self, request, signer=None):
        texts = b"".join(struct.pack("<I", len(text)) + text.encode() for text in ("default", request.key))
        first, *others = request.operations
        first = first | {"key_hash": hash_tagged("idempotency-key", texts, version=2)[:16]}
        index, seed = signer or self.operator
        envelope = encode_envelope(
            compute_cluster_id(self.cluster.genesis), index, bytes.fromhex(seed), [first, *others]
        )
        status_code, _, reply = self.cluster.send_raw_request(
            GATEWAY,
            "/v1/envelopes",
            {"envelope": envelope.hex()},
            headers={"Authorization": f"Bearer {self.tokens['relay']}"},
        )
        return summarize_reply(status_code, json.loads(reply))


def add_powerless_signer(cluster):
    """Returns the index and the seed of a signer that may not transfer."""
    seed = bytes(range(32))
    public_key = Signer(Genesis.load_file(cluster.directory / "genesis.json"), seed, 0).public_key
    return cluster.run_json("signer", "add", public_key.hex(), "--permissions=freeze")["signer_index"], seed.hex()


def bind_key(cluster, request):
    assert set(submit_for_codes(cluster, *request.operations, key=request.key)) == {"committed"}


def assign_ids(interfaces, powerless_signer, request):
    """Brings the ids of `request` into its `id_state`."""
    cluster = interfaces.cluster
    for operation, id_offset in zip(request.operations, request.id_offsets, strict=True):
        operation["id"] = generate_id(cluster.offset + id_offset)
    if request.id_state == "Logged":
        submit_for_codes(cluster, *request.operations, key=request.key)
    elif request.id_state == "Regrouped":
        other_request = create_member(request.operations[0]["kind"], WALLET_COUNT) | {
            "id": request.operations[-1]["id"]
        }
        assert "position" in submit_operations(cluster, other_request)[0]
    elif request.id_state in ("Refused", "Replaceable", "Signed"):
        answer = interfaces.submit_envelope(request, powerless_signer if request.id_state == "Refused" else None)
        check_answer(request, answer, 0, "the first envelope")


def is_decided_by_binding(request):
    """A key that was bound over 12 hours after an id may be in its second use."""
    key_age = KEY_AGES[request.key_state]
    return key_age is not None and -key_age < min(request.id_offsets) + 12 * HOUR


def check_answer(request, answer, age, source):
    statuses, context = {status for status, _ in answer}, f"{source} gave {answer} after {age} s for {request}"
    if statuses == {"pending"}:
        return
    if request.answer is None:
        expected = None if is_decided_by_binding(request) else UNBOUND_STATUSES.get(request.id_state)
        assert statuses == {expected or "committed"}, context
        request.answer = answer
    elif "committed" in statuses:
        assert answer == request.answer, context
    elif statuses != {request.answer[0][0]}:
        # The ledger has forgotten the key, so the ids decide.
        assert statuses == {UNBOUND_STATUSES.get(request.id_state, "id_too_old")}, context
        assert age + (KEY_AGES[request.key_state] or 0) >= 24 * HOUR, context


def run_attempts(interfaces, submit, uses_envelope, request, has_key_capacity=True):
    age = interfaces.cluster.offset - START_OFFSET
    may_be_pending = not has_key_capacity or max(request.id_offsets) - age > 11.9 * HOUR
    if uses_envelope and request.operations[0]["kind"] == "transfer":
        check_answer(request, interfaces.submit_envelope(request), age, "an envelope")

    def try_submit():
        answer = submit(request)
        return (may_be_pending or answer[0][0] != "pending") and answer

    check_answer(request, wait_until(try_submit, f"{submit} answers {request} after {age} s", 60), age, submit)


def check_effects(cluster, requests):
    counts, position = Counter(), 0
    while entries := cluster.fetch_json(f"/v1/log?from={position}")["entries"]:
        committed = [entry for entry in entries if entry["status"] == "committed"]
        counts.update(entry.get("account", entry.get("debit")) for entry in committed)
        position += len(entries)
    for request in requests:
        expected = int(request.answer[0][0] == "committed" or request.key_state != "Unbound")
        actual = {counts[str(member.get("account", member.get("debit")))] for member in request.operations}
        assert actual == {expected}, request


def test_requests_cover_the_states_of_the_table():
    assert list_variants("IdState") == ID_OFFSETS.keys()
    assert list_variants("KeyState") == {"Unread", *KEY_AGES}


@pytest.mark.parametrize("seed", SEEDS)
def test_request_takes_effect_once_and_is_reported_so(tmp_path, seed):
    generator, accounts_path = random.Random(seed), tmp_path / "accounts.csv"
    requests = list(generate_requests(generator))
    rows = [f"{account},XTS,100,wallet\n" for account in range(1, WALLET_COUNT + 1)]
    accounts_path.write_text("id,currency,balance,kind\n" + "".join(rows))
    options = ("--stakes=4,3,3,2", f"--accounts-file={accounts_path}")
    with start_retry_cluster(tmp_path, options) as (cluster, drivers), ThreadPoolExecutor(12) as pool:
        interfaces, powerless_signer = Interfaces(cluster, drivers), add_powerless_signer(cluster)

        def run_round(selected, max_keys=None):
            cluster.set_limits({"max_keys": max_keys or AMPLE_CAPACITY + cluster.offset})

            def run_request(request, submit, uses_envelope):
                if "id" not in request.operations[0]:
                    assign_ids(interfaces, powerless_signer, request)
                run_attempts(interfaces, submit, uses_envelope, request, max_keys is None)

            functions = [generator.choice(interfaces.list_functions(it.operations[0]["kind"])) for it in selected]
            list(pool.map(run_request, selected, functions, [generator.random() < 0.3 for _ in selected]))

        cluster.run_command("cluster", "down")
        for key_age in (20 * HOUR, 0):
            cluster.advance_time(START_OFFSET - key_age - cluster.offset)
            list(pool.map(partial(bind_key, cluster), [it for it in requests if KEY_AGES[it.key_state] == key_age]))
        run_round([request for request in requests if request.key_state == "Unbound"])
        run_round([request for request in requests if request.key_state != "Unbound"], max_keys=1)
        for wait in WAITS:
            cluster.advance_time(wait)
            run_round(requests)
        check_effects(cluster, requests)
