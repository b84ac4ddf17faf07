"""The three clients apply the checks of the JSON API, and depend on no wall clock."""

import os
import subprocess
import sys
import time

import pytest
from attestlog import Status, create_freeze, create_open_account, create_transfer
from client_cluster import create_client, get_example_variables
from drivers import SOURCE_DIRECTORY, ClientError, build_java_command, get_python_environment
from environment import require_library

PYTHON_PAYMENTS = """
import os, sys
from attestlog import Client, Genesis, create_transfer
urls, token = [os.environ["GATEWAY_URL"]], os.environ["GATEWAY_TOKEN"]
client = Client(Genesis.load_file(sys.argv[1]), gateway_urls=urls, gateway_token=token)
for key in (None, sys.argv[2]):
    transfer = create_transfer(3, 4, 1)
    print(client.submit_operation(transfer, idempotency_key=key).status.name, transfer.id.int >> 80)
"""


@pytest.mark.parametrize("key", ["", "order-1"])
def test_genesis_of_another_cluster_is_refused_before_paying(driver, cluster, key):
    balance = create_client(cluster).read_account(1).balance
    client = driver.create_client(cluster.urls["gateway"], tokens=(cluster.token, ""))
    with pytest.raises(ClientError, match=r"refused: .*genesis of another cluster"):
        client.submit(create_transfer(1, 2, 5), key=key, timeout=20)
    assert create_client(cluster).read_account(1).balance == balance


@pytest.mark.parametrize("is_signing", [False, True], ids=["gateway-signs", "client-signs"])
@pytest.mark.parametrize("key", ["", "order-2"])
def test_currency_outside_iso_4217_is_refused(connect, is_signing, key):
    client = connect(is_signing=is_signing)
    with pytest.raises(ClientError, match="invalid: KSH is not an ISO 4217 code"):
        client.submit(create_open_account(2000, "KSH"), key=key)
    assert client.read_balance(2000) is None


def test_allowed_currency_opens_an_account(cluster):
    client = create_client(cluster, allowed_currencies=["PTS"])
    assert client.submit_operation(create_open_account(2001, "PTS")).status == Status.COMMITTED
    with pytest.raises(ValueError, match="KSH"):
        client.submit_operation(create_open_account(2002, "KSH"))


def test_signer_refuses_a_currency_outside_iso_4217(cluster):
    operations = [create_open_account(2003, "KSH")]
    with pytest.raises(ValueError, match="KSH is not an ISO 4217 code"):
        cluster.operator.sign_envelope(operations)
    envelope = cluster.operator.sign_envelope(operations, allowed_currencies=["KSH"])
    for query, expected in [("", 422), ("?allow_currency=true", 200)]:
        assert cluster.send_raw_request("gateway", f"/v1/envelopes{query}", {"envelope": envelope.hex()})[0] == expected
    assert create_client(cluster).read_account(2003).currency == "KSH"


def test_conflict_beyond_the_scopes_of_the_token_is_reported_without_its_entry(cluster):
    token = cluster.run_json("token", "create", "freezer", "--scopes=freeze")["token"]
    payment = create_client(cluster).submit_operation(create_transfer(5, 6, 777), idempotency_key="order-3")
    client = create_client(cluster, gateway_token=token, node_urls=[])
    for freeze, key in [(create_freeze(5), "order-3"), (create_freeze(5)._replace(id=payment.id), None)]:
        outcome = client.submit_operation(freeze, idempotency_key=key)
        assert (outcome.id, outcome.status, outcome.entry, outcome.receipt) == (freeze.id, Status.PENDING, None, None)
        assert "scopes do not cover" in outcome.detail
    assert client.submit_operation(create_freeze(7), idempotency_key="freeze-7").status == Status.COMMITTED
    assert client.submit_operation(create_freeze(8), idempotency_key="freeze-7").entry.operation.debit == 7


@pytest.mark.parametrize("offset_seconds", [-120, 120, 3 * 86_400])
@pytest.mark.parametrize("language", ["python", "java"])
def test_ids_have_the_time_of_the_cluster(cluster, language, offset_seconds):
    is_java = language == "java"
    command = (
        build_java_command(SOURCE_DIRECTORY / "java/Payments.java")
        if is_java
        else [sys.executable, "-c", PYTHON_PAYMENTS]
    )
    environment = get_python_environment() | get_example_variables(cluster)
    environment["LD_PRELOAD"] = require_library("faketime/libfaketimeMT.so.1", "libfaketime")
    environment |= {
        "FAKETIME": f"{offset_seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    arguments, start_time = [cluster.directory / "genesis.json", os.urandom(8).hex()], time.time()
    lines = subprocess.check_output([*command, *arguments], env=environment, text=True).splitlines()
    assert [line.split()[0] for line in lines] == ["COMMITTED"] * 2
    assert all(start_time - 1 < int(line.split()[1]) / 1000 < time.time() + 1 for line in lines)
