"""A cluster of the fault-injection build in ATTESTLOG_FAULT_BIN. docs/testing.md describes `faults.json`."""

import json
import os
import subprocess
import threading
import time

import pytest
from environment import get_binary_path
from local_cluster import LocalCluster, make_transfer

from harness.cluster import wait_until

# Runs every case, at the production load. It needs about 16 idle cores.
IS_FULL_SCALE = bool(os.environ.get("ATTESTLOG_FULL_SCALE"))
# Enables the limits that hold only if no other process competes for the cores.
HAS_IDLE_CORES = IS_FULL_SCALE or bool(os.environ.get("ATTESTLOG_IDLE_CORES"))
full_scale_only = pytest.mark.skipif(not IS_FULL_SCALE, reason="set ATTESTLOG_FULL_SCALE=1")

# Verifiers 0 and 1 hold just under a third of the stake, and verifiers 0 to 2 hold half.
STAKES = [17, 16, 17, 13, 13, 12, 12]
VERIFIERS = [f"verifier-{index}" for index in range(len(STAKES))]
SEQUENCERS = [f"sequencer-{index}" for index in range(4)]
# Generated load uses every wallet that has a balance, so the last accounts are reserved for the tests.
WALLET_COUNT = 10_000
PAYER, PAYEE = WALLET_COUNT + 1, WALLET_COUNT + 2
GATEWAY_SIGNER = 1
MAX_GAP_SECONDS = 5


def check_gap(description, seconds):
    print(f"{description}: {seconds:.2f} s")
    assert seconds <= MAX_GAP_SECONDS


class FaultyCluster(LocalCluster):
    def __init__(self, working_directory):
        super().__init__(working_directory, get_binary_path("ATTESTLOG_FAULT_BIN"))
        self.outcomes = []
        self.common_faults = {}

    def start_cluster(self, *options, stakes=STAKES):
        rows = [f"{account},XTS,1000000000,wallet" for account in range(1, WALLET_COUNT + 1)]
        rows += [f"{PAYER},XTS,0,issuer", f"{PAYEE},XTS,0,wallet"]
        (self.working_directory / "accounts.csv").write_text("\n".join(["id,currency,balance,kind", *rows]))
        return self.start_nodes(f"--stakes={','.join(map(str, stakes))}", "--accounts-file=accounts.csv", *options)

    def start_rotating_cluster(self, *options, stakes=STAKES):
        """Every term lasts 2 s and nobody yields, so that each sequencer soon gets a turn, also on a busy machine."""
        self.start_cluster(*options, stakes=stakes).apply_tuning(term="2s")
        self.common_faults = {"hides_stalls": True}
        self.set_faults(self.list_names("sequencer"))
        return self

    def list_running_nodes(self):
        return [name for name, node in self.get_nodes().items() if node["pid"]]

    def set_faults(self, names, **settings):
        """Replaces the faults of the nodes `names`, and returns when each has loaded them or has exited."""
        text = json.dumps(self.common_faults | settings)
        for name in names:
            self.get_node_path(name, "faults.new").write_text(text)
            self.get_node_path(name, "faults.new").replace(self.get_node_path(name, "faults.json"))

        def has_loaded(name):
            loaded_text = self.get_node_path(name, "faults.loaded.json").read_text()
            return loaded_text == text or name not in self.list_running_nodes()

        wait_until(lambda: all(map(has_loaded, names)), f"{names} have loaded {text}")

    def get_height(self):
        return self.wait_for_head()["height"]

    def list_reports(self, names, kind="divergence"):
        reports = (report for name in names for report in self.fetch_json("/v1/reports", server=name)["reports"])
        return [report for report in reports if report["kind"] == kind]

    def submit_until_final(self, transfer):
        def try_submit():
            status_code, reply = self.send_request("/v1/transfers", {"transfers": [transfer]})
            return status_code == 200 and reply["results"][0]["status"] != "pending" and reply["results"][0]

        result = wait_until(try_submit, f"{transfer} has a final status")
        self.outcomes.append((transfer, result))
        return result

    def commit_transfer(self):
        """Returns the time that one transfer took, in seconds."""
        start = time.monotonic()
        result = self.submit_until_final(make_transfer(PAYER, PAYEE, 1))
        assert result["status"] == "committed", result
        return time.monotonic() - start

    def start_trickle(self):
        """Commits one transfer after another. Returns a function that stops and returns the longest latency."""
        stop_event, latencies, errors = threading.Event(), [], []

        def run_trickle():
            try:
                while not stop_event.wait(0.01):
                    latencies.append(self.commit_transfer())
            except Exception as error:
                errors.append(error)

        def stop_trickle():
            stop_event.set()
            thread.join()
            assert not errors, errors
            return max(latencies)

        thread = threading.Thread(target=run_trickle, daemon=True)
        thread.start()
        self.callback(stop_event.set)
        return stop_trickle

    def start_load(self, seconds, *options, rate=25_000 if IS_FULL_SCALE else 1_000):
        """Starts `bench`, and returns a function that waits for its report once its transfers reach the log."""
        position = self.wait_for_head()["next_position"]
        arguments = ["bench", f"--rate={rate}", f"--duration={seconds}s", "--threads=1", "--json", *options]
        process = self.start_command(*arguments, stdout=subprocess.PIPE)
        wait_until(lambda: self.wait_for_head()["next_position"] > position + rate // 2, "the load has started")
        return lambda: json.loads(process.communicate()[0])

    def check_recovery(self):
        """Removes every fault, and checks that all nodes rejoin one valid log that holds every reported outcome."""
        names = list(self.stakes)
        self.set_faults(names)
        self.run_command("cluster", "up")
        self.commit_transfer()
        height = self.outcomes[-1][1]["height"]
        assert len({self.read_block(height, name)["hash"] for name in names}) == 1
        for name in names:
            if self.stakes[name]:
                wait_until(lambda name=name: self.fetch_status(name)["voting"], f"{name} votes")
        self.check_outcomes()
        audit = self.run_json("audit", "--replay")
        assert audit["valid"] and audit["height"] >= height

    def check_outcomes(self):
        for start in range(0, len(self.outcomes), 1000):
            results = [result for _, result in self.outcomes[start : start + 1000]]
            lookup = self.fetch_json("/v1/transfers/lookup", {"ids": [result["id"] for result in results]})
            assert lookup["results"] == results
        committed = [transfer for transfer, result in self.outcomes if result["status"] == "committed"]
        balance = self.fetch_json(f"/v1/accounts/{PAYEE}")["balance"]
        assert int(balance) == sum(int(transfer["amount"]) for transfer in committed)
