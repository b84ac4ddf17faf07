"""`cluster add`, `remove`, `rekey` and `set-stake`, `epoch`, and the clients and tools that follow them."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from faulty_cluster import full_scale_only
from local_cluster import LocalCluster, make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until
from harness.epochs import Epochs
from harness.formats import compute_cluster_id


def commit_transfer(cluster):
    """Returns the reply of `GET /v1/transfers/{id}`, which is a portable receipt."""
    body = {"transfers": [make_transfer(1, 2, 1)]}

    def submit_transfer():
        status_code, reply = cluster.send_request("/v1/transfers", body)
        return status_code == 200 and reply["results"][0]["status"] == "committed"

    wait_until(submit_transfer, "the transfer is committed")
    return cluster.fetch_json(f"/v1/transfers/{body['transfers'][0]['id']}")


def copy_client_files(cluster, name, *paths):
    """Returns a client whose directory has only `paths` of the cluster's."""
    client = LocalCluster(cluster.working_directory / name, cluster.binary)
    cluster.callback(client.close)
    for path in paths:
        (client.directory / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(cluster.directory / path, client.directory / path)
    return client


def verify_offline(client, document, *options, kind="receipt"):
    command = [client.binary, "verify", kind, "-", "--genesis", client.directory / "genesis.json", *options]
    return subprocess.run(command, input=json.dumps(document), capture_output=True, text=True)


def run_under_load(cluster, rate, run_seconds, change_members):
    """Repeats runs of `bench` until `change_members` has returned. Returns the longest gap in milliseconds."""
    start_position = cluster.wait_for_head()["next_position"]

    def change_under_load():
        wait_until(lambda: cluster.get_status(GATEWAY).get("next_position", 0) > start_position + rate, "load arrives")
        change_members()

    with ThreadPoolExecutor() as pool:
        change, reports = pool.submit(change_under_load), []
        while not change.done():
            reports.append(cluster.run_json("bench", f"--rate={rate}", f"--duration={run_seconds}s"))
            print({name: reports[-1][name] for name in ("final_per_second", "p99_ms", "longest_gap_ms")})
        change.result()
    assert not any(report["unresolved_count"] for report in reports)
    return max(report["longest_gap_ms"] for report in reports)


def replace_genesis_nodes(cluster, step_size):
    for role in ("verifier", "sequencer"):
        names = cluster.list_names(role)
        for index in range(0, len(names), step_size):
            removed_names = names[index : index + step_size]
            added = cluster.run_json("cluster", "add", "--role", role, "--count", len(removed_names))
            assert set(added["names"]) <= cluster.get_pids().keys()
            cluster.run_command("cluster", "remove", *removed_names)


def check_no_genesis_key_is_left(cluster):
    status = cluster.run_json("epoch", "status")
    assert not {node["public_key"] for node in status["nodes"]} & {n["public_key"] for n in cluster.genesis["nodes"]}
    assert cluster.get_nodes().keys() == {node["name"] for node in status["nodes"]}
    return status


def check_offline_proofs(cluster, offline, receipts, first_statement):
    """`receipts` are of epoch 0 from that epoch, of epoch 0 from the latest one, and of the latest one."""
    first_receipt, linked_receipt, last_receipt = receipts
    checkpoint = f"--checkpoint={cluster.fetch_status(GATEWAY)['checkpoint']}"
    for receipt, options in [(first_receipt, []), (last_receipt, [checkpoint]), (linked_receipt, [checkpoint])]:
        result = verify_offline(offline, receipt, *options)
        assert result.returncode == 0, result.stderr
    assert verify_offline(offline, cluster.run_json("balance", 1), checkpoint, kind="balance").returncode == 0
    statement = cluster.fetch_json("/v1/accounts/1/statement")
    assert verify_offline(offline, statement, checkpoint, kind="statement").returncode == 0
    assert (
        "is unconfirmed: the verifiers' keys or stakes have changed"
        in verify_offline(
            offline, first_statement | {"epoch_proofs": statement["epoch_proofs"]}, checkpoint, kind="statement"
        ).stderr
    )
    proofs = bytearray.fromhex(last_receipt["epoch_proofs"])
    proofs[-1] ^= 1
    assert "does not commit" in verify_offline(offline, last_receipt | {"epoch_proofs": proofs.hex()}).stderr
    with pytest.raises(ValueError, match="epoch 7 does not commit"):
        Epochs(cluster.genesis).add_proofs(compute_cluster_id(cluster.genesis), bytes(proofs))
    unlinked_receipt = first_receipt | {"epoch_proofs": last_receipt["epoch_proofs"]}
    assert "retired keys of epoch 0" in verify_offline(offline, unlinked_receipt, checkpoint).stderr
    false_checkpoint = f"{checkpoint[:-64]}{'0' * 64}"
    assert "checkpoint" in verify_offline(offline, last_receipt, false_checkpoint).stderr
    assert "checkpoint" in cluster.run_failing_command("audit", false_checkpoint)


def test_every_node_is_replaced_under_load(tmp_path):
    with start_cluster(tmp_path, "--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=1000") as cluster:
        offline = copy_client_files(cluster, "offline", "genesis.json")
        # Its only address that remains is that of the observer, whose key changes.
        sleeper = copy_client_files(cluster, "sleeper", "genesis.json", "addresses.toml", "client/token")
        follower = copy_client_files(cluster, "follower", "genesis.json", "addresses.toml", "client/token")
        feed_path = tmp_path / "feed.jsonl"
        follower.start_command("feed", "--output", feed_path)
        first_receipt, first_statement = commit_transfer(cluster), cluster.fetch_json("/v1/accounts/1/statement")

        def change_members():
            replace_genesis_nodes(cluster, step_size=2)
            cluster.run_command("cluster", "rekey", "observer-0", "verifier-4", "sequencer-2")
            cluster.run_command("cluster", "set-stake", "verifier-5", "2")

        run_under_load(cluster, 1000, 5, change_members)
        last_receipt = commit_transfer(cluster)
        status = check_no_genesis_key_is_left(cluster)
        assert (status["epoch"], cluster.get_nodes()["verifier-5"]["stake"]) == (8, 2)
        assert cluster.fetch_status(GATEWAY)["checkpoint"] == status["checkpoint"]

        linked_receipt = sleeper.run_json("lookup", first_receipt["id"])
        assert (sleeper.directory / "epochs.bin").exists()
        check_offline_proofs(cluster, offline, [first_receipt, linked_receipt, last_receipt], first_statement)

        def count_feed_lines():
            return feed_path.read_text().count("\n")

        wait_until(lambda: count_feed_lines() > last_receipt["position"], "the feed has the last transfer")
        entries = [json.loads(line) for line in feed_path.read_text().splitlines()[: last_receipt["position"] + 1]]
        assert [entry["position"] for entry in entries] == list(range(len(entries)))
        assert sum((entry["kind"], entry["status"]) == ("activate_epoch", "committed") for entry in entries) == 8

        assert cluster.run_json("audit", "--replay")["checkpoint"] == status["checkpoint"]
        token_file = cluster.directory / "client" / "token"
        assert offline.run_json("audit", "--url", cluster.urls[GATEWAY], "--token-file", token_file)["epoch"] == 8
        cluster.run_command("export", "balances", "--height", first_receipt["height"], "--output", "balances.csv")
        cluster.run_command("backup", "observer-0", "--output", tmp_path / "backup")
        assert offline.run_json("audit", "--archive", tmp_path / "backup", "--replay")["valid"]
        wait_until(lambda: cluster.try_command("compare").returncode == 0, "every member holds the same log")
        cluster.run_command("cluster", "down")
        assert cluster.run_json("audit")["epoch"] == 8
        cluster.run_command("cluster", "up")
        commit_transfer(cluster)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=2", "--verifiers=4", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("membership"), *options) as cluster:
        yield cluster


def propose_change(cluster, *options, approvers=()):
    cluster.run_command("epoch", "propose", *options, "--output=proposal.json")
    names = [f"--name={name}" for name in approvers]
    cluster.run_command("epoch", "approve", "proposal.json", *names, "--output=approval.json")


def test_invalid_change_is_refused_with_its_cause(cluster):
    before = cluster.run_json("epoch", "status")
    key = before["nodes"][0]["public_key"]
    new_key = cluster.run_command("keygen", "--name=spare").strip()
    used_address = cluster.addresses["nodes"]["verifier-1"]["peer"]
    for options, cause in [
        ([f"--rekey=verifier-1={key}"], "duplicate key"),
        (["--remove=sequencer-0,sequencer-1"], "there is no sequencer"),
        (["--stake=verifier-1=0"], "verifier-1 has stake 0"),
        (["--remove=verifier-9"], 'no member named "verifier-9"'),
        (["--limit=max_holds=0"], "max_holds must be from 1"),
        (["--limit=id_window_after_ms=5"], "unknown field `id_window_after_ms`"),
        (["--protocol-version=9"], "protocol_version is 9"),
        ([f"--add=name=spare,role=observer,public_key={new_key},address={used_address}"], "both use"),
        ([], "changes nothing"),
    ]:
        assert cause in cluster.run_failing_command("epoch", "propose", *options, "--output=refused.json")
    assert "stake 0" in cluster.run_failing_command("cluster", "set-stake", "verifier-0", "0")
    assert "there is no sequencer" in cluster.run_failing_command("cluster", "remove", "sequencer-0", "sequencer-1")
    propose_change(cluster, "--site=verifier-0=north", approvers=["verifier-0", "verifier-1"])
    submission = ["epoch", "submit", "proposal.json", "approval.json"]
    assert "missing approval" in cluster.run_failing_command(*submission)
    propose_change(cluster, "--site=verifier-0=north")
    gateway_key = cluster.directory / "gateway" / "gateway.key"
    assert "unauthorized" in cluster.run_failing_command(*submission, "--key", gateway_key)
    assert cluster.run_json("epoch", "status") == before

    cluster.run_command("cluster", "set-stake", "verifier-3", "2")
    assert "stale epoch" in cluster.run_failing_command(*submission)


def test_change_waits_for_a_new_member_and_can_be_cancelled(cluster):
    epoch = cluster.run_json("epoch", "status")["epoch"]
    key = cluster.run_command("keygen", "--name=observer-7").strip()
    addition = f"--add=name=observer-7,role=observer,public_key={key},address=127.0.0.1:{cluster.base_port + 100}"
    submission = ["epoch", "submit", "proposal.json", "approval.json"]
    propose_change(cluster, addition)
    assert "observer-7 is not ready" in cluster.run_failing_command(*submission, "--timeout=1s")
    commit_transfer(cluster)
    status = cluster.run_json("epoch", "status")
    assert status["epoch"] == epoch and "observer-7" in status["scheduled"]["unready"]
    assert "another change is scheduled" in cluster.run_failing_command("cluster", "remove", "verifier-0")
    assert cluster.run_json("epoch", "cancel")["scheduled"] is None
    assert "stale epoch" in cluster.run_failing_command(*submission)

    propose_change(cluster, addition)
    cluster.run_command(*submission, "--no-wait")
    cluster.run_command("cluster", "start", "observer-7")
    wait_until(lambda: cluster.get_status(GATEWAY).get("epoch") == epoch + 1, "the gateway has activated the change")
    assert cluster.run_json(*submission)["epoch"] == epoch + 1
    assert cluster.get_nodes()["observer-7"]["pid"]


@full_scale_only
def test_31_verifiers_are_replaced_at_full_load(tmp_path):
    with start_cluster(tmp_path, "--accounts=1000000") as cluster:
        offline, first_receipt = copy_client_files(cluster, "offline", "genesis.json"), commit_transfer(cluster)
        gap_ms = run_under_load(cluster, 25_000, 60, lambda: replace_genesis_nodes(cluster, step_size=4))
        check_no_genesis_key_is_left(cluster)
        assert [verify_offline(offline, it).returncode for it in (first_receipt, commit_transfer(cluster))] == [0, 0]
        assert cluster.run_json("audit", "--replay")["valid"]
        assert gap_ms <= 250


@full_scale_only
def test_cluster_grows_from_31_verifiers_to_100_and_back(tmp_path):
    with start_cluster(tmp_path, "--accounts=10000") as cluster:

        def change_members():
            names = cluster.run_json("cluster", "add", "--role=verifier", "--count=69")["names"]
            assert len(cluster.fetch_status(GATEWAY)["verifiers"]) == 100
            commit_transfer(cluster)
            cluster.run_command("cluster", "remove", *names)

        run_under_load(cluster, 5000, 30, change_members)
        assert len(cluster.fetch_status(GATEWAY)["verifiers"]) == 31
        assert cluster.run_json("audit", "--replay")["valid"]
