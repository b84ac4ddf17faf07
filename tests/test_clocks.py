"""Steps of wall clocks stop no payments. The tests share a cluster, in order.

libfaketime shifts each process's wall clock by the offset in a file. The test's own clock is the true time.
"""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import pytest
from environment import require_library
from local_cluster import LocalCluster, make_transfer

from harness.cluster import GATEWAY, wait_until
from harness.workload import generate_id

HOUR = 3600
CLIENT = "client"
VERIFIERS = [f"verifier-{index}" for index in range(4)]
SERVERS = [*VERIFIERS, "sequencer-0", "sequencer-1", GATEWAY]
# Nodes agree within a quarter of max_clock_skew.
MAX_ERROR_SECONDS = 0.5
MAX_STEP_DELAY_SECONDS = 3


class ShiftedCluster(LocalCluster):
    def __init__(self, working_directory):
        super().__init__(working_directory)
        self.processes = {}

    def shift_clocks(self, names, offset_seconds):
        for name in names:
            new_path = self.working_directory / "new.faketime"
            new_path.write_text(f"{offset_seconds:+}\n")
            new_path.replace(self.working_directory / f"{name}.faketime")

    def create_environment(self, name):
        return os.environ | {
            "LD_PRELOAD": require_library("faketime/libfaketimeMT.so.1", "libfaketime"),
            "FAKETIME_TIMESTAMP_FILE": str(self.working_directory / f"{name}.faketime"),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def create_stopped_nodes(self) -> None:
        self.start_nodes("--sequencers=2", "--verifiers=4", "--observers=0", "--accounts=100")
        self.apply_tuning(term="2s")
        self.run_command("cluster", "down")

    def stop_servers(self, names):
        for process in [self.processes.pop(name) for name in names if name in self.processes]:
            process.kill()
            process.wait()

    def restart_servers(self, names, is_reboot=False, awaited_field="ready"):
        self.stop_servers(names)
        for name in names:
            anchor_path = self.get_node_path(name, "clock.toml")
            if is_reboot and anchor_path.exists():
                anchor_path.write_text('boot_id = "an earlier boot"\nboot_us = 0\noffset_us = 0\n')
            arguments = [GATEWAY] if name == GATEWAY else ["node", "--name", name]
            with (self.working_directory / f"{name}.log").open("a") as log:
                self.processes[name] = self.start_command(*arguments, env=self.create_environment(name), stderr=log)
        for name in names:
            wait_until(lambda name=name: self.get_status(name).get(awaited_field), f"{name} has {awaited_field}", 60)

    def run_client(self, *arguments):
        command, environment = self.build_command(*arguments), self.create_environment(CLIENT)
        return subprocess.run(command, env=environment, cwd=self.working_directory, capture_output=True, text=True)

    def expect_payment(self, offset_seconds=0):
        """Pays with an id of the true time plus `offset_seconds`, which must also be the time of its block."""
        transfer, sent_time = make_transfer(1, 2, 1, id=generate_id(offset_seconds)), time.time()

        def try_payment():
            (result,) = self.submit_transfers(transfer)
            return result["status"] != "pending" and result

        result = wait_until(try_payment, "the payment has an outcome", 45)
        received_time = time.time()
        assert result["status"] == "committed"
        block_time = datetime.fromisoformat(self.read_block(result["height"])["timestamp"]).timestamp()
        assert sent_time - MAX_ERROR_SECONDS < block_time - offset_seconds < received_time + MAX_ERROR_SECONDS

    def wait_for_clock_problem(self, name, text):
        """`text` is `None` for no problem."""

        def has_expected_problem():
            problems = self.fetch_status(name)["problems"]
            messages = [problem["message"] for problem in problems if problem["kind"] == "clock_skew"]
            return any(text in message for message in messages) if text else not messages

        wait_until(has_expected_problem, f"the clock problem of {name} is {text}", 30)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with ShiftedCluster(tmp_path_factory.mktemp("clocks")) as cluster:
        cluster.create_stopped_nodes()
        yield cluster


@pytest.fixture
def private_cluster(tmp_path: Path) -> Iterator[ShiftedCluster]:
    with ShiftedCluster(tmp_path) as cluster:
        cluster.create_stopped_nodes()
        cluster.shift_clocks(SERVERS, 0)
        cluster.restart_servers(SERVERS)
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.shift_clocks([*SERVERS, CLIENT], 0)
    shared_cluster.restart_servers([name for name in SERVERS if name not in shared_cluster.processes])
    return shared_cluster


@pytest.mark.parametrize("offset", [HOUR, -HOUR])
@pytest.mark.parametrize("names", [SERVERS, ["verifier-0", "sequencer-0"]], ids=["all", "minority"])
def test_payments_continue_through_a_step_with_restarts(cluster, names, offset):
    cluster.shift_clocks(names, offset)
    # Longer than a term, so that both sequencers cut blocks.
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time:
        cluster.expect_payment()
    for name in names:
        cluster.wait_for_clock_problem(name, f"the clock of {name} is 3")
        cluster.wait_for_clock_problem(name, " s ahead of the cluster" if offset > 0 else " s behind the cluster")
        assert cluster.read_metric(name, 'problem{kind="clock_skew"}') == 1
    assert cluster.read_metric("verifier-0", "clock_offset_seconds") == pytest.approx(offset, abs=1)
    wait_until(lambda: cluster.send_raw_request(GATEWAY, "/health/ready")[0] == 200, "the gateway is ready", 30)

    cluster.restart_servers(names)
    cluster.expect_payment()
    cluster.restart_servers(["verifier-0", "verifier-1", "sequencer-0", "sequencer-1"], is_reboot=True)
    cluster.expect_payment()

    cluster.shift_clocks(names, 0)
    cluster.expect_payment()
    for name in names:
        cluster.wait_for_clock_problem(name, None)


@pytest.mark.parametrize("offset", [-30, 3])
def test_only_sequencer_with_a_wrong_clock_stamps_the_true_time(cluster, offset):
    cluster.stop_servers(["sequencer-1"])
    cluster.shift_clocks(["sequencer-0"], offset)
    cluster.restart_servers(["sequencer-0"], is_reboot=True)
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time:
        cluster.expect_payment()
    cluster.wait_for_clock_problem("sequencer-0", "the clock of sequencer-0 is")


@pytest.mark.parametrize("offset", [HOUR, -HOUR])
def test_tools_with_a_wrong_clock_pay(cluster, offset):
    cluster.shift_clocks([CLIENT], offset)
    (cluster.working_directory / f"{offset}.csv").write_text(f"debit,credit,amount\n3,4,{2 + offset // HOUR}\n")
    for arguments in [
        ("transfer", "--debit=1", "--credit=2", "--amount=1"),
        ("import", "transfers", f"./{offset}.csv"),
    ]:
        result = cluster.run_client(*arguments)
        assert result.returncode == 0, result.stdout + result.stderr
    for options in [[], ["--gateway"]]:
        result = cluster.run_client("bench", "--rate=50", "--duration=1s", "--warmup=0s", "--json", *options)
        report = json.loads(result.stdout)
        assert report["committed_count"] > 0 and report["unresolved_count"] == report["expired_count"] == 0, report


def test_cold_start_before_the_last_block_resumes_when_the_clocks_are_corrected(cluster):
    cluster.stop_servers(SERVERS)
    cluster.shift_clocks(SERVERS, -HOUR)
    cluster.restart_servers(SERVERS, is_reboot=True, awaited_field="name")
    cluster.wait_for_clock_problem("verifier-0", "behind the last block")
    cluster.shift_clocks(SERVERS, 0)
    for name in SERVERS:
        cluster.wait_for_clock_problem(name, None)
    cluster.expect_payment()


def test_reboots_with_fast_clocks_keep_the_time_while_another_verifier_is_down(cluster: ShiftedCluster) -> None:
    cluster.stop_servers(VERIFIERS[1:])
    cluster.shift_clocks(VERIFIERS[1:3], HOUR)
    cluster.restart_servers(VERIFIERS[1:3], is_reboot=True, awaited_field="name")
    # Longer than a cold start waits for more verifiers.
    end_time = time.monotonic() + 5
    while time.monotonic() < end_time:
        cluster.expect_payment()
    cluster.restart_servers(VERIFIERS[3:])
    cluster.expect_payment()


def test_new_ids_pay_at_once_after_a_small_forward_step_of_all_clocks(private_cluster: ShiftedCluster) -> None:
    cluster = private_cluster
    for offset in [9.5, 9.5 + 20]:
        cluster.shift_clocks(SERVERS, offset)
        start_time = time.monotonic()
        (result,) = cluster.submit_transfers(make_transfer(1, 2, 1, id=generate_id(offset)))
        print(f"offset {offset} s: {time.monotonic() - start_time:.2f} s")
        assert result["status"] == "committed"
        assert time.monotonic() - start_time < MAX_STEP_DELAY_SECONDS
        for name in SERVERS:
            cluster.wait_for_clock_problem(name, None)
        cluster.expect_payment(offset)
        # A backend whose clock has not stepped.
        assert cluster.submit_transfers(make_transfer(1, 2, 1))[0]["status"] == "committed"

    # The two steps have spent the budget, and a restart does not refill it.
    cluster.restart_servers(SERVERS)
    cluster.shift_clocks(SERVERS, offset + 20)
    time.sleep(MAX_STEP_DELAY_SECONDS)
    cluster.wait_for_clock_problem("verifier-0", "accept-clock")


def test_operator_accepts_a_forward_step_but_no_backward_one(cluster):
    cluster.shift_clocks([*SERVERS, CLIENT], -HOUR)
    assert "never steps back" in cluster.run_client("accept-clock").stderr

    cluster.shift_clocks([*SERVERS, CLIENT], HOUR)
    cluster.wait_for_clock_problem("sequencer-0", "run `attestlog accept-clock`")
    assert cluster.run_client("accept-clock", "--name=verifier-0").returncode == 0
    # Longer than a node takes to hear of an acceptance.
    time.sleep(1.5)
    cluster.expect_payment()
    assert cluster.run_client("accept-clock").returncode == 0
    for name in SERVERS:
        cluster.wait_for_clock_problem(name, None)
    cluster.expect_payment(HOUR)
