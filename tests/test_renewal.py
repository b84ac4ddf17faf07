"""`attestlog renew` and `POST /v1/receipts/renew`. `test_suite_stored_proofs.py` has the forged receipts."""

import json
import shutil
import subprocess
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from types import SimpleNamespace

import pytest
from local_cluster import LocalCluster, make_transfer, start_cluster
from proof_checks import get_verdict, look_up_receipt, raise_limit, renew_documents
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, unpack_release

from harness.cluster import GATEWAY

MAX_RENEWED_BYTES = 8000
LOOKUP_SLOT_COUNT = 256


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("renewal"), *options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def stored(cluster):
    """Proofs from before every key was replaced."""
    results = [*cluster.submit_transfers(make_transfer(1, 2, 1), make_transfer(1, 2, 2))]
    raise_limit(cluster)
    results += cluster.submit_transfers(make_transfer(1, 2, 10**12))
    receipts = [look_up_receipt(cluster, result["id"]) for result in results]
    balance = cluster.run_json("balance", 2)
    group = [make_transfer(1, 2, 3) | {"linked": True}, make_transfer(1, 2, 4)]
    reply = cluster.fetch_json("/v1/transfers?receipts=true", {"transfers": group})
    ids = [results[0]["id"], group[0]["id"], make_transfer(1, 2, 5)["id"]]
    lookup = cluster.fetch_json("/v1/transfers/lookup?receipts=true&fresh=true", {"ids": ids}, server="observer-0")
    backup = cluster.working_directory / "old-backup"
    cluster.run_command("backup", "observer-0", "--output", backup)
    cluster.run_command("cluster", "rekey", *cluster.node_names)
    return SimpleNamespace(receipts=receipts, balance=balance, reply=reply, lookup=lookup, backup=backup)


def get_counts(result):
    report = json.loads(result.stdout)
    return [report[f"{name}_count"] for name in ("renewed", "still_valid", "invalid", "unavailable")]


@pytest.mark.parametrize("source", ["cluster", GATEWAY, "observer-0", "data directory", "backup"])
def test_receipts_are_renewed_from_each_source(cluster, stored, source, tmp_path):
    options = {"cluster": [], "data directory": ["--node=observer-0"], "backup": ["--archive", tmp_path / "backup"]}
    options = options[source] if source in options else ["--url", cluster.urls[source]]
    if source == "backup":
        cluster.run_command("backup", "observer-0", "--output", tmp_path / "backup")
    assert {get_verdict(cluster, document) for document in stored.receipts} == {"unconfirmed"}
    result, renewed = renew_documents(cluster, stored.receipts, *options)
    assert (result.returncode, get_counts(result)) == (0, [3, 0, 0, 0]), result.stderr
    assert [get_verdict(cluster, document) for document in renewed] == ["valid"] * 3
    assert [document["entry"] for document in renewed] == [document["entry"] for document in stored.receipts]
    result, repeated = renew_documents(cluster, renewed, *options)
    assert (get_counts(result), repeated) == ([0, 3, 0, 0], renewed)


def test_balance_proof_is_renewed_at_its_own_height(cluster, stored):
    _, [renewed] = renew_documents(cluster, [stored.balance], "--known-epoch=2", kind="balance")
    assert (renewed["height"], "epoch_proofs" in renewed) == (stored.balance["height"], False)
    assert get_verdict(cluster, renewed, "balance", with_epoch_file=True) == "valid"


def test_every_receipt_of_a_reply_is_renewed(cluster, stored):
    assert get_verdict(cluster, stored.reply) == "unconfirmed"
    pending = stored.lookup["results"][2]
    invalid = [{"results": [stored.reply["results"][0], {"receipt": "00"}]}, {"results": [pending]}]
    result, [reply, lookup, *copies] = renew_documents(cluster, [stored.reply, stored.lookup, *invalid])
    assert (get_counts(result), copies) == ([2, 0, 2, 0], invalid), result.stderr
    assert (get_verdict(cluster, reply), len(reply["results"])) == ("valid", 2)
    assert (lookup["results"].pop(), len(lookup["linked_entries"])) == (pending, 1)
    proven_fields = {name: lookup[name] for name in ("results", "linked_entries", "epoch_proofs")}
    assert get_verdict(cluster, proven_fields) == "valid"
    result, repeated = renew_documents(cluster, [reply])
    assert (get_counts(result), repeated) == ([0, 1, 0, 0], [reply])


def test_source_of_an_earlier_epoch_leaves_documents_unchanged(cluster, stored, tmp_path):
    _, [linked] = renew_documents(cluster, stored.receipts[:1], "--node=observer-0")
    _, [signed] = renew_documents(cluster, stored.receipts[:1], "--known-epoch=2")
    unconfirmed = stored.receipts[0] | {"epoch_proofs": linked["epoch_proofs"]}
    path, text = tmp_path / "receipts.jsonl", "".join(f"{json.dumps(it)}\n" for it in (linked, signed, unconfirmed))
    path.write_text(text)
    options = ["--genesis", shutil.copy(cluster.directory / "genesis.json", tmp_path), "--archive", stored.backup]
    command = [cluster.binary, "renew", "receipt", path, "--output", path, "--json", *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, get_counts(result), path.read_text()) == (1, [0, 0, 0, 3], text)
    assert "is older than the document" in result.stderr


def test_invalid_document_is_named_and_kept(cluster, stored):
    receipt = stored.receipts[0]["receipt"]
    altered = receipt[:200] + ("1" if receipt[200] == "0" else "0") + receipt[201:]
    documents = [{"receipt": altered}, {"order": 'caf\u00e9 "7"', "receipt": receipt}, {"receipt": "00"}, {}]
    result, output = renew_documents(cluster, documents)
    assert (result.returncode, get_counts(result)) == (1, [1, 0, 3, 0])
    assert all(f"document {number} is invalid" in result.stderr for number in (1, 3, 4))
    assert [output[0], *output[2:]] == [documents[0], *documents[2:]]
    assert output[1].pop("order") == documents[1]["order"] and get_verdict(cluster, output[1]) == "valid"


def test_directory_is_renewed_in_place(cluster, stored, tmp_path):
    (tmp_path / "2027").mkdir()
    texts = {
        "2027/pretty.json": "\ufeff" + json.dumps(stored.receipts[0], indent=2).replace("\n", "\r\n"),
        "bare.hex": "\n\n".join(document["receipt"].upper() for document in stored.receipts),
        "README": "Receipts of 2027",
        "truncated.jsonl": json.dumps(stored.receipts[0]) + '\n{"receipt": "',
    }
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
    result = cluster.try_command("renew", "receipt", tmp_path, "--output", tmp_path, "--json")
    assert (result.returncode, get_counts(result)) == (1, [4, 0, 0, 0])
    for name in ("README", "truncated.jsonl"):
        assert f"{name} is skipped" in result.stderr and (tmp_path / name).read_text() == texts[name]
    assert get_verdict(cluster, json.loads((tmp_path / "2027/pretty.json").read_text())) == "valid"
    for line in (tmp_path / "bare.hex").read_text().split():
        assert get_verdict(cluster, {"receipt": line}, with_epoch_file=True) == "valid"


def test_gateway_renews_a_receipt(cluster, stored):
    body = {"receipt": stored.receipts[0]["receipt"]}
    reply = cluster.fetch_json("/v1/receipts/renew", body)
    assert get_verdict(cluster, reply) == "valid"
    renewed = {"receipt": reply["receipt"]}
    assert cluster.fetch_json("/v1/receipts/renew?known_epoch=2", renewed) == renewed
    for receipt in ("", "zz", body["receipt"][:-2], body["receipt"] + "00"):
        assert cluster.send_request("/v1/receipts/renew", {"receipt": receipt})[0] == 422
    assert cluster.send_raw_request(GATEWAY, "/v1/receipts/renew", body, token="")[0] == 401


def test_renewal_needs_a_quorum_and_no_more(cluster, stored):
    with cluster.pause_process("verifier-0"):
        assert get_counts(renew_documents(cluster, stored.receipts)[0]) == [3, 0, 0, 0]
        with cluster.pause_process("verifier-1"):
            result, output = renew_documents(cluster, stored.receipts, "--min-height=0")
    assert (result.returncode, get_counts(result), output) == (1, [0, 0, 0, 3], stored.receipts)


def test_lookup_does_not_wait_for_renewals_that_lack_a_quorum(cluster, stored):
    [result] = cluster.submit_transfers(make_transfer(1, 2, 6))
    body = json.dumps({"receipt": stored.receipts[0]["receipt"]})
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    with cluster.pause_process("verifier-0"), cluster.pause_process("verifier-1"), ExitStack() as stack:
        for _ in range(LOOKUP_SLOT_COUNT + 50):
            connection = stack.enter_context(closing(HTTPConnection(cluster.get_http_address(GATEWAY))))
            connection.request("POST", "/v1/receipts/renew", body, headers)
        for _ in range(3):
            assert cluster.fetch_json(f"/v1/transfers/{result['id']}?min_height=0")["status"] == "committed"


@pytest.mark.parametrize(
    ("archive", "patterns"),
    [
        ("0.1.0-killed", {"receipt": "artifacts/receipt.json", "balance": "artifacts/balance.json"}),
        ("4fc387a-epochs", {"receipt": "proofs/receipt-*.json"}),
    ],
)
def test_proofs_of_each_release_outlive_two_replacements_of_every_key(tmp_path, archive, patterns):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / f"{archive}.tar.xz")
        proofs = [
            (kind, json.loads(path.read_text()))
            for kind, pattern in patterns.items()
            for path in cluster.directory.glob(pattern)
        ]

        def get_verdicts():
            return {get_verdict(cluster, document, kind) for kind, document in proofs}

        cluster.start_nodes()
        for _ in range(2):
            raise_limit(cluster)
            assert get_verdicts() == {"valid"}
            cluster.run_command("cluster", "rekey", *NODE_NAMES)
            assert get_verdicts() == {"unconfirmed"}
            proofs = [(kind, renew_documents(cluster, [document], kind=kind)[1][0]) for kind, document in proofs]
            assert get_verdicts() == {"valid"}
            assert all(len(json.dumps(document | {"epoch_proofs": ""})) <= MAX_RENEWED_BYTES for _, document in proofs)
