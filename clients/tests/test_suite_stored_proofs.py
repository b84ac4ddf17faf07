"""Stored receipts in the Rust, Python and Java clients, across changes of the epoch."""

import asyncio
import struct
from types import SimpleNamespace

import pytest
from attestlog import AsyncClient, create_transfer
from client_cluster import create_client
from drivers import ClientError
from mock_server import encode_answer, forward_request
from nacl.signing import SigningKey
from proof_builder import build_receipt
from proof_checks import get_verdict, raise_limit, renew_documents

HEADER_BYTES = 230


def fetch_trust(connect):
    client = connect()
    client.read_balance(1)
    return client.get_trust()


def test_receipt_is_valid_until_a_key_changes(cluster, connect):
    client = connect()
    [outcome] = client.submit(create_transfer(1, 2, 3))
    stored_proofs, _ = client.get_trust()
    raise_limit(cluster)
    proofs, checkpoint = fetch_trust(connect)
    for trust in [(proofs, checkpoint), (stored_proofs, checkpoint)]:
        assert connect(trust=trust).verify_receipt(outcome.receipt) == outcome.position

    cluster.run_command("cluster", "rekey", "verifier-3")
    verifier = connect(trust=fetch_trust(connect))
    with pytest.raises(ClientError, match=r"^unconfirmed: "):
        verifier.verify_receipt(outcome.receipt)
    renewed = client.renew_receipt(outcome.receipt)
    assert verifier.verify_receipt(renewed) == connect(trust=client.get_trust()).verify_receipt(renewed)
    assert (verifier.verify_receipt(renewed), client.renew_receipt(renewed)) == (outcome.position, renewed)
    with pytest.raises(ClientError, match=r"^invalid: .*needs a gateway"):
        connect(nodes=cluster.node_urls).renew_receipt(outcome.receipt)


@pytest.fixture(scope="module", autouse=True)
def receipts(cluster):
    """A true receipt of epoch 0, and one that its keys forged for height 1. Then every verifier gets a new key."""
    keys = [cluster.get_node_path(name, "node.key").read_text() for name in cluster.list_names("verifier")]
    true_receipt = create_client(cluster).submit_operation(create_transfer(1, 2, 3)).receipt

    def sign_digest(index, digest):
        return SigningKey(bytes.fromhex(keys[index])).sign(digest).signature

    forged = build_receipt(create_transfer(1, 2, 9000), parent=cluster.client_genesis.header, sign=sign_digest)
    # The forgery is well formed.
    assert get_verdict(cluster, {"receipt": forged.hex()}) == "valid"
    cluster.run_command("cluster", "rekey", *cluster.list_names("verifier"))
    return SimpleNamespace(true=true_receipt, forged=forged)


def test_clients_neither_accept_nor_renew_a_forged_receipt(connect, receipts):
    proofs, checkpoint = fetch_trust(connect)
    for trust in [(proofs, ""), ("", checkpoint), (proofs, checkpoint)]:
        with pytest.raises(ClientError, match=r"^unconfirmed: "):
            connect(trust=trust).verify_receipt(receipts.forged)
    with pytest.raises(ClientError, match=r"^verification: .*forged"):
        connect().renew_receipt(receipts.forged)


def test_tools_and_gateway_neither_accept_nor_renew_a_forged_receipt(cluster, receipts):
    document = {"receipt": receipts.forged.hex()}
    assert {get_verdict(cluster, document, with_epoch_file=flag) for flag in (False, True)} == {"unconfirmed"}
    status_code, problem = cluster.send_request("/v1/receipts/renew", document)
    assert status_code == 422 and "forged" in problem["detail"]
    for options in [[], ["--node=observer-0"], *(["--url", cluster.urls[name]] for name in ("gateway", "observer-0"))]:
        result, output = renew_documents(cluster, [document], *options)
        assert (result.returncode, output) == (1, [document]) and "forged" in result.stderr


def test_lying_gateway_renews_no_forged_receipt(cluster, connect, start_server, receipts):
    epoch = cluster.run_json("epoch", "status")["epoch"]
    renewed = connect().renew_receipt(receipts.true)
    # A receipt ends with its renewal: the epoch, and 3 or 4 signatures with their verifiers.
    [renewal] = (
        renewed[-length:]
        for count in (3, 4)
        if renewed[-(length := 12 + 66 * count) :].startswith(struct.pack("<QI", epoch, count))
    )
    reply = encode_answer("Renewal", receipts.forged[:HEADER_BYTES] + renewal)
    liar = start_server(
        get_reply=lambda it: reply if it.query == "Renewal" else forward_request(cluster, it), prove_freshness=None
    )
    with pytest.raises(ClientError, match=r"^verification: .*forged"):
        connect(liar, cluster.urls["gateway"]).renew_receipt(receipts.forged)
    assert "Renewal" in [request.query for request in liar.requests]
    document = {"receipt": receipts.forged.hex()}
    result, output = renew_documents(cluster, [document], "--url", liar.url)
    assert (result.returncode, output) == (1, [document]) and "signature is invalid" in result.stderr


def test_async_client_renews_a_receipt(cluster, receipts):
    async def renew_receipt():
        options = {"gateway_urls": [cluster.urls["gateway"]], "gateway_token": cluster.token}
        async with AsyncClient(cluster.client_genesis, **options) as client:
            return await client.renew_receipt(receipts.true)

    assert get_verdict(cluster, {"receipt": asyncio.run(renew_receipt()).hex()}, with_epoch_file=True) == "valid"
