"""Writes and unpacks the small cluster directories in tests/releases, one for each release with a new format.

    ATTESTLOG_BIN=target/release/attestlog PYTHONPATH=. .venv/bin/python tests/stored_release.py

Writing needs Debian's libfaketime. An archive holds no secret: `attestlog init` derives every key and token from SEED
again. Never rewrite the archive of a past release.
"""

import json
import math
import os
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from environment import LOOPBACK, REPOSITORY, require_library
from local_cluster import LocalCluster

from harness.cluster import wait_until

RELEASE_DIRECTORY = REPOSITORY / "tests" / "releases"
SEED = "public seed of throwaway test keys; never use it elsewhere"
NODE_NAMES = ["verifier-0", "verifier-1", "sequencer-0", "observer-0"]
ACCOUNTS = "id,currency,balance,kind\n1,KES,-5000,issuer\n254700000001,KES,5000,wallet\n254700000002,KES,0,wallet\n"
STORED_PATTERNS = ["genesis*", "tokens.toml", "gateway/gateway.toml", "nodes/*/node.toml", "data/*"]
CLOCK_OFFSET_DAYS = 365
SEALED_COMMANDS = [
    "transfer --debit 254700000001 --credit 254700000002 --amount 1200",
    "transfer --debit 254700000002 --credit 254700000001 --amount 9999",
    "open-account 254700000003 --currency KES",
    "transfer --debit 1 --credit 254700000003 --amount 300",
    "freeze 254700000003",
]
JOURNALED_COMMANDS = [
    "transfer --debit 254700000003 --credit 254700000001 --amount 1",
    "transfer --debit 254700000002 --credit 254700000001 --amount 34",
]


def initialize_directory(cluster, *options, node_names=NODE_NAMES):
    """Writes the keys, and addresses with the ports that `cluster` has reserved."""
    hosts = "".join(f"{name},{LOOPBACK}\n" for name in node_names)
    for name, text in {"seed": SEED, "hosts.csv": f"name,host\n{hosts}", "accounts.csv": ACCOUNTS}.items():
        (cluster.working_directory / name).touch(mode=0o600)
        (cluster.working_directory / name).write_text(text)
    files = ["--seed-file=seed", "--hosts=hosts.csv", "--accounts-file=accounts.csv"]
    settings = ["--submitters=0", "--worker-threads=1", "--genesis-time=2025-01-01T00:00:00Z"]
    cluster.run_command("init", *files, *settings, "--base-port", cluster.base_port, *options)


def pack_release(cluster, name, *patterns):
    """Writes the archive `name` with the cluster's state, and the paths in its directory that match `patterns`."""
    with tarfile.open(RELEASE_DIRECTORY / f"{name}.tar.xz", "x:xz") as archive:
        for path in sorted(
            path for pattern in [*STORED_PATTERNS, *patterns] for path in cluster.directory.glob(pattern)
        ):
            archive.add(path, path.relative_to(cluster.directory))


def unpack_release(cluster, archive_path, node_names=NODE_NAMES):
    """The archive's genesis replaces the one that `init` wrote with the same keys."""
    initialize_directory(cluster, "--replacement", node_names=node_names)
    with tarfile.open(archive_path) as archive:
        archive.extractall(cluster.directory)
    # Release 0.1.0 derived the same secrets, and gave its tokens another prefix.
    for path in cluster.directory.glob("*/token") if archive_path.name.startswith("0.1.0") else []:
        path.write_text("attestlog_" + path.read_text().rpartition("_")[2])


def has_files_above(cluster, height):
    """A snapshot's name is its height, and the second number in a segment's name is its last height."""

    def has_file(name, pattern, field_index):
        paths = (cluster.directory / "data" / name).glob(pattern)
        return any(int(path.stem.split("-")[field_index]) > height for path in paths)

    return all(has_file(name, "*/*.snapshot", 0) and has_file(name, "*/*.segment", 1) for name in NODE_NAMES)


def has_archived_height(archive_directory, height):
    paths = [*archive_directory.glob("segments/*.segment"), *archive_directory.glob("logs/*/blocks/*/*")]
    return any(int(path.name.split("-")[1]) >= height for path in paths)


def restart_nodes(cluster, snapshot_interval_entries):
    cluster.run_command("cluster", "down")
    for name in NODE_NAMES:
        settings = f"worker_threads = 1\n\n[tuning]\nsnapshot_interval_entries = {snapshot_interval_entries}\n"
        cluster.get_node_path(name, "node.toml").write_text(settings)
    cluster.start_nodes()


def submit_operations(cluster, commands):
    """Returns the height of the last one. Some are rejected on purpose."""
    return [json.loads(cluster.try_command(*command.split(), "--json").stdout) for command in commands][-1]["height"]


def write_release(cluster):
    """Also writes the log's entries as text, which is what later releases must read from the archive."""
    initialize_directory(cluster)
    restart_nodes(cluster, snapshot_interval_entries=1000)
    height = submit_operations(cluster, SEALED_COMMANDS)
    wait_until(lambda: has_files_above(cluster, height), "the entries are sealed and in a snapshot")
    # A restart makes the observer write its history index.
    restart_nodes(cluster, snapshot_interval_entries=10**6)
    height = submit_operations(cluster, JOURNALED_COMMANDS)
    cluster.run_command("compare", "--height", height + 2)
    entries = cluster.run_command("feed", "--once")
    cluster.run_command("cluster", "down")

    version = subprocess.check_output([cluster.binary, "--version"], text=True).split()[1]
    (RELEASE_DIRECTORY / f"{version}.jsonl").write_text(entries)
    pack_release(cluster, version)


def use_past_clock():
    """Dates the blocks of later commands back, so that a machine whose clock is behind can extend the chain."""
    os.environ.update(
        LD_PRELOAD="/usr/$LIB/faketime/libfaketime.so.1",
        FAKETIME=f"-{CLOCK_OFFSET_DAYS}d",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )


def get_past_time():
    """Returns the time, in seconds, that commands see after `use_past_clock`."""
    return time.time() - CLOCK_OFFSET_DAYS * 86_400


def resume_clock(monkeypatch, time_seconds):
    """Makes the clock of later commands continue from `time_seconds`. Returns its offset in seconds."""
    offset_seconds = math.ceil(time_seconds - time.time())
    monkeypatch.setenv("LD_PRELOAD", require_library("faketime/libfaketime.so.1", "libfaketime"))
    monkeypatch.setenv("FAKETIME", f"{offset_seconds:+d}")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    return offset_seconds


if __name__ == "__main__":
    use_past_clock()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory)) as new_cluster:
        write_release(new_cluster)
