"""Seeded sequences of wipes, restores and epoch changes while a bucket fails, on real processes that prune under load.

Throughout, no node may delete a block that it has not read whole and intact from both buckets, and no server may call a
committed id `expired` or `unknown`. Each fault must show in a status and in the metric of the alerts, and must be
repaired without an operator. At the end every node is destroyed, and the cluster is restored from one bucket.

A seed fixes the steps and their arguments, but not the timing. The seeds 2N and 2N + 1 together have every fault.
ATTESTLOG_ARCHIVE_SEEDS selects the seeds, as a list with commas.
"""

import json
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from archive_faults import ReadTracker, flip_bit, forge_false_index, get_object_heights
from local_cluster import make_transfer, start_cluster
from retention_settings import format_retention, parse_heights
from s3_server import READER, WRITER
from test_archives import list_conditions

from harness.cluster import GATEWAY, HarnessError, wait_until

SEEDS = [int(seed) for seed in os.environ.get("ATTESTLOG_ARCHIVE_SEEDS", "0,1").split(",")]
CONDITIONS_BY_FAULT = {
    "down": "unreachable",
    "slow": "slow",
    "full": "unwritable",
    "corrupt_new_objects": "damaged",
    "missing_object": "incomplete",
    "corrupt_object": "damaged",
    "false_index": "damaged",
    "another_log": "foreign",
}
# The others would destroy the only copies of pruned blocks.
FAULTS_OF_BOTH_BUCKETS = ["down", "slow", "full", "corrupt_new_objects", "another_log"]
WRITERS = ["observer-0", "sequencer-0"]
OPTIONS = ["--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=100"]
ID_WINDOW = ["--id-window-after=4s", "--id-window-before=1s"]
SETTINGS = "worker_threads = 1\ntuning.snapshot_interval_entries = 300\ntuning.max_replay_entries = 2000\n"
OPENING_BALANCE, PAYER, PAYEE = 1_000_000, 1, 2
TIMEOUT = 120


@contextmanager
def repeat_in_background(action, interval_seconds):
    is_stopped = threading.Event()

    def repeat_action():
        while not is_stopped.wait(interval_seconds):
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
            future.result()


class FaultSequence:
    def __init__(self, cluster, s3, monkeypatch, generator):
        self.cluster, self.s3, self.monkeypatch, self.generator = cluster, s3, monkeypatch, generator
        self.buckets = [s3.create_bucket(name) for name in ["first", "second"]]
        self.tracker = ReadTracker()
        s3.filter_reply = self.tracker.filter_reply
        # Each is a transfer and its result, in the order of the log.
        self.payments = []
        self.sealed_heights, self.disk_lock, self.deleted_count = {}, threading.Lock(), 0

    # Access to the cluster

    def send_request(self, server, path, body=None, timeout=20):
        client = self.cluster.create_client(server, timeout)
        with closing(client.connection):
            return client.send_request(path, body)

    def start_nodes(self, *names):
        for name in names:
            self.monkeypatch.setenv("AWS_ACCESS_KEY_ID", WRITER if name in WRITERS else READER)
            self.monkeypatch.setenv("AWS_USER_AGENT", name)
            self.cluster.run_command("cluster", "start", name)
        self.monkeypatch.setenv("AWS_USER_AGENT", "operator")

    def empty_disk(self, name):
        with self.disk_lock:
            shutil.rmtree(self.cluster.directory / "data" / name)
            self.sealed_heights.pop(name, None)
            self.tracker.forget_node(name)

    def wait_for_statuses(self, condition, description):
        def is_met():
            return all(condition(name, self.cluster.get_status(name)) for name in self.cluster.node_names)

        wait_until(is_met, description, TIMEOUT)

    def wait_until_voting(self):
        self.wait_for_statuses(
            lambda name, status: status.get("ready") and (status["voting"] or not self.cluster.stakes[name]),
            "every node is ready, and every verifier votes",
        )
        payment_count = len(self.payments)
        wait_until(lambda: len(self.payments) > payment_count, "a payment commits", TIMEOUT)

    def wait_until_repaired(self):
        self.wait_for_statuses(
            lambda name, status: status.get("history_safe") and not list_conditions(self.cluster, name),
            "every node is history_safe, and finds both buckets whole",
        )

    def wait_until_pruned(self):
        """Returns the count of the payments that no node holds any more."""
        payment_count = wait_until(lambda: len(self.payments), "a payment commits", TIMEOUT)
        height = self.payments[payment_count - 1][1]["height"]
        self.wait_for_statuses(
            lambda _, status: status.get("ready") and status["history_start_height"] > height,
            f"every node has pruned height {height}",
        )
        return payment_count

    def list_block_objects(self, bucket):
        return sorted(
            (url for url in self.s3.list_objects(bucket) if "/blocks/" in url),
            key=lambda url: get_object_heights(url).start,
        )

    def submit_payments(self):
        transfers = [make_transfer(PAYER, PAYEE, 1) for _ in range(5)]
        status_code, reply = self.send_request(GATEWAY, "/v1/transfers", {"transfers": transfers})
        pairs = zip(transfers, reply["results"], strict=True) if status_code == 200 else []
        self.payments.extend(pair for pair in pairs if pair[1]["status"] == "committed")

    # Checks

    def list_sealed_heights(self, name):
        paths = (self.cluster.directory / "data" / name).glob("segments/*.segment")
        return {height for path in paths for height in parse_heights(path.name)}

    def check_deletions(self):
        for name in self.cluster.node_names:
            with self.disk_lock:
                # One listing can miss both the inputs and the output of a merge.
                heights = self.list_sealed_heights(name) | self.list_sealed_heights(name)
                deleted, self.sealed_heights[name] = self.sealed_heights.get(name, set()) - heights, heights
                self.deleted_count += len(deleted)
                for bucket in self.buckets if deleted else []:
                    unread = sorted(deleted - self.tracker.list_read_heights(name, bucket))
                    assert not unread, f"{name} deleted heights {unread[0]} to {unread[-1]} unread from {bucket}"

    def is_found(self, server, payment, timeout=20):
        transfer, result = payment
        status_code, reply = self.send_request(server, f"/v1/transfers/{transfer['id']}", timeout=timeout)
        if status_code != 200 or reply["status"] == "pending":
            return False
        assert (reply["status"], reply.get("position")) == ("committed", result["position"]), f"{server}: {reply}"
        return True

    def is_retry_answered(self, payment, timeout=20):
        transfer, result = payment
        status_code, reply = self.send_request(GATEWAY, "/v1/transfers", {"transfers": [transfer]}, timeout)
        if status_code != 200 or (retry := reply["results"][0])["status"] == "pending":
            return False
        assert (retry["status"], retry.get("position")) == ("committed", result["position"]), retry
        return True

    def sample_payments(self):
        """Includes the first, whose object the faults damage."""
        payments = self.payments[:]
        return payments[:: max(1, len(payments) // 4)]

    def check_answers(self):
        """A server may fail to answer, but must not answer wrongly."""
        payments = self.sample_payments()
        with ThreadPoolExecutor(16) as executor:
            servers = self.cluster.server_names
            futures = [executor.submit(self.is_found, server, it, 3) for server in servers for it in payments]
            futures += [executor.submit(self.is_retry_answered, payment, 3) for payment in payments]
        for future in futures:
            future.result()

    def wait_for_answers(self):
        for payment in self.sample_payments():
            wait_until(lambda payment=payment: self.is_retry_answered(payment), f"the retry of {payment}", TIMEOUT)
            for server in self.cluster.server_names:
                wait_until(lambda it=(server, payment): self.is_found(*it), f"{server} finds {payment}", TIMEOUT)

    def is_reported(self, bucket, condition):
        return any(
            f"archive {bucket} is {condition}:" in json.dumps(self.cluster.get_status(name).get("problems"))
            and (bucket, condition) in list_conditions(self.cluster, name)
            for name in self.cluster.node_names
        )

    # Faults

    def begin_fault(self, fault, bucket):
        """Returns the function that ends it. Damage stays until a writer has repaired it."""
        if fault == "corrupt_new_objects":
            self.tracker.corrupt_heights[bucket] = get_object_heights(self.list_block_objects(bucket)[-1]).stop
            return lambda: self.tracker.corrupt_heights.pop(bucket)
        if fault == "another_log":
            url = f"{bucket}/archive.json"
            content = self.s3.read_object(url)
            self.s3.write_object(url, json.dumps(json.loads(content) | {"cluster_id": "ab" * 32}).encode())
            return lambda: self.s3.write_object(url, content)
        is_outage = fault in ("down", "slow", "full")
        # A full bucket keeps the damage from being repaired before it was seen.
        self.s3.set_fault(bucket, fault if is_outage else "full")
        for url in [] if is_outage else self.list_block_objects(bucket):
            if (
                self.payments[0][1]["height"] in get_object_heights(url)
                and self.tracker.intact_contents.get(url) != b""
            ):
                self.damage_object(fault, url)
        return lambda: self.s3.set_fault(bucket, None)

    def damage_object(self, fault, url):
        content = self.tracker.intact_contents.setdefault(url, self.s3.read_object(url))
        if fault == "corrupt_object":
            return self.s3.write_object(url, flip_bit(content))
        if fault == "false_index":
            false_url, false_content = forge_false_index(url, content)
            self.tracker.intact_contents[false_url] = b""
            self.s3.write_object(false_url, false_content)
        self.s3.delete_object(url)

    # The operator's steps

    def wipe_node(self, name, _):
        self.cluster.kill_nodes(name)
        self.empty_disk(name)
        self.start_nodes(name)

    def restore_node(self, name, intact_buckets):
        self.cluster.kill_nodes(name)
        self.empty_disk(name)
        self.cluster.run_command("restore", name, "--input", intact_buckets[0])
        self.start_nodes(name)

    def change_epoch(self, *_):
        # With 3 or 4 each, no verifier has a third of the stake.
        name = self.generator.choice(self.cluster.list_names("verifier"))
        stakes = {node["name"]: node["stake"] for node in self.cluster.run_json("epoch", "status")["nodes"]}
        self.cluster.run_command("cluster", "set-stake", name, 7 - stakes[name], f"--timeout={TIMEOUT}s")

    def crash_nodes(self, *_):
        self.cluster.kill_nodes(*self.cluster.node_names)
        self.start_nodes(*self.cluster.node_names)

    def restore_cluster(self):
        """Follows docs/disaster-recovery.md. Returns the last height that survives."""
        cluster = self.cluster
        cluster.kill_nodes(*cluster.server_names)
        last_heights = {bucket: get_object_heights(self.list_block_objects(bucket)[-1])[-1] for bucket in self.buckets}
        bucket = max(self.buckets, key=last_heights.get)
        (cluster.directory / "epochs.bin").unlink(missing_ok=True)
        for name in cluster.node_names:
            self.empty_disk(name)
            assert cluster.run_json("restore", name, "--input", bucket)["height"] == last_heights[bucket]
        cluster.run_command("recover", "--accept-risk")
        self.start_nodes(*cluster.server_names)
        return last_heights[bucket]

    def run_fault(self, fault):
        has_both = fault in FAULTS_OF_BOTH_BUCKETS and self.generator.random() < 0.5
        buckets = self.generator.sample(self.buckets, 1 + has_both)
        intact_buckets = [bucket for bucket in self.buckets if bucket not in buckets]
        steps = [self.generator.choice([self.change_epoch, self.crash_nodes])]
        steps.append(self.generator.choice([self.wipe_node, *([self.restore_node] if intact_buckets else [])]))
        self.generator.shuffle(steps)
        name = self.generator.choice(self.cluster.node_names)
        print(fault, buckets, [step.__name__ for step in steps], name)
        end_functions = [self.begin_fault(fault, bucket) for bucket in buckets]
        condition = CONDITIONS_BY_FAULT[fault]
        for bucket in buckets:
            wait_until(lambda bucket=bucket: self.is_reported(bucket, condition), f"{bucket} is {condition}", TIMEOUT)
        for step in steps:
            step(name, intact_buckets)
            self.check_answers()
            self.wait_until_voting()
        self.check_answers()
        for end_fault in end_functions:
            end_fault()
        self.wait_until_repaired()
        self.wait_for_answers()

    def run_steps(self, faults):
        cluster = self.cluster
        cluster.run_command("cluster", "down")
        for name in cluster.node_names:
            settings = format_retention("1s", self.buckets, is_writer=name in WRITERS) + SETTINGS
            cluster.get_node_path(name, "node.toml").write_text(settings + 'archive_snapshot_interval = "10s"\n')
        self.start_nodes(*cluster.server_names)
        with repeat_in_background(self.check_deletions, 0.1), repeat_in_background(self.submit_payments, 0.05):
            self.wait_until_pruned()
            for fault in faults:
                self.run_fault(fault)
            pruned_count = self.wait_until_pruned()
        assert self.deleted_count > 0
        height = self.restore_cluster()
        self.payments = [payment for payment in self.payments if payment[1]["height"] <= height]
        assert len(self.payments) >= pruned_count, "the restore lost an archived payment"

        def read_balance():
            status_code, account = self.send_request(GATEWAY, f"/v1/accounts/{PAYEE}")
            return status_code == 200 and int(account["balance"])

        balance = wait_until(read_balance, "the restored cluster answers", TIMEOUT)
        assert balance >= OPENING_BALANCE + len(self.payments)
        self.wait_for_answers()
        assert read_balance() == balance, "a retry paid again"
        with repeat_in_background(self.check_deletions, 0.1), repeat_in_background(self.submit_payments, 0.05):
            self.wait_until_voting()
            self.wait_until_repaired()
        for bucket in self.buckets:
            assert cluster.run_json("audit", "--archive", bucket, "--replay")["valid"]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", SEEDS)
def test_failing_buckets_lose_no_block_and_give_no_wrong_answer(tmp_path, s3_server, monkeypatch, seed):
    faults = random.Random(seed // 2).sample(list(CONDITIONS_BY_FAULT), len(CONDITIONS_BY_FAULT))[seed % 2 :: 2]
    with start_cluster(tmp_path, *OPTIONS, *ID_WINDOW, "--stakes=3,3,3,3") as cluster:
        try:
            FaultSequence(cluster, s3_server, monkeypatch, random.Random(seed)).run_steps(faults)
        except (AssertionError, HarnessError) as error:
            fields = ["ready", "voting", "height", "history_start_height", "history_safe", "problems"]
            for name in cluster.node_names:
                error.add_note(f"{name}: {list(map(cluster.get_status(name).get, fields))}")
            raise
