"""Stored receipts, balance proofs and statements across changes of the epoch."""

import pytest
from local_cluster import make_transfer, start_cluster
from proof_checks import get_verdict, look_up_receipt, raise_limit, run_verify

from harness.cluster import GATEWAY


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, "--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=10") as cluster:
        yield cluster


def export_proofs(cluster):
    [result] = cluster.submit_transfers(make_transfer(1, 2, 250))
    return {
        "receipt": look_up_receipt(cluster, result["id"]),
        "balance": cluster.fetch_json("/v1/accounts/1?proof=true"),
        "statement": cluster.fetch_json("/v1/accounts/1/statement"),
    }


def test_proofs_stay_valid_through_100_epochs_with_the_same_verifiers(cluster):
    cluster.run_command("cluster", "set-stake", "verifier-0", "2")
    proofs = export_proofs(cluster)
    cluster.run_command("cluster", "add", "--role=observer")
    cluster.run_command("cluster", "rekey", "sequencer-0", "observer-0")
    for _ in range(98):
        raise_limit(cluster)
    status = cluster.run_json("epoch", "status")
    assert (status["epoch"], status["checkpoint"].partition(":")[0]) == (101, "1")
    for kind, document in proofs.items():
        for with_epoch_file in (False, True):
            assert get_verdict(cluster, document, kind, with_epoch_file) == "valid"


@pytest.mark.parametrize("change", ["rekey verifier-3", "set-stake verifier-3 2", "add --role=verifier"])
def test_proofs_are_unconfirmed_after_a_change_of_the_verifiers(cluster, change):
    proofs = export_proofs(cluster)
    cluster.run_command("cluster", *change.split())
    for kind, document in proofs.items():
        assert get_verdict(cluster, document, kind, with_epoch_file=True) == "unconfirmed"
        assert get_verdict(cluster, document, kind) == "unconfirmed"
    assert "renew it with" in run_verify(cluster, proofs["receipt"]).stderr
    for server in (GATEWAY, "observer-0"):
        assert get_verdict(cluster, look_up_receipt(cluster, proofs["receipt"]["id"], server)) == "valid"


def test_reply_holds_the_epoch_proofs_that_its_caller_lacks(cluster):
    for _ in range(3):
        raise_limit(cluster)
    body = {"transfers": [make_transfer(1, 2, 250), make_transfer(1, 2, 300)]}
    reply = cluster.fetch_json("/v1/transfers?receipts=true", body)
    assert get_verdict(cluster, reply) == "valid"
    reply["results"][1]["entry"]["amount"] = "3000"
    assert "results[1]: the field amount" in get_verdict(cluster, reply)
    assert "is empty" in get_verdict(cluster, reply | {"results": []})
    assert "epoch_proofs" not in cluster.fetch_json("/v1/transfers", body)

    transfer_id = reply["results"][0]["id"]
    for kind, path, request in [
        ("receipt", "/v1/transfers?receipts=true&", body),
        ("receipt", f"/v1/transfers/{transfer_id}?", None),
        (None, "/v1/transfers/lookup?receipts=true&", {"ids": [transfer_id]}),
        ("balance", "/v1/accounts/1?proof=true&", None),
        ("statement", "/v1/accounts/1/statement?", None),
    ]:
        replies = [cluster.fetch_json(f"{path}known_epoch={epoch}", request) for epoch in (0, 2, 3, 99)]
        proof_counts = [int.from_bytes(bytes.fromhex(it.get("epoch_proofs", "")[:8]), "little") for it in replies]
        assert proof_counts == [3, 1, 0, 0], path
        if kind:
            assert get_verdict(cluster, replies[1], kind, with_epoch_file=True) == "valid"
            assert "epochs.bin" in get_verdict(cluster, replies[1], kind)
