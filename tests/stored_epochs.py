"""Writes tests/releases/NAME-killed.tar.xz: a cluster with holds, keys and several epochs that was killed under load.

    ATTESTLOG_BIN=target/release/attestlog PYTHONPATH=. .venv/bin/python tests/stored_epochs.py NAME

It has the keys and needs of stored_release.py. Its epochs change only stakes, so that the seed derives every key.
"""

import itertools
import json
import os
import signal
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from local_cluster import LocalCluster
from operation_requests import send_operations, submit_operations
from stored_release import (
    get_past_time,
    has_files_above,
    initialize_directory,
    pack_release,
    restart_nodes,
    use_past_clock,
)

from harness.cluster import wait_until

# In the cluster directory. It has the time of the kill, and each request and its result by idempotency key.
RECORD_NAME = "record.json"
BACKUP_NAME = "backup"
ISSUER, PAYER, PAYEE = "1", "254700000001", "254700000002"
LAST_EPOCH = 3
HOLD_AMOUNT, CAPTURED_AMOUNT = 100, 40
CLIENT_COUNT = 8
KILL_AFTER_RESULTS = 200


def commit_operation(cluster, record, key, **operation):
    [result] = submit_operations(cluster, operation, key=key)
    assert result["status"] == "committed", result
    record["requests"][key], record["results"][key] = operation, result
    return result


def write_holds(cluster, record, epoch):
    """Leaves one open, one captured and one voided hold. Returns the last height."""
    hold = {"kind": "hold", "debit": PAYER, "credit": PAYEE, "amount": HOLD_AMOUNT, "timeout_seconds": 3600}
    _, captured_id, voided_id = (
        commit_operation(cluster, record, f"hold-{epoch}-{index}", **hold)["id"] for index in range(3)
    )
    commit_operation(cluster, record, f"capture-{epoch}", kind="capture", hold_id=captured_id, amount=CAPTURED_AMOUNT)
    return commit_operation(cluster, record, f"void-{epoch}", kind="void", hold_id=voided_id)["height"]


def kill_under_load(cluster, record):
    pids = cluster.get_pids()

    def send_payments(client_index):
        with suppress(OSError, HTTPException):
            for index in itertools.count():
                key = f"payment-{client_index}-{index}"
                record["requests"][key] = {"kind": "transfer", "debit": ISSUER, "credit": PAYEE, "amount": 1}
                status_code, reply = send_operations(cluster, record["requests"][key], key=key)
                assert status_code == 200 and reply["results"][0]["status"] == "committed", reply
                [record["results"][key]] = reply["results"]

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = pool.map(send_payments, range(CLIENT_COUNT))
        try:
            wait_until(lambda: len(record["results"]) >= KILL_AFTER_RESULTS, "the load runs")
        finally:
            for signal_number, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), pids.values()):
                os.kill(pid, signal_number)
        list(clients)
    record["kill_time_seconds"] = get_past_time()


def write_archive(cluster, name):
    record = {"requests": {}, "results": {}}
    initialize_directory(cluster)
    restart_nodes(cluster, snapshot_interval_entries=1000)
    for epoch in range(LAST_EPOCH):
        height = write_holds(cluster, record, epoch)
        # Epochs 0 and 1 start before the last snapshot, and a restart must replay the later ones.
        if epoch == 1:
            wait_until(lambda height=height: has_files_above(cluster, height), "the holds are sealed and in a snapshot")
            restart_nodes(cluster, snapshot_interval_entries=10**6)
        cluster.run_command("cluster", "set-stake", f"verifier-{epoch % 2}", epoch + 2)
    write_holds(cluster, record, LAST_EPOCH)
    cluster.run_command("backup", "verifier-0", "--output", cluster.directory / BACKUP_NAME)
    kill_under_load(cluster, record)
    (cluster.directory / RECORD_NAME).write_text(json.dumps(record))
    pack_release(cluster, f"{name}-killed", RECORD_NAME, BACKUP_NAME)


if __name__ == "__main__":
    use_past_clock()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory)) as new_cluster:
        write_archive(new_cluster, sys.argv[1])
