"""The upgrade of clusters of earlier releases that were killed under load. stored_epochs.py wrote them."""

import json
import shutil

import pytest
from local_cluster import LocalCluster
from operation_requests import read_account, submit_for_codes, submit_operations
from stored_epochs import BACKUP_NAME, CAPTURED_AMOUNT, HOLD_AMOUNT, LAST_EPOCH, PAYEE, PAYER, RECORD_NAME
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, resume_clock, unpack_release

PAYER_BALANCE = 5000


def audit_disks(cluster):
    """Returns the end position of each node's log."""
    reports = [cluster.run_json("audit", "--replay", "--min-height=0", "--node", name) for name in NODE_NAMES]
    assert all(report["valid"] and report["replayed"] for report in reports), reports
    return [report["end_position"] for report in reports]


def check_keys(cluster, record):
    """Repeats every request, including those that the kill left without a result. Each must take effect once."""
    assert record["results"].keys() < record["requests"].keys()
    for key, operation in record["requests"].items():
        [result] = submit_operations(cluster, operation, key=key)
        assert result["status"] == "committed" and record["results"].get(key, {}).items() <= result.items(), key
    payment_count = sum(operation["kind"] == "transfer" for operation in record["requests"].values())
    assert read_account(cluster, PAYEE, "balance") == (str(payment_count + (LAST_EPOCH + 1) * CAPTURED_AMOUNT),)


def check_holds(cluster, record):
    assert read_account(cluster, PAYER, "held") == (str((LAST_EPOCH + 1) * HOLD_AMOUNT),)
    for epoch in range(LAST_EPOCH + 1):
        for index, expected_code in enumerate(["committed", "unknown_hold", "unknown_hold"]):
            hold_id = record["results"][f"hold-{epoch}-{index}"]["id"]
            capture = {"kind": "capture", "hold_id": hold_id, "amount": HOLD_AMOUNT}
            assert submit_for_codes(cluster, capture, key=f"new-capture-{epoch}-{index}") == [expected_code]
    assert read_account(cluster, PAYER, "held") == ("0",)


def check_new_payment(cluster):
    """Pays out all that the payer has left, so any other balance fails."""
    balance = PAYER_BALANCE - (LAST_EPOCH + 1) * (CAPTURED_AMOUNT + HOLD_AMOUNT)
    transfer = {"kind": "transfer", "debit": PAYER, "credit": PAYEE, "amount": balance}
    assert submit_for_codes(cluster, transfer, key="new-payment") == ["committed"]
    assert read_account(cluster, PAYER, "balance") == ("0",)


@pytest.mark.parametrize("commit", ["4fc387a", "cf09303", "602a616d"])
def test_holds_keys_and_epochs_survive_a_kill_and_an_upgrade(tmp_path, monkeypatch, commit):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / f"{commit}-killed.tar.xz")
        record = json.loads((cluster.directory / RECORD_NAME).read_text())
        # The clock continues from the kill, because the holds and keys have expired by the real one.
        resume_clock(monkeypatch, record["kill_time_seconds"])
        audit_disks(cluster)
        cluster.start_nodes()
        assert cluster.run_json("epoch", "status")["epoch"] == LAST_EPOCH
        check_keys(cluster, record)
        cluster.run_command("cluster", "set-stake", "verifier-1", 9)
        assert cluster.run_json("epoch", "status")["epoch"] == LAST_EPOCH + 1
        check_holds(cluster, record)
        check_new_payment(cluster)

        entries = [json.loads(line) for line in cluster.run_command("feed", "--once").splitlines()]
        for result in record["results"].values():
            entry = entries[result["position"]]
            assert (entry["id"], entry["height"], entry["status"]) == (result["id"], result["height"], "committed")
        cluster.run_command("compare", "--height", entries[-1]["height"] + 2)
        cluster.run_command("cluster", "down")
        assert min(audit_disks(cluster)) >= len(entries)
        # A node recovers from an unreadable snapshot, vote record or index by itself, which would hide a format change.
        for name in NODE_NAMES:
            output = cluster.read_output(name)
            assert "disk=Intact" in output and "ERROR" not in output and "cannot recover" not in output, output


@pytest.mark.parametrize("commit", ["cf09303", "602a616d"])
def test_backup_with_epochs_restores_a_node(tmp_path, commit):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / f"{commit}-killed.tar.xz")
        backup = cluster.run_json("audit", "--replay", "--min-height=0", "--archive", cluster.directory / BACKUP_NAME)
        assert backup["valid"] and backup["replayed"]
        shutil.rmtree(cluster.get_data_directory("observer-0"))
        cluster.run_command("restore", "observer-0", "--input", cluster.directory / BACKUP_NAME)
        assert audit_disks(cluster)[NODE_NAMES.index("observer-0")] == backup["end_position"] > 0
        cluster.start_nodes()
        cluster.run_command("compare")
