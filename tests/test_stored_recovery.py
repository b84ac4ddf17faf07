"""Logs that earlier releases restored and recovered, with their archives and backups. stored_recovery.py wrote them."""

import json
import shutil
import subprocess

import pytest
from local_cluster import LocalCluster, make_transfer
from stored_recovery import AMOUNTS, ARTIFACTS, ISSUER, OBSERVER, PAYEE, recover_cluster, write_settings
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, unpack_release

from harness.cluster import wait_until

# In the order of their positions.
SURVIVING_PAYMENTS = ["before-backup", "archived", "journaled"]
UNPRUNED_NODES = [name for name in NODE_NAMES if name != OBSERVER]


@pytest.fixture(params=["4fc387a", "cf09303", "602a616d"])
def cluster(request, tmp_path):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / f"{request.param}-recovered.tar.xz")
        cluster.callback(cluster.try_command, "cluster", "down")
        yield cluster


def read_receipt(cluster, name):
    return json.loads((cluster.directory / ARTIFACTS / f"{name}.json").read_text())


def audit_log(cluster, *options):
    """Returns the number of entries."""
    report = cluster.run_json("audit", "--replay", "--min-height=0", *options)
    assert report["valid"] and report["replayed"], report
    return report["end_position"]


def verify_receipt(cluster, receipt):
    path = cluster.working_directory / "receipt.json"
    path.write_text(json.dumps(receipt))
    command = [cluster.binary, "verify", "receipt", path, "--genesis", cluster.directory / "genesis.json", "--json"]
    assert json.loads(subprocess.check_output(command))["valid"]


def check_payments(cluster, names):
    """Requires that the log has exactly the payments `names`, and that it continues. Returns the new result."""
    receipts = [read_receipt(cluster, name) for name in names]
    entries = [json.loads(line) for line in cluster.run_command("feed", "--once").splitlines()]
    assert [entry["id"] for entry in entries] == [receipt["id"] for receipt in receipts]
    for stored in receipts:
        served = cluster.run_json("lookup", stored["id"])
        assert [served[field] for field in ("status", "position", "height")] == [
            "committed",
            stored["position"],
            stored["height"],
        ]
        verify_receipt(cluster, stored)
        verify_receipt(cluster, served)
    assert cluster.run_json("balance", PAYEE)["balance"] == str(sum(AMOUNTS[name] for name in names))
    [result] = cluster.submit_transfers(make_transfer(ISSUER, PAYEE, 16))
    assert (result["status"], result["position"]) == ("committed", len(names))
    cluster.run_command("compare", "--height", result["height"] + 2)
    return result


def test_recovered_log_and_its_archive_continue(cluster):
    archive_directory = cluster.directory / ARTIFACTS / "archive"
    assert read_receipt(cluster, "replaced")["position"] == read_receipt(cluster, "archived")["position"]
    assert audit_log(cluster, "--archive", archive_directory) == 2
    write_settings(cluster, archive_directory)
    assert [audit_log(cluster, "--node", name) for name in UNPRUNED_NODES] == [3] * len(UNPRUNED_NODES)
    cluster.start_nodes()
    height = check_payments(cluster, SURVIVING_PAYMENTS)["height"]

    def is_archived():
        audit = cluster.try_command("audit", "--min-height=0", "--archive", archive_directory, "--json")
        return audit.returncode == 0 and json.loads(audit.stdout)["height"] >= height

    wait_until(is_archived, "the new payment is archived")
    cluster.run_command("cluster", "down")
    assert audit_log(cluster, "--archive", archive_directory) == 4
    assert audit_log(cluster, "--archive", archive_directory / "imported") == 2
    assert [audit_log(cluster, "--node", name) for name in UNPRUNED_NODES] == [4] * len(UNPRUNED_NODES)
    # A node recovers from an unreadable snapshot, vote record or index by itself, which would hide a format change.
    for name in NODE_NAMES:
        output = cluster.read_output(name)
        assert "disk=Intact" in output and "ERROR" not in output and "cannot recover" not in output, output


def test_emptied_node_downloads_the_blocks_around_the_recovery(cluster):
    shutil.rmtree(cluster.get_data_directory(OBSERVER))
    cluster.start_nodes()
    wait_until(lambda: cluster.has_whole_log(OBSERVER), "the observer has every block")
    check_payments(cluster, SURVIVING_PAYMENTS)
    cluster.run_command("cluster", "down")
    assert audit_log(cluster, "--node", OBSERVER) == 4


@pytest.mark.parametrize(("backup_name", "entry_count"), [("backup-before-recovery", 1), ("backup-after-recovery", 2)])
def test_backup_recovers_the_cluster_again(cluster, backup_name, entry_count):
    backup_directory = cluster.directory / ARTIFACTS / backup_name
    assert audit_log(cluster, "--archive", backup_directory) == entry_count
    recover_cluster(cluster, backup_directory)
    check_payments(cluster, SURVIVING_PAYMENTS[:entry_count])
    cluster.run_command("cluster", "down")
    assert [audit_log(cluster, "--node", name) for name in NODE_NAMES] == [entry_count + 1] * len(NODE_NAMES)


def test_segments_above_the_manifest_of_an_archive_are_kept(cluster):
    """A release wrote the manifest after each segment, so a crash left an earlier one."""
    archive, backup = (cluster.directory / ARTIFACTS / name for name in ["archive", "backup-before-recovery"])
    height = cluster.run_json("audit", "--archive", archive)["height"]
    shutil.copy(backup / "manifest", archive)
    assert cluster.run_json("audit", "--archive", archive)["height"] < height
    write_settings(cluster, archive)
    shutil.rmtree(cluster.directory / "data")
    for name in NODE_NAMES:
        cluster.run_command("restore", name, "--input", backup)
    assert cluster.run_json("archive", "import", "--input", archive, "--archive=objects")["ranges"] == [[1, height]]
    assert f"reaches height {height}" in cluster.run_failing_command("recover", "--accept-risk")
    shutil.rmtree(cluster.directory / "data" / OBSERVER)
    assert cluster.run_json("restore", OBSERVER, "--input", archive)["height"] == height
    assert cluster.run_json("recover", "--accept-risk")["height"] == height
