"""Every node prunes into two buckets, and the first day stays readable."""

import csv
import json
import re
import shutil
from datetime import datetime

from local_cluster import make_transfer, start_cluster
from retention_settings import format_retention, list_block_objects, parse_heights
from s3_server import READER, WRITER
from test_history_gate import SHORT_ID_WINDOW, commit_new_transfer
from test_membership import copy_client_files, verify_offline

from harness.cluster import GATEWAY, wait_until

OPTIONS = ["--sequencers=1", "--verifiers=4", "--observers=1", "--accounts=100", *SHORT_ID_WINDOW]
TUNING = "tuning.snapshot_interval_entries = 500\ntuning.max_replay_entries = 1000\n"
WRITERS = ["observer-0", "sequencer-0"]


def configure_nodes(cluster, format_settings):
    cluster.run_command("cluster", "down")
    for name in cluster.node_names:
        cluster.get_node_path(name, "node.toml").write_text(f"worker_threads = 1\n{format_settings(name)}{TUNING}")


def wait_until_pruned(cluster, height, names):
    def has_pruned():
        cluster.submit_transfers(*[make_transfer(3, 4, 1) for _ in range(50)])
        statuses = [cluster.get_status(name) for name in names]
        return all(status.get("ready") and status["history_start_height"] > height for status in statuses)

    wait_until(has_pruned, f"{names} have pruned height {height}", 180)


def list_conditions(cluster, name):
    text = cluster.send_raw_request(name, "/metrics")[2].decode()
    return set(re.findall(r'^attestlog_archive_problem\{archive="(.*)",condition="(\w+)"\} 1$', text, re.MULTILINE))


def read_timestamp_us(cluster, height):
    timestamp = datetime.fromisoformat(cluster.read_block(height, "observer-0")["timestamp"])
    return int(timestamp.replace(microsecond=0).timestamp()) * 10**6 + timestamp.microsecond


def check_first_payment(cluster, offline, payment, result, servers):
    checkpoint = f"--checkpoint={cluster.run_json('epoch', 'status')['checkpoint']}"
    for server in servers:

        def look_up_payment(server=server):
            status_code, reply = cluster.send_request(f"/v1/transfers/{payment['id']}", server=server)
            assert status_code == 503 or reply["status"] == "committed", reply
            return status_code == 200 and reply

        receipt = wait_until(look_up_payment, f"{server} finds the payment")
        assert (receipt["height"], receipt["position"]) == (result["height"], result["position"])
        verification = verify_offline(offline, receipt, checkpoint)
        assert verification.returncode == 0, verification.stderr

    def retry_payment():
        (retry,) = cluster.submit_transfers(payment)
        return retry["status"] != "pending" and retry

    assert wait_until(retry_payment, "the retry is answered")["position"] == result["position"]


def check_archived_period(cluster, payment, result, closing):
    history = wait_until(lambda: cluster.send_request("/v1/accounts/1/history")[1].get("entries"), "a history arrives")
    assert [entry["id"] for entry in history if entry["status"] == "committed"] == [payment["id"]]
    assert cluster.run_json("cutoff", closing)["height"] == result["height"]
    cluster.run_command("export", "transfers", "--to", closing, "--output=transfers.csv")
    cluster.run_command("export", "balances", "--at", closing, "--output=balances.csv")
    transfers, balances = [
        list(csv.DictReader((cluster.working_directory / name).read_text().splitlines()))
        for name in ["transfers.csv", "balances.csv"]
    ]
    assert transfers[-1]["id"] == payment["id"]
    assert {row["id"]: row["balance"] for row in balances}["2"] == "1000001"
    entries = [json.loads(line) for line in cluster.run_command("feed", "--once").splitlines()]
    assert [entry["position"] for entry in entries] == list(range(len(entries)))
    assert entries[result["position"]]["id"] == payment["id"]


def test_first_payment_outlasts_pruning_new_keys_a_wipe_and_a_new_observer(tmp_path, s3_server, monkeypatch):
    buckets = [s3_server.create_bucket(name) for name in ["first", "second"]]
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        configure_nodes(cluster, lambda name: format_retention("1s", buckets, name in WRITERS))
        for name in WRITERS:
            cluster.run_command("cluster", "start", name)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", READER)
        cluster.run_command("cluster", "up")
        offline = copy_client_files(cluster, "offline", "genesis.json")
        payment, result = commit_new_transfer(cluster)
        closing = cluster.read_block(result["height"])["timestamp"]
        wait_until_pruned(cluster, result["height"], cluster.node_names)
        check_first_payment(cluster, offline, payment, result, [GATEWAY, "verifier-0"])

        for name in cluster.node_names:
            monkeypatch.setenv("AWS_ACCESS_KEY_ID", WRITER if name in WRITERS else READER)
            cluster.run_command("cluster", "rekey", name)
        keys = {node["public_key"] for node in cluster.run_json("epoch", "status")["nodes"]}
        assert not keys & {node["public_key"] for node in cluster.genesis["nodes"]}
        last_height = commit_new_transfer(cluster, 3, 4)[1]["height"]
        wait_until_pruned(cluster, last_height, cluster.node_names)
        check_first_payment(cluster, offline, payment, result, [GATEWAY, "verifier-0"])
        check_archived_period(cluster, payment, result, closing)

        monkeypatch.setenv("AWS_ACCESS_KEY_ID", READER)
        cluster.kill_nodes("verifier-1")
        shutil.rmtree(cluster.get_data_directory("verifier-1"))
        cluster.run_command("cluster", "start", "verifier-1")
        (observer,) = cluster.run_json("cluster", "add", "--role=observer")["names"]
        del cluster.addresses
        wait_until(lambda: cluster.get_status("verifier-1").get("voting"), "the wiped verifier votes")
        for name in ["verifier-1", observer]:
            wait_until(lambda name=name: cluster.get_status(name).get("history_safe"), f"{name} is safe")
            assert cluster.fetch_status(name)["history_start_height"] > last_height
            # A node records each object that it has read whole.
            records = cluster.get_data_directory(name).glob("archives/*/logs/*/blocks/*")
            names = [line for path in records for line in path.read_text().splitlines() if line]
            assert all(parse_heights(name).stop > last_height for name in names)
        assert cluster.fetch_json("/v1/accounts/2", server=observer)["balance"] == "1000001"
        check_first_payment(cluster, offline, payment, result, ["verifier-1", observer])
        for bucket in buckets:
            assert offline.run_json("audit", "--archive", bucket)["valid"]


def test_writer_mends_its_archive_from_a_peer_and_archives_the_last_state_of_each_interval(tmp_path):
    archive, writer = tmp_path / "archive", "verifier-0"
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        settings = f'retention = "1s"\narchive_directory = "{archive}"\narchive_snapshot_interval = "2s"\n'
        configure_nodes(cluster, lambda name: settings if name == writer else "")
        cluster.run_command("cluster", "up")
        height = commit_new_transfer(cluster)[1]["height"]
        wait_until_pruned(cluster, height + 20, [writer])
        with cluster.pause_process(writer):
            lost_paths = list_block_objects(archive, height)
            for path in lost_paths:
                path.unlink()
        assert lost_paths
        wait_until(lambda: list_block_objects(archive, height), "the writer has replaced the object")
        wait_until(lambda: not list_conditions(cluster, writer), "the archive is whole")
        assert cluster.run_json("audit", "--archive", archive)["valid"]

        def has_last_state_of_an_interval():
            names = [path.name for path in archive.glob("logs/*/snapshots/*") if "#" not in path.name]
            snapshots = [map(int, name.split(".")[0].split("-")) for name in names]
            return any(
                read_timestamp_us(cluster, height + 1) // 2_000_000 > timestamp_us // 2_000_000
                for timestamp_us, height in snapshots
            )

        wait_until(has_last_state_of_an_interval, "a snapshot ends an interval")
