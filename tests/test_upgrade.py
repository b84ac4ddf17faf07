"""The upgrade of a cluster of release 0.1.0 that was killed under load. stored_crash.py wrote it."""

import json
import shutil
import subprocess
import time

import pytest
from local_cluster import LocalCluster, make_transfer
from stored_crash import ARTIFACTS
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, unpack_release

from harness.cluster import wait_until

VERIFIERS = ["verifier-0", "verifier-1"]
# Of the version in the manifest's trailer.
VERSION_OFFSET = -40
# Many view timeouts and idle blocks.
OBSERVATION_SECONDS = 3


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / "0.1.0-killed.tar.xz")
        cluster.callback(cluster.try_command, "cluster", "down")
        yield cluster


def read_versions(cluster):
    return [(cluster.directory / "data" / name / "manifest").read_bytes()[VERSION_OFFSET] for name in NODE_NAMES]


def read_entries(cluster):
    return [json.loads(line) for line in cluster.run_command("feed", "--once").splitlines()]


def audit_disk(cluster, *options):
    report = cluster.run_json("audit", "--replay", "--min-height=0", *options)
    assert report["valid"] and report["replayed"]
    return report["end_position"]


def check_log(cluster, min_entry_count):
    """Checks the payments of the killed load, and that the log continues."""
    entries = read_entries(cluster)
    assert len(entries) >= min_entry_count
    for result in json.loads((cluster.directory / ARTIFACTS / "results.json").read_text()):
        assert (entries[result["position"]]["id"], entries[result["position"]]["status"]) == (result["id"], "committed")
    [paid] = cluster.submit_transfers(make_transfer(1, 254700000001, 5))
    assert paid["status"] == "committed"
    cluster.run_command("compare", "--height", paid["height"] + 2)
    assert cluster.read_block(paid["height"])["header"].startswith("02")
    for name in NODE_NAMES:
        output = cluster.read_output(name)
        assert output.count("disk=Intact") == output.count("opened the log") and "ERROR" not in output, output
    return entries


def test_locked_blocks_become_final_in_their_own_format(cluster):
    final_entry_count = max(audit_disk(cluster, "--node", name) for name in VERIFIERS)
    cluster.start_nodes()
    carried_entry = check_log(cluster, final_entry_count + 1)[final_entry_count]
    assert cluster.read_block(carried_entry["height"])["header"].startswith("01")
    assert read_versions(cluster) == [2] * len(NODE_NAMES)

    hold = {"kind": "hold", **make_transfer(254700000001, 254700000002, 9), "timeout_seconds": 600}
    capture = {"kind": "capture", "id": make_transfer(0, 0, 0)["id"], "hold_id": hold["id"], "amount": "4"}
    results = cluster.fetch_json("/v1/operations", {"operations": [hold, capture]})["results"]
    assert [result["status"] for result in results] == ["committed"] * 2
    assert cluster.run_json("history", 254700000001)["entries"][-1]["released_amount"] == "5"
    cluster.run_command("compare", "--height", results[1]["height"] + 2)
    cluster.run_command("cluster", "down")
    assert audit_disk(cluster, "--node=verifier-0") > results[1]["position"]


def test_no_disk_is_migrated_without_a_quorum(cluster):
    names = [name for name in NODE_NAMES if name != "verifier-1"]
    for name in names:
        cluster.run_command("cluster", "start", name)
    wait_until(lambda: "handshake" in str(cluster.fetch_status("verifier-0")["problems"]), "verifier-0 asks its peers")
    time.sleep(OBSERVATION_SECONDS)
    cluster.run_command("cluster", "down")
    assert read_versions(cluster) == [1] * len(NODE_NAMES)
    cluster.start_nodes()
    check_log(cluster, 0)


def test_kills_during_the_upgrade_lose_nothing(cluster):
    """Each round is killed as soon as one more disk is migrated."""
    while (migrated_count := read_versions(cluster).count(2)) < len(NODE_NAMES):
        nodes = [cluster.start_command("node", "--name", name) for name in NODE_NAMES]
        wait_until(lambda: read_versions(cluster).count(2) > migrated_count, "a disk is migrated")
        for node in nodes:
            node.kill()
        for node in nodes:
            node.wait()
    cluster.start_nodes()
    check_log(cluster, 0)


def test_files_and_tables_of_the_tools_continue(cluster, postgres_server):
    artifacts, genesis = cluster.directory / ARTIFACTS, cluster.directory / "genesis.json"
    assert audit_disk(cluster, "--archive", artifacts / "archive") == 3
    assert audit_disk(cluster, "--archive", artifacts / "backup") == 3
    shutil.rmtree(cluster.directory / "data" / "observer-0")
    cluster.run_command("restore", "observer-0", "--input", artifacts / "backup")
    cluster.start_nodes()
    cluster.submit_transfers(make_transfer(1, 254700000001, 5))

    for kind in ("receipt", "balance"):
        command = [cluster.binary, "verify", kind, artifacts / f"{kind}.json", "--genesis", genesis, "--json"]
        assert json.loads(subprocess.check_output(command))["valid"]

    cluster.run_command("import", "transfers", artifacts / "payroll.csv")
    entries = read_entries(cluster)
    assert [entry["position"] for entry in entries if entry["amount"] in ("700", "800")] == [0, 1]

    old_text = (artifacts / "feed.jsonl").read_text()
    cluster.run_command("feed", "--once", "--output", artifacts / "feed.jsonl")
    new_text = (artifacts / "feed.jsonl").read_text()
    assert new_text.startswith(old_text)
    assert [json.loads(line)["id"] for line in new_text.splitlines()] == [entry["id"] for entry in entries]

    postgres_server.run_query((artifacts / "sink.sql").read_text())
    cluster.run_command("sink", "--once", "--database", postgres_server.url)
    rows = postgres_server.run_query("SELECT id, currency, origin FROM attestlog_entries ORDER BY position")
    assert rows == [f"{entry['id']},{entry['currency'] or ''},{entry.get('origin', '')}" for entry in entries]
    wait_until(lambda: cluster.has_whole_log("observer-0"), "the restored observer catches up")
