"""Writes tests/releases/NAME-recovered.tar.xz: a log that was restored and recovered, with its archive and backups.

    ATTESTLOG_BIN=target/release/attestlog PYTHONPATH=. .venv/bin/python tests/stored_recovery.py NAME

It has the keys and needs of stored_release.py.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

from local_cluster import LocalCluster
from stored_release import (
    NODE_NAMES,
    has_archived_height,
    has_files_above,
    initialize_directory,
    pack_release,
    use_past_clock,
)

from harness.cluster import GATEWAY, wait_until

# In the cluster directory. It has `archive`, the backups, and NAME.json, the receipt of each payment.
ARTIFACTS = "artifacts"
ISSUER, PAYEE = "1", "254700000002"
# In the order of their submission. Any subset has another sum.
AMOUNTS = {"before-backup": 1, "replaced": 2, "archived": 4, "journaled": 8}
OBSERVER = "observer-0"
VERIFIERS = ["verifier-0", "verifier-1"]


def write_settings(cluster, archive_directory=None):
    """With `archive_directory`, the observer moves its blocks there."""
    for name in NODE_NAMES:
        settings = "worker_threads = 1\ntuning.snapshot_interval_entries = 1000\n"
        if archive_directory and name == OBSERVER:
            settings += f'retention = "1s"\narchive_directory = "{archive_directory}"\n'
        cluster.get_node_path(name, "node.toml").write_text(settings)


def commit_payment(cluster, name):
    """Returns its height."""
    receipt = cluster.run_json("transfer", "--debit", ISSUER, "--credit", PAYEE, "--amount", AMOUNTS[name])
    (cluster.directory / ARTIFACTS / f"{name}.json").write_text(json.dumps(receipt))
    return receipt["height"]


def recover_cluster(cluster, backup_directory):
    """Loses every disk, and follows "Back up and restore" in docs/operations.md."""
    cluster.run_command("cluster", "down")
    shutil.rmtree(cluster.directory / "data")
    for name in NODE_NAMES:
        cluster.run_command("restore", name, "--input", backup_directory)
    for name in NODE_NAMES[len(VERIFIERS) :]:
        cluster.run_command("cluster", "start", name)
    for name in VERIFIERS:
        cluster.run_command("recover", name, "--accept-risk")
    for name in [*VERIFIERS, GATEWAY]:
        cluster.run_command("cluster", "start", name)
    wait_until(lambda: all(cluster.get_status(name).get("voting") for name in VERIFIERS), "the verifiers vote")
    cluster.run_command("cluster", "up")


def write_recovered_log(cluster, name):
    directory = cluster.directory / ARTIFACTS
    initialize_directory(cluster, "--id-window-after=5s", "--id-window-before=2s")
    directory.mkdir()
    write_settings(cluster)
    cluster.start_nodes()
    height = commit_payment(cluster, "before-backup")
    wait_until(lambda: has_files_above(cluster, height), "the payment is sealed and in a snapshot")
    cluster.run_command("backup", VERIFIERS[0], "--output", directory / "backup-before-recovery")
    commit_payment(cluster, "replaced")

    write_settings(cluster, directory / "archive")
    recover_cluster(cluster, directory / "backup-before-recovery")
    height = commit_payment(cluster, "archived")
    wait_until(lambda: has_archived_height(directory / "archive", height), "the payment is archived", 300)
    cluster.run_command("backup", VERIFIERS[0], "--output", directory / "backup-after-recovery")
    cluster.run_command("compare", "--height", commit_payment(cluster, "journaled") + 2)
    cluster.run_command("cluster", "down")
    # The test names the archive directory again.
    write_settings(cluster)
    pack_release(cluster, f"{name}-recovered", ARTIFACTS)


if __name__ == "__main__":
    use_past_clock()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory)) as new_cluster:
        write_recovered_log(new_cluster, sys.argv[1])
