"""Runs a local attestlog cluster as separate processes, sends payments, and checks them against the log."""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from case_support import BASE_PORT, create_hex_id, find_binary, poll_until, run_program

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(self, root, binary):
        self.root, self.binary, self.path = Path(root), binary, Path(root) / "cluster"
        self.urls, self.token = {}, None

    def run_command(self, *arguments, check=True, timeout=120, directory=None, environment=None):
        command = [self.binary, *arguments, "--dir", directory or self.path]
        return run_program(command, check, timeout, cwd=self.root, env=os.environ | (environment or {}))

    def run_json_command(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def read_topology(self):
        status = self.run_json_command("cluster", "status")
        self.urls = {node["name"]: node["url"] for node in status["nodes"]} | {"gateway": status["gateway_url"]}
        self.token = status["token"]
        return status

    def list_nodes(self, prefix=""):
        return [name for name in self.urls if name != "gateway" and name.startswith(prefix)]

    def send_signal(self, names, number=signal.SIGKILL):
        status = self.read_topology()
        pids = {node["name"]: node["pid"] for node in status["nodes"]} | {"gateway": status["gateway_pid"]}
        for name in names:
            if pids.get(name):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pids[name], number)

    def start_nodes(self, names):
        for name in names:
            self.run_command("cluster", "start", name)

    def stop_nodes(self, names):
        for name in names:
            self.run_command("cluster", "stop", name)

    def wipe_nodes(self, names):
        for name in names:
            shutil.rmtree(self.path / "data" / name, ignore_errors=True)

    def write_settings(self, names, text):
        for name in names:
            (self.path / "nodes" / name / "node.toml").write_text("worker_threads = 1\n" + text.replace("NAME", name))

    def send_request(self, name, path, body=None, timeout=15):
        """Returns the HTTP status code and the JSON body, or 0 and an empty dictionary without a reply."""
        request = urllib.request.Request(
            self.urls[name] + path,
            data=body and json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}"},
        )
        try:
            try:
                response = OPENER.open(request, timeout=timeout)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                return response.status, json.load(response)
        except Exception:
            return 0, {}

    def get_status(self, name):
        return self.send_request(name, "/v1/status", timeout=3)[1]

    def describe_nodes(self):
        statuses = {name: self.get_status(name) for name in self.urls}
        fields = ("ready", "voting", "height", "epoch", "history_safe", "problem")
        return "\n".join(
            f"  {name}: {[str(status.get(it))[:330] for it in fields] if status else 'down'}"
            for name, status in statuses.items()
        )

    def wait_until_ready(self, names, timeout=60):
        if not poll_until(lambda: all(self.get_status(name).get("ready") for name in names), timeout):
            raise TimeoutError(f"timeout of {timeout} s: {names} are not ready\n{self.describe_nodes()}")

    def submit_transfer(self, amount=1, timeout=15, **fields):
        transfer = {"id": create_hex_id(), "debit": "1", "credit": "2", "amount": str(amount), **fields}
        status_code, body = self.send_request("gateway", "/v1/transfers", {"transfers": [transfer]}, timeout)
        return (
            body["results"][0]
            if status_code == 200
            else {"status": f"HTTP {status_code}", "detail": body.get("detail")}
        )

    def can_commit(self, timeout):
        return bool(poll_until(lambda: self.submit_transfer(timeout=3)["status"] == "committed", timeout))

    def change_epoch(self, *changes, timeout="30s", check=True, submit_options=()):
        self.run_command("epoch", "propose", *changes, "--output=proposal.json")
        self.run_command("epoch", "approve", "proposal.json", "--output=approval.json")
        return self.run_command(
            "epoch", "submit", "proposal.json", "approval.json", f"--timeout={timeout}", *submit_options, check=check
        )

    def restore_cluster(self, backup, *options, recovery_options=()):
        """Loses every data directory, and follows docs/operations.md, docs/membership.md and docs/catch-up.md."""
        self.run_command("cluster", "down")
        self.wipe_nodes(os.listdir(self.path / "data"))
        for path in [*self.path.rglob("epochs.bin"), *self.path.glob("checkpoint")]:
            path.unlink()
        self.read_topology()
        verifiers = self.list_nodes("verifier")
        for name in self.list_nodes():
            self.run_command("restore", name, "--input", backup, *options)
        self.start_nodes([name for name in self.list_nodes() if name not in verifiers])
        reports = [self.run_json_command("recover", name, "--accept-risk", *recovery_options) for name in verifiers]
        self.start_nodes([*verifiers, "gateway"])
        return reports


@contextlib.contextmanager
def start_cluster(*options, verifiers=4, sequencers=2, observers=1):
    with tempfile.TemporaryDirectory() as root:
        cluster = Cluster(root, find_binary())
        try:
            cluster.run_command(
                "cluster",
                "up",
                f"--verifiers={verifiers}",
                f"--sequencers={sequencers}",
                f"--observers={observers}",
                "--accounts=1000",
                f"--base-port={BASE_PORT}",
                *options,
            )
            cluster.read_topology()
            yield cluster
        finally:
            cluster.run_command("cluster", "down", "--grace-period=2s", check=False)
            if destination := os.environ.get("ATTESTLOG_KEEP_DIRECTORY"):
                shutil.copytree(root, destination, dirs_exist_ok=True, ignore=shutil.ignore_patterns("journal"))


class Load:
    """Sends batches of transfers through the gateway, and records each acknowledged position."""

    def __init__(self, cluster, thread_count=2, batch_size=10, delay=0.02, key_share=0.0):
        self.cluster, self.batch_size, self.delay, self.key_share = cluster, batch_size, delay, key_share
        self.acknowledged, self.commit_times, self.is_stopped = {}, [], threading.Event()
        self.threads = [threading.Thread(target=self.send_transfers, daemon=True) for _ in range(thread_count)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()

    def send_transfers(self):
        transfers = []
        while not self.is_stopped.wait(self.delay):
            while len(transfers) < self.batch_size:
                debit, credit = random.sample(range(1, 1001), 2)
                key = {"idempotency_key": create_hex_id()} if random.random() < self.key_share else {}
                transfers.append(
                    {
                        "id": create_hex_id(),
                        "debit": str(debit),
                        "credit": str(credit),
                        "amount": "1",
                        "reference": create_hex_id(),
                        **key,
                    }
                )
            status_code, body = self.cluster.send_request("gateway", "/v1/transfers", {"transfers": transfers})
            if status_code != 200:
                continue
            pairs = list(zip(transfers, body["results"], strict=False))
            transfers = [transfer for transfer, result in pairs if result["status"] == "pending"]
            for transfer, result in pairs:
                if result["status"] == "committed":
                    self.acknowledged[transfer["reference"]] = result["position"]
                    self.commit_times.append(time.monotonic())

    def get_longest_gap(self, start_time=0):
        times = [
            start_time or self.commit_times[0],
            *sorted(it for it in self.commit_times if it > start_time),
            time.monotonic(),
        ]
        return round(max(later - earlier for earlier, later in itertools.pairwise(times)), 2)

    def check_log(self, name):
        """Returns the faults in the log of node `name`: acknowledged transfers that are absent, moved or repeated."""
        acknowledged, positions, position = dict(self.acknowledged), {}, 0
        deadline = time.monotonic() + 40
        while position <= max(acknowledged.values()) and time.monotonic() < deadline:
            status_code, body = self.cluster.send_request(name, f"/v1/log?from={position}&limit=10000")
            if status_code != 200 or not body["entries"]:
                time.sleep(0.3)
                continue
            for entry in body["entries"]:
                if entry.get("status") == "committed" and entry.get("reference") in acknowledged:
                    positions.setdefault(entry["reference"], []).append(entry["position"])
            position = body["entries"][-1]["position"] + 1
        wrong_count = sum(positions.get(reference) != [expected] for reference, expected in acknowledged.items())
        return (
            [
                f"{name}: {wrong_count} of {len(acknowledged)} acknowledged transfers are absent, "
                f"moved or repeated; {str(body)[:300]}"
            ]
            if wrong_count
            else []
        )
