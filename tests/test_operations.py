"""Holds, limits, freezes, scopes and balance statements, through the gateway and the commands."""

import json
import struct
import subprocess
from datetime import datetime, timedelta

import pytest
from local_cluster import start_cluster
from operation_requests import (
    ACCOUNT_IDS,
    make_operation,
    open_wallet,
    read_account,
    send_operations,
    submit_for_codes,
    submit_operations,
)

from harness.cluster import GATEWAY, wait_until

ISSUER = "900"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("operations"), "--sequencers=1", "--verifiers=4", "--accounts=10") as c:
        c.run_command("open-account", ISSUER, "--currency=XTS", "--issuer")
        yield c


def create_token(cluster, name, scopes):
    return cluster.run_json("token", "create", name, "--scopes", scopes)


def verify_document(cluster, kind, document):
    command = [cluster.binary, "verify", kind, "-", "--genesis", cluster.directory / "genesis.json", "--json"]
    return subprocess.run(command, input=json.dumps(document), capture_output=True, text=True)


def test_hold_reserves_funds_and_resolves_once(cluster):
    payer, payee = open_wallet(cluster, ISSUER, 1000), open_wallet(cluster, ISSUER)
    hold = make_operation("hold", debit=payer, credit=payee, amount="700", timeout_seconds=900)
    (result,) = submit_operations(cluster, hold, query="?receipts=true")
    for server in (GATEWAY, "verifier-1"):
        assert read_account(cluster, payer, "balance", "held", "available", server=server) == ("1000", "700", "300")
        reply = cluster.fetch_json(f"/v1/holds/{hold['id']}?fresh=true", server=server)
        assert (reply["debit"], reply["credit"], reply["amount"]) == (payer, payee, "700")
        timeout = datetime.fromisoformat(reply["expires_at"]) - datetime.fromisoformat(result["entry"]["timestamp"])
        assert timedelta(seconds=899.999) < timeout <= timedelta(seconds=900)

    results = submit_operations(
        cluster,
        make_operation("transfer", debit=payer, credit=payee, amount="301"),
        make_operation("capture", hold_id=hold["id"], amount="701"),
        make_operation("capture", hold_id=hold["id"], amount="200"),
        make_operation("capture", hold_id=hold["id"]),
        make_operation("void", hold_id=hold["id"]),
    )
    assert [result.get("reason") or result["amount"] for result in results] == [
        *("insufficient_funds", "exceeds_hold", "200", "unknown_hold", "unknown_hold")
    ]
    assert read_account(cluster, payer, "balance", "held", "available") == ("800", "0", "800")
    assert cluster.send_request(f"/v1/holds/{hold['id']}")[0] == 404


def test_hold_is_released_after_its_timeout(cluster):
    payer = open_wallet(cluster, ISSUER, 10)
    hold = make_operation("hold", debit=payer, credit=1, amount=10, timeout_seconds=1)
    assert submit_for_codes(cluster, hold) == ["committed"]
    wait_until(lambda: cluster.send_request(f"/v1/holds/{hold['id']}")[0] == 404, "the hold is released")
    assert read_account(cluster, payer, "balance", "available") == ("10", "10")


def test_limits_freezes_and_up_to(cluster):
    payer, payee = open_wallet(cluster, ISSUER, 100), open_wallet(cluster, ISSUER)
    assert read_account(cluster, payer, "min_balance", "max_balance") == ("0", None)
    assert read_account(cluster, ISSUER, "min_balance", "max_balance") == (None, None)
    results = submit_operations(
        cluster,
        make_operation("set_limits", account=payer, min_balance="-50", max_balance=None),
        make_operation("set_limits", account=payee, max_balance=120),
        make_operation("transfer", debit=payer, credit=payee, amount=121),
        make_operation("transfer", debit=payer, credit=payee, amount=1000, up_to=True),
        make_operation("freeze", account=payer, direction="debit"),
        make_operation("transfer", debit=payer, credit=1, amount=1),
        make_operation("transfer", debit=payee, credit=payer, amount=5),
    )
    assert [result.get("reason") or result.get("amount", "") for result in results] == [
        *("", "", "balance_limit_exceeded", "120", "", "account_frozen", "")
    ]
    assert read_account(cluster, payer, "balance", "min_balance", "frozen", "frozen_direction") == (
        *("-15", "-50", True, "debit"),
    )
    assert cluster.fetch_json(f"/v1/transfers/{results[3]['id']}")["amount"] == "120"


def test_commands_submit_every_operation(cluster):
    payer, payee = open_wallet(cluster, ISSUER, 100), open_wallet(cluster, ISSUER)
    accounts = ["--debit", payer, "--credit", payee]
    cluster.run_command("set-limits", payer, "--min-balance", -20, "--max-balance", 500)
    holds = [cluster.run_json("hold", *accounts, "--amount=60", "--timeout-seconds=900")["id"] for _ in range(2)]
    assert cluster.run_json("show-hold", holds[0])["amount"] == "60"
    balance = cluster.run_json("balance", payer)
    assert (balance["held"], balance["available"], balance["max_balance"]) == ("120", "-20", "500")
    assert verify_document(cluster, "balance", balance).returncode == 0
    assert "field held" in verify_document(cluster, "balance", balance | {"held": "0"}).stderr

    assert cluster.run_json("capture", holds[0], "--amount=45")["amount"] == "45"
    cluster.run_command("void", holds[1])
    assert "unknown_hold" in cluster.run_failing_command("void", holds[1])
    assert "is not open" in cluster.run_failing_command("show-hold", holds[1])
    cluster.run_command("freeze", payee, "--direction=credit")
    assert "account_frozen" in cluster.run_failing_command("transfer", *accounts, "--amount=1")
    cluster.run_command("unfreeze", payee)
    sweep = ["transfer", *accounts, "--amount=1000", "--up-to", "--idempotency-key=sweep"]
    first_result = cluster.run_json(*sweep)
    assert first_result["amount"] == "75"
    assert cluster.run_json(*sweep)["id"] == first_result["id"]
    assert "other content" in cluster.run_failing_command(*sweep, "--code=1")
    assert "timeout_seconds is 0" in cluster.run_failing_command("hold", *accounts, "--amount=1", "--timeout-seconds=0")
    assert "above max_balance" in cluster.run_failing_command("set-limits", payer, "--min-balance=2", "--max-balance=1")


def test_submit_token_cannot_debit_an_issuer_and_the_log_names_each_token(cluster):
    checkout, treasury = create_token(cluster, "checkout", "submit"), create_token(cluster, "treasury", "issue")
    wallet = open_wallet(cluster, ISSUER)
    issue = {"debit": ISSUER, "credit": wallet, "amount": 5}
    hold = make_operation("hold", **issue, timeout_seconds=900)
    results = submit_operations(cluster, hold, make_operation("transfer", **issue), token=treasury["token"])
    results += submit_operations(
        cluster,
        make_operation("transfer", **issue),
        make_operation("transfer", **issue, up_to=True),
        make_operation("hold", **issue, timeout_seconds=900),
        make_operation("capture", hold_id=hold["id"]),
        make_operation("void", hold_id=hold["id"]),
        token=checkout["token"],
    )
    results += submit_operations(
        cluster, make_operation("transfer", **issue), token=checkout["token"], route="transfers"
    )
    assert [result.get("reason") for result in results] == [None] * 2 + ["unauthorized"] * 6
    assert read_account(cluster, wallet, "balance") == ("5",)

    cluster.run_command("token", "revoke", "checkout")
    listing = cluster.run_json("token", "list")
    names = {token["origin"]: token["name"] for token in listing["tokens"] + listing["revoked"]}
    entries = cluster.fetch_json(f"/v1/log?from={results[0]['position']}")["entries"]
    origins = {entry["id"]: entry["origin"] for entry in entries}
    assert [names[origins[result["id"]]] for result in results] == ["treasury"] * 2 + ["checkout"] * 6
    # The token is no part of the content.
    assert submit_operations(cluster, hold) == results[:1]


def test_each_scope_allows_only_its_kinds(cluster):
    account = next(ACCOUNT_IDS)
    operations = {
        "accounts": {"kind": "open_account", "account": account, "currency": "KES", "account_kind": "wallet"},
        "freeze": {"kind": "freeze", "account": account},
        "limits": {"kind": "set_limits", "account": account, "max_balance": 1},
        "submit": {"kind": "transfer", "debit": 1, "credit": 2, "amount": 1},
    }
    for scope in operations:
        token = create_token(cluster, f"only-{scope}", scope)["token"]
        for other_scope in operations.keys() - {scope}:
            request = [make_operation(**operations[scope]), make_operation(**operations[other_scope])]
            status_code, reply = send_operations(cluster, *request, token=token)
            assert (status_code, reply["field"]) == (403, "operations[1].kind")
            assert f"the {other_scope} scope" in reply["detail"]
        # Opening or freezing an account twice is rejected, so the refused requests changed nothing.
        assert submit_for_codes(cluster, make_operation(**operations[scope]), token=token) == ["committed"]


def test_reference_has_the_same_spellings_everywhere(cluster):
    expected = b"ORDER-17".ljust(16, b"\0").hex()
    for text in ("ORDER-17", expected.upper(), "4f524445-522d-3137-0000-000000000000"):
        transfer = make_operation("transfer", debit=1, credit=2, amount=1, reference=text)
        results = submit_operations(cluster, transfer, route="transfers", query="?receipts=true")
        results.append(cluster.run_json("transfer", "--debit=1", "--credit=2", "--amount=1", "--reference", text))
        assert [result["entry"]["reference"] for result in results] == [expected] * 2


def test_null_is_absent(cluster):
    names = ["linked", "code", "reference", "up_to", "idempotency_key", "hold_id", "timeout_seconds", "direction"]
    transfer = make_operation("transfer", debit=1, credit=2, amount=1)
    results = submit_operations(cluster, transfer | dict.fromkeys(names), route="transfers")
    assert results[0]["status"] == "committed"
    assert submit_operations(cluster, transfer) == results


def test_balance_statement_verifies_offline_and_shows_no_other_account(cluster):
    neighbors = [open_wallet(cluster, ISSUER, 0x1234567 + index) for index in range(3)]
    account = neighbors.pop(1)
    submit_operations(
        cluster, make_operation("hold", debit=account, credit=neighbors[0], amount=7, timeout_seconds=900)
    )
    for document in (
        cluster.fetch_json(f"/v1/accounts/{account}/statement"),
        cluster.run_json("balance", account, "--statement"),
    ):
        facts = json.loads(verify_document(cluster, "statement", document).stdout)
        assert (facts["id"], facts["balance"], facts["held"], facts["valid"]) == (account, str(0x1234568), "7", True)
        assert facts["block_hash"] == cluster.read_block(facts["height"])["hash"]
        encoding = bytes.fromhex(document["statement"])
        assert struct.pack("<Q", int(account)) in encoding
        assert not any(struct.pack("<Q", int(value)) in encoding for value in [*neighbors, 0x1234567, 0x1234569])
        assert "field balance" in verify_document(cluster, "statement", document | {"balance": "1"}).stderr
        altered = encoding.replace(struct.pack("<Q", 0x1234568), struct.pack("<Q", 0x7234568))
        assert "signature" in verify_document(cluster, "statement", {"statement": altered.hex()}).stderr


def test_statement_proves_absence(cluster):
    hold = make_operation("hold", debit=1, credit=2, amount=3, timeout_seconds=900)
    paths = [f"/v1/accounts/{next(ACCOUNT_IDS)}/statement", f"/v1/holds/{hold['id']}/statement"]
    for path in paths:
        document = cluster.fetch_json(path)
        assert json.loads(verify_document(cluster, "statement", document).stdout)["exists"] is False
        assert "field exists" in verify_document(cluster, "statement", document | {"exists": True}).stderr
    submit_operations(cluster, hold)
    assert json.loads(verify_document(cluster, "statement", cluster.fetch_json(paths[1])).stdout)["amount"] == "3"
