"""Writes tests/releases/VERSION-killed.tar.xz: a cluster that was killed under load, and what its tools had written.

    ATTESTLOG_BIN=target/release/attestlog PYTHONPATH=. .venv/bin/python tests/stored_crash.py

It has the keys and needs of stored_release.py, and also needs PostgreSQL.
"""

import json
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from environment import reserve_ports
from local_cluster import LocalCluster
from postgres_server import PostgresServer, find_program
from stored_release import (
    CLOCK_OFFSET_DAYS,
    NODE_NAMES,
    has_archived_height,
    initialize_directory,
    pack_release,
    use_past_clock,
)

from harness.cluster import wait_until

# A subdirectory of the cluster directory.
ARTIFACTS = "artifacts"
PAYROLL = "debit,credit,amount\n1,254700000001,700\n1,254700000002,800\n"
CLIENT_COUNT = 8
KILL_AFTER_PAYMENTS = 200


def write_artifacts(cluster, postgres_server):
    directory = cluster.directory / ARTIFACTS
    (directory / "payroll.csv").write_text(PAYROLL)
    cluster.run_command("import", "transfers", directory / "payroll.csv")
    receipt = cluster.run_command("transfer", "--debit=254700000001", "--credit=254700000002", "--amount=12", "--json")
    (directory / "receipt.json").write_text(receipt)
    (directory / "balance.json").write_text(cluster.run_command("balance", "254700000002", "--json"))
    cluster.run_command("feed", "--once", "--output", directory / "feed.jsonl")
    cluster.run_command("sink", "--once", "--database", postgres_server.url)
    dump = subprocess.check_output([find_program("pg_dump"), "--inserts", "--no-owner", postgres_server.url], text=True)
    statements = [line for line in dump.splitlines() if line and not line.startswith(("--", "SET ", "SELECT ", "\\"))]
    (directory / "sink.sql").write_text("\n".join(statements))
    height = json.loads(receipt)["height"] + 1
    wait_until(lambda: has_archived_height(directory / "archive", height), "the observer has archived the entries", 300)
    cluster.run_command("backup", "verifier-0", "--output", directory / "backup")


def kill_under_load(cluster):
    """Returns every result that the gateway gave."""
    results, pids = [], cluster.get_pids()

    def send_payments(client_index):
        with suppress(Exception):
            for index in range(10**6):
                # The clock is faked, and ids need its time.
                time_digits = f"{time.time_ns() // 10**6 - CLOCK_OFFSET_DAYS * 86_400_000:012x}"
                transfer_id = f"{time_digits[:8]}-{time_digits[8:]}-7000-80{client_index:02x}-{index:012x}"
                transfer = {"id": transfer_id, "debit": "1", "credit": "254700000002", "amount": "1"}
                [result] = cluster.submit_transfers(transfer)
                results.append({name: result[name] for name in ("id", "status", "position")})

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        pool.map(send_payments, range(CLIENT_COUNT))
        wait_until(lambda: len(results) >= KILL_AFTER_PAYMENTS, "the load runs")
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids.values():
                os.kill(pid, signal_number)
    return results


def write_crash(cluster, postgres_server):
    initialize_directory(cluster, "--id-window-after=5s", "--id-window-before=2s")
    (cluster.directory / ARTIFACTS).mkdir()
    settings = dict.fromkeys(NODE_NAMES, "worker_threads = 1\ntuning.snapshot_interval_entries = 1000\n")
    retention = f'retention = "1s"\narchive_directory = "{cluster.directory / ARTIFACTS / "archive"}"\n'
    for name, text in (settings | {"observer-0": settings["observer-0"] + retention}).items():
        cluster.get_node_path(name, "node.toml").write_text(text)
    cluster.start_nodes()
    write_artifacts(cluster, postgres_server)
    (cluster.directory / ARTIFACTS / "results.json").write_text(json.dumps(kill_under_load(cluster)))
    # The test names the archive directory again.
    cluster.get_node_path("observer-0", "node.toml").write_text(settings["observer-0"])

    version = subprocess.check_output([cluster.binary, "--version"], text=True).split()[1]
    pack_release(cluster, f"{version}-killed", ARTIFACTS)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory() as database_directory,
        reserve_ports() as database_port,
        LocalCluster(Path(directory)) as new_cluster,
    ):
        server = PostgresServer(Path(database_directory), database_port)
        server.start_server()
        new_cluster.callback(server.crash_server)
        use_past_clock()
        write_crash(new_cluster, server)
