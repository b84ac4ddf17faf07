"""One idempotency key pays once, and every retry returns the first outcome."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import quote

import pytest
from harness_cluster import sign_envelope
from local_cluster import start_cluster
from operation_requests import make_operation, open_wallet, read_account, send_operations, submit_operations

from harness.cluster import GATEWAY, SECOND_GATEWAY, wait_until
from harness.second_gateway import run_second_gateway
from harness.workload import create_transfers, generate_id

ISSUER = "900"
HOUR_SECONDS = 3600


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("keys")
    with start_cluster(directory, "--sequencers=2", "--verifiers=4", "--accounts=10") as cluster:
        cluster.run_command("open-account", ISSUER, "--currency=XTS", "--issuer")
        with run_second_gateway(cluster, directory / "second-gateway.log"):
            yield cluster


def make_payment(payer, amount=100):
    """Returns a payment and its fee, without ids."""
    return [{"debit": payer, "credit": "1", "amount": amount}, {"debit": payer, "credit": "2", "amount": 1}]


def pay(cluster, transfers, key, **options):
    return submit_operations(cluster, *transfers, key=key, route="transfers", **options)


def test_concurrent_attempts_at_two_gateways_pay_once(cluster):
    payer = open_wallet(cluster, ISSUER, 10_000)
    with ThreadPoolExecutor(16) as pool:
        for index in range(10):
            key, servers = f"concurrent-{index}", [GATEWAY, SECOND_GATEWAY] * 8
            tasks = [pool.submit(pay, cluster, make_payment(payer), key, server=server) for server in servers]
            replies = [task.result() for task in tasks]
            assert [result["status"] for result in replies[0]] == ["committed"] * 2
            assert replies == [replies[0]] * 16
    assert read_account(cluster, payer, "balance") == (str(10_000 - 10 * 101),)


def test_retry_has_a_receipt_that_binds_the_key(cluster):
    payment = make_payment(open_wallet(cluster, ISSUER, 1000))
    first_results = pay(cluster, payment, "order-17")
    result = pay(cluster, payment, "order-17", query="?receipts=true")[0]
    assert first_results[0].items() < result.items()

    def verify_key(*options):
        command = [cluster.binary, "verify", "receipt", "-", "--genesis", cluster.directory / "genesis.json", *options]
        return subprocess.run(command, input=json.dumps(result), capture_output=True, text=True)

    assert verify_key("--idempotency-key=order-17").returncode == 0
    assert "idempotency key" in verify_key("--idempotency-key=order-18").stderr
    assert "idempotency key" in verify_key("--idempotency-key=order-17", "--key-namespace=other").stderr


def look_up_key(cluster, key, query="", token=None):
    """Returns the status code and the reply of the gateway that has not paid."""

    def try_lookup():
        path = f"/v1/idempotency-keys/{quote(key, safe='')}{query}"
        status_code, _, reply = cluster.send_raw_request(SECOND_GATEWAY, path, token=token)
        return status_code not in (429, 503) and (status_code, json.loads(reply))

    return wait_until(try_lookup, f"the gateway reads the key {key!r}")


@pytest.mark.parametrize(("group_count", "balance", "exit_code"), [(1, 1000, 0), (40, 5000, 0), (2, 150, 1)])
def test_lookup_of_a_key_returns_the_first_results_and_binds_nothing(cluster, group_count, balance, exit_code):
    key = f"orders/{group_count}?a=%20 #+"
    payment = make_payment(open_wallet(cluster, ISSUER, balance)) * group_count
    assert look_up_key(cluster, key)[0] == 404
    assert "not bound" in cluster.run_failing_command("lookup-key", key)
    results = pay(cluster, payment, key)
    assert pay(cluster, payment, key) == results == look_up_key(cluster, key)[1]["results"]
    proven_results = look_up_key(cluster, key, "?receipts=true")[1]["results"]
    assert [result["entry"]["amount"] for result in proven_results] == ["100", "1"] * group_count
    command = cluster.try_command("lookup-key", key, "--json")
    printed_positions = [result["position"] for result in json.loads(command.stdout)["results"]]
    assert (command.returncode, printed_positions) == (exit_code, [result["position"] for result in results])


def test_lookup_of_a_key_needs_its_namespace_and_the_read_scope(cluster):
    def create_token(name, *options):
        return cluster.run_json("token", "create", name, *options)["token"]

    token = create_token("key-reader", "--scopes=read,submit", "--key-namespace=readers")
    results = pay(cluster, make_payment(open_wallet(cluster, ISSUER, 1000)), "private", token=token)
    assert look_up_key(cluster, "private", token=token)[1]["results"] == results
    assert cluster.run_json("lookup-key", "private", "--key-namespace=readers")["results"][0]["id"] == results[0]["id"]
    assert look_up_key(cluster, "private")[0] == 404
    assert look_up_key(cluster, "private", token=create_token("key-monitor", "--scopes=monitor"))[0] == 403
    assert look_up_key(cluster, "k" * 256)[0] == 400


def test_other_content_is_a_conflict(cluster):
    payer = open_wallet(cluster, ISSUER, 1000)
    payment = make_payment(payer)
    first_id = pay(cluster, payment, "content")[0]["id"]
    for other in (make_payment(payer, 99), payment[:1], payment[::-1], payment + payment):
        results = pay(cluster, other, "content")
        assert {result["status"] for result in results} == {"conflict"}
        assert (results[0]["id"], results[0]["entry"]["amount"]) == (first_id, "100")
    assert read_account(cluster, payer, "balance") == ("899",)


def test_other_spellings_of_a_key_are_refused(cluster):
    payer = open_wallet(cluster, ISSUER, 1000)
    transfer = make_payment(payer)[0]
    pay(cluster, [transfer], "spelling")
    for header in ['"spelling"', '"spelling";v=1', "spelling, spelling", "spelling,spelling,spelling", "a,b, a,b"]:
        assert send_operations(cluster, transfer, key=header, route="transfers")[0] == 400, header
    for text in [" spelling", "spelling\n"]:
        assert send_operations(cluster, transfer | {"idempotency_key": text}, route="transfers")[0] == 422, text
    assert read_account(cluster, payer, "balance") == ("900",)
    body = {"envelope": sign_envelope(cluster, create_transfers([(1, 2, 1)])).hex()}
    assert cluster.send_raw_request(GATEWAY, "/v1/envelopes", body, headers={"Idempotency-Key": "spelling"})[0] == 400


@pytest.mark.parametrize(
    ("scope", "fields"),
    [
        ("freeze", {"kind": "freeze", "account": "4"}),
        ("limits", {"kind": "set_limits", "account": "3"}),
        ("accounts", {"kind": "open_account", "account": "901", "currency": "XTS"}),
    ],
)
def test_reply_discloses_nothing_beyond_the_scopes_of_the_token(cluster, scope, fields):
    token, reader_token = (
        cluster.run_json("token", "create", f"{scope}-{index}", "--scopes", scopes)["token"]
        for index, scopes in enumerate([scope, f"{scope},read"])
    )
    payer = open_wallet(cluster, ISSUER, 1000)
    payment, successor = make_operation("transfer", debit=payer, credit=1, amount=1), make_operation(**fields)
    submit_operations(cluster, payment, successor, key=scope)
    for operation, key, status in [
        (make_operation(**fields), scope, "conflict"),
        (fields | {"id": payment["id"]}, None, "conflict"),
        (successor, None, "committed"),
    ]:
        send = partial(send_operations, cluster, operation, key=key, query="?receipts=true")
        reply = send(token=token)[1]
        [result] = reply["results"]
        assert (result["id"], result["status"]) == (operation["id"], status)
        assert "linked_entries" not in reply
        assert status == "committed" or result.keys() == {"id", "status", "detail"}
        assert payer in json.dumps(send(token=reader_token))


def test_key_keeps_a_rejection(cluster):
    payer = open_wallet(cluster, ISSUER)
    results = pay(cluster, make_payment(payer), "unfunded")
    assert [result["reason"] for result in results] == ["insufficient_funds", "linked_failed"]
    submit_operations(cluster, make_operation("transfer", debit=ISSUER, credit=payer, amount=1000))
    assert pay(cluster, make_payment(payer), "unfunded") == results


def test_each_group_of_a_batch_has_its_own_key(cluster):
    payer = open_wallet(cluster, ISSUER, 1000)
    payment, fee = make_payment(payer)
    first_group = [payment | {"idempotency_key": "batch-1", "linked": True}, fee]
    results = pay(cluster, [*first_group, fee | {"idempotency_key": "é" * 127}, *first_group], None)
    assert results[3:] == results[:2] == pay(cluster, [payment, fee], "batch-1")
    assert pay(cluster, [fee], ("é" * 127).encode()) == results[2:3]
    assert read_account(cluster, payer, "balance") == ("898",)


@pytest.mark.parametrize("offsets", [(-3, -3), (3, 3), (0, -3), (3, 0)])
def test_backend_whose_clock_is_hours_off_pays_once(cluster, offsets):
    """The hold and its capture are one group, so the capture must follow the hold's new id."""
    payer, key = open_wallet(cluster, ISSUER, 1000), f"clock-{offsets}"

    def create_group():
        hold_id, capture_id = (generate_id(hours * HOUR_SECONDS) for hours in offsets)
        hold = {"kind": "hold", "id": hold_id, "debit": payer, "credit": 1, "amount": 100, "timeout_seconds": 60}
        return [hold, {"kind": "capture", "id": capture_id, "hold_id": hold_id, "amount": 70}]

    group = create_group()
    results = submit_operations(cluster, *group, key=key)
    assert [result["status"] for result in results] == ["committed"] * 2
    assert submit_operations(cluster, *group, key=key, server=SECOND_GATEWAY) == results
    assert submit_operations(cluster, *create_group(), key=key) == results
    assert read_account(cluster, payer, "balance", "held") == ("930", "0")


def test_id_of_a_retry_is_looked_up_as_a_duplicate_key(cluster):
    transfer = make_payment(open_wallet(cluster, ISSUER, 1000))[0]
    (result,) = pay(cluster, [transfer], "lookup")
    retry = transfer | {"id": generate_id()}
    assert pay(cluster, [retry], "lookup") == pay(cluster, [retry], "lookup") == [result]
    reply = cluster.fetch_json(f"/v1/transfers/{retry['id']}")
    assert (reply["status"], reply["first_position"]) == ("duplicate_key", result["position"])


def test_key_belongs_to_the_namespace_and_not_to_the_token(cluster):
    def create_token(name, namespace):
        return cluster.run_json("token", "create", name, "--scopes=submit", "--key-namespace", namespace)["token"]

    payer, old_token = open_wallet(cluster, ISSUER, 1000), create_token("shop-1", "shop")
    results = pay(cluster, make_payment(payer), "rotation", token=old_token)
    cluster.run_command("token", "revoke", "shop-1")
    assert send_operations(cluster, *make_payment(payer), key="rotation", token=old_token, route="transfers")[0] == 401
    assert pay(cluster, make_payment(payer), "rotation", token=create_token("shop-2", "shop")) == results
    assert read_account(cluster, payer, "balance") == ("899",)
    assert pay(cluster, make_payment(payer), "rotation")[0]["id"] != results[0]["id"]
    assert read_account(cluster, payer, "balance") == ("798",)


def test_key_survives_failover_wiped_nodes_and_a_restart(cluster):
    payer = open_wallet(cluster, ISSUER, 1000)
    results = pay(cluster, make_payment(payer), "faults")
    # With one verifier down, no quorum forms unless the wiped verifier has the key again.
    for name in ("verifier-0", "sequencer-0"):
        wait_until(lambda name=name: cluster.get_status(name).get("history_safe"), f"{name} may be emptied")
        data_directory = cluster.get_data_directory(name)
        cluster.kill_nodes(name)
        shutil.rmtree(data_directory)
        cluster.run_command("cluster", "up")
    cluster.kill_nodes("verifier-1", "sequencer-1", GATEWAY)
    assert pay(cluster, make_payment(payer), "faults", server=SECOND_GATEWAY) == results
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")
    assert pay(cluster, make_payment(payer), "faults") == results
    assert read_account(cluster, payer, "balance") == ("899",)


def test_key_hold_and_statement_survive_an_epoch_change(cluster, tmp_path):
    payer = open_wallet(cluster, ISSUER, 1000)
    hold = {"kind": "hold", "debit": payer, "credit": 1, "amount": 100, "timeout_seconds": 3600}
    results = submit_operations(cluster, hold, key="epoch")
    cluster.run_command("cluster", "rekey", "verifier-2")
    for server in (GATEWAY, SECOND_GATEWAY):
        assert submit_operations(cluster, hold, key="epoch", server=server) == results
    assert cluster.fetch_json(f"/v1/holds/{results[0]['id']}")["amount"] == "100"

    path, genesis_path = tmp_path / "statement.json", shutil.copy(cluster.directory / "genesis.json", tmp_path)
    path.write_text(json.dumps(cluster.fetch_json(f"/v1/accounts/{payer}/statement")))
    command = [cluster.binary, "verify", "statement", path, "--genesis", genesis_path, "--json"]
    facts = json.loads(subprocess.check_output(command))
    assert (facts["epoch"], facts["balance"], facts["held"]) == (1, "1000", "100")
