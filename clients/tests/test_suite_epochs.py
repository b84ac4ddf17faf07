"""The Rust, Python and Java clients against a cluster whose verifiers have replaced their keys."""

from functools import partial
from types import SimpleNamespace
from uuid import UUID

import pytest
from attestlog import ProofVerifier, create_transfer
from client_cluster import create_client
from drivers import ClientError, get_statuses
from mock_server import Evidence, forward_request, prove_freshness, serve_proofs
from nacl.signing import SigningKey
from proof_builder import build_absence, build_proof


@pytest.fixture(scope="module")
def history(cluster):
    """Pays once in epoch 0. Then verifier-0 and verifier-1, with 5 of the 9 units of stake, get new keys."""
    seeds = [cluster.get_node_path(f"verifier-{index}", "node.key").read_text() for index in range(4)]
    transfer = create_transfer(1, 2, 3)
    outcome = create_client(cluster).submit_operation(transfer)
    for name in ("verifier-0", "verifier-1"):
        cluster.run_command("cluster", "rekey", name)

    def sign_with_retired_key(index, digest):
        return SigningKey(bytes.fromhex(seeds[index])).sign(digest).signature

    return SimpleNamespace(transfer=transfer, outcome=outcome, sign=sign_with_retired_key)


def test_client_follows_epochs_from_the_genesis(cluster, history, connect):
    expired = create_transfer(1, 2, 3)
    expired = expired._replace(id=UUID(int=expired.id.int - (10**9 << 80)))
    # The first reply to each of these clients is of an epoch that it does not know.
    assert get_statuses(connect().submit(expired)) == ["before_genesis"]
    assert connect().read_balance(999) is None
    assert connect(nodes=cluster.node_urls).read_balance(2) >= 1_000_003
    client = connect()
    [outcome] = client.submit(create_transfer(3, 4, 5))
    proofs, checkpoint = client.get_trust()
    assert (outcome.status, checkpoint.partition(":")[0]) == ("committed", "2")

    [old_outcome] = client.look_up(history.transfer)
    assert old_outcome.position == history.outcome.entry.position
    assert client.follow_log(0, outcome.position + 1)[1][: outcome.position + 1] == list(range(outcome.position + 1))

    with pytest.raises(ClientError, match=r"^verification: .*epoch"):
        connect().verify_receipt(outcome.receipt)
    # Only the receipt that is linked to its epoch's boundary remains valid.
    strict = connect(trust=(proofs, checkpoint))
    assert [strict.verify_receipt(item.receipt) for item in (outcome, old_outcome)] == [
        outcome.position,
        old_outcome.position,
    ]
    for verifier in (strict, connect(trust=(proofs, ""))):
        with pytest.raises(ClientError, match=r"^unconfirmed: .*epoch 0"):
            verifier.verify_receipt(history.outcome.receipt)


@pytest.mark.parametrize("forgery", ["receipt", "absence"])
@pytest.mark.parametrize("has_link", [True, False], ids=["true-link", "no-link"])
def test_retired_keys_prove_nothing(cluster, history, connect, start_server, forgery, has_link):
    transfer, genesis = create_transfer(5, 6, 7), cluster.client_genesis
    if forgery == "receipt":
        forged, deceived_status = (
            serve_proofs(build_proof(transfer, parent=genesis.header, sign=history.sign)),
            "committed",
        )
    else:
        statement = build_absence(0, transfer.id, cluster_id=genesis.cluster_id, sign=history.sign)
        forged, deceived_status = Evidence(statements=[statement]), "expired"

    def get_reply(request):
        if request.query == "Lookup":
            return forged
        return 503 if request.query == "BoundaryLink" and not has_link else forward_request(cluster, request)

    confirm = partial(prove_freshness, head=genesis.header, sign=history.sign)
    liar, informed = start_server(get_reply=get_reply, prove_freshness=confirm), connect()
    informed.read_balance(1)
    proofs, checkpoint = informed.get_trust()
    # The forgery is well formed: with a quorum of retired keys, it deceives a client that knows no later epoch.
    assert get_statuses(connect(liar).look_up(transfer)) == [deceived_status]
    for trust in ((proofs, ""), ("", checkpoint)):
        assert get_statuses(connect(liar, trust=trust).look_up(transfer)) == ["pending"]


def test_third_of_a_past_epoch_and_a_lying_gateway_prove_no_expiry(cluster, history, connect, start_server):
    options = {"cluster_id": cluster.client_genesis.cluster_id, "sign": history.sign}
    forged = Evidence(statements=[build_absence(index, history.transfer.id, **options) for index in (0, 1)])
    liar = start_server(
        get_reply=lambda request: forged if request.query == "Lookup" else 503,
        prove_freshness=partial(prove_freshness, head=cluster.client_genesis.header, sign=history.sign, signers=(0, 1)),
    )
    assert get_statuses(connect(liar).look_up(history.transfer)) == ["pending"]


def test_stored_absence_counts_only_while_its_keys_are_current(cluster, history):
    client, genesis = create_client(cluster), cluster.client_genesis
    client.read_account(1)
    verifier = ProofVerifier(genesis, epoch_proofs=client.epoch_proofs)

    def is_absent(*indexes):
        encoded = [
            build_absence(i, history.transfer.id, cluster_id=genesis.cluster_id, sign=history.sign) for i in indexes
        ]
        return verifier.is_absent(history.transfer.id, map(verifier.verify_absence, encoded))

    assert [is_absent(0, 1), is_absent(2, 3)] == [False, True]


def test_current_verifiers_confirm_an_old_block_that_has_no_link(cluster, history, connect, start_server):
    def get_reply(request):
        # A gateway would add the link itself.
        server = "verifier-2" if request.query == "Lookup" else "gateway"
        return 503 if request.query == "BoundaryLink" else forward_request(cluster, request, server)

    gateway = start_server(get_reply=get_reply, prove_freshness=None)
    client = connect(gateway)
    client.read_balance(1)
    assert client.look_up(history.transfer)[0].position == history.outcome.entry.position
    assert "HeaderConfirmations" in [request.query for request in gateway.requests]
