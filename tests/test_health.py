"""The probes, `problem` and its metric say what is true while the cluster or a gateway cannot pay."""

import json
import os
import shutil
import signal
import subprocess
from contextlib import contextmanager

import pytest
from environment import require_library
from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=2", "--verifiers=7", "--observers=1", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("health"), *options) as cluster:
        yield cluster


def probe_readiness(cluster, server):
    status_code, _, body = cluster.send_raw_request(server, "/health/ready", token="")
    return status_code, body.decode()


def wait_for_problem(cluster, server, *texts):
    def get_status_with_texts():
        status_code, status = cluster.send_request("/v1/status", server=server)
        return status_code == 200 and all(text in status.get("problem", "") for text in texts) and status

    return wait_until(get_status_with_texts, f"the problem of {server} has {texts}", 60)


def expect_not_ready(cluster, server, kind):
    wait_until(lambda: kind in probe_readiness(cluster, server)[1], f"the probe of {server} names {kind}", 60)
    assert probe_readiness(cluster, server)[0] == 503
    assert cluster.send_raw_request(server, "/health/live", token="")[0] == 200
    wait_until(lambda: cluster.read_metric(server, f'problem{{kind="{kind}"}}') == 1, f"the metric of {kind}", 60)


@contextmanager
def stop_processes(cluster, *names):
    for name in names:
        cluster.run_command("cluster", "stop", name, "--grace-period=1s")
    try:
        yield
    finally:
        cluster.run_command("cluster", "up")


def shift_clock(cluster, name, offset):
    """Restarts `name` with its wall clock shifted by `offset`, such as `+120s`."""
    library = require_library("faketime/libfaketimeMT.so.1", "libfaketime")
    variables = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return cluster.replace_process(name, env=os.environ | variables)


def test_healthy_servers_pass_both_probes_without_a_token(cluster):
    version = subprocess.check_output([cluster.binary, "--version"], text=True).split()[1]
    for server in cluster.server_names:
        assert cluster.send_raw_request(server, "/health/live", token="")[0] == 200
        wait_until(lambda server=server: probe_readiness(cluster, server)[0] == 200, f"{server} is ready")
        wait_until(lambda server=server: "problem" not in cluster.fetch_status(server), f"{server} has no problem")
        assert cluster.fetch_status(server)["version"] == version


def test_lost_quorum_names_the_verifiers_and_the_stake(cluster):
    with stop_processes(cluster, "verifier-2", "verifier-5"):
        # A paused process keeps its connections.
        paused_pid = cluster.get_pids()["verifier-6"]
        os.kill(paused_pid, signal.SIGSTOP)
        try:
            texts = ["needs stake 5 of 7", "stake 4 of 7 respond", ": verifier-2, verifier-5, verifier-6)"]
            for server in ["sequencer-0", "sequencer-1", "verifier-0", "observer-0", GATEWAY]:
                wait_for_problem(cluster, server, *texts)
            expect_not_ready(cluster, "verifier-0", "no_quorum")
            expect_not_ready(cluster, GATEWAY, "no_finality")
            wait_until(lambda: cluster.read_metric(GATEWAY, 'problem{kind="node_report"}') == 1, "node_report", 60)
            assert not cluster.fetch_status(GATEWAY)["ready"]
            assert "verifier-2" not in probe_readiness(cluster, "sequencer-0")[1]
        finally:
            os.kill(paused_pid, signal.SIGCONT)


def test_gateway_without_sequencers_is_not_ready(cluster):
    with stop_processes(cluster, "sequencer-0", "sequencer-1"):
        status = wait_for_problem(cluster, GATEWAY, "none of the 2 sequencers", "sequencer-0, sequencer-1")
        assert not status["ready"]
        expect_not_ready(cluster, GATEWAY, "no_sequencer")
        assert cluster.read_metric(GATEWAY, "gateway_ready") == 0


@pytest.mark.parametrize(
    ("server", "offset", "text"),
    [(GATEWAY, "-120s", "behind"), (GATEWAY, "+120s", "ahead of"), ("verifier-3", "-600s", "behind")],
)
def test_wrong_clock_is_named(cluster, server, offset, text):
    with shift_clock(cluster, server, offset):
        problem = wait_for_problem(cluster, server, f"the clock of {server} is", text)["problem"]
        assert float(problem.split(f"{server} is ")[1].split()[0]) == pytest.approx(abs(int(offset[:-1])), abs=30)
        assert cluster.read_metric(server, 'problem{kind="clock_skew"}') == 1
        wait_until(lambda: probe_readiness(cluster, server)[0] == 200, f"{server} is ready with a wrong clock")


@contextmanager
def replace_gateway_file(cluster, name, source):
    path = cluster.directory / "gateway" / name
    contents = path.read_bytes()
    shutil.copyfile(source, path)
    with cluster.replace_process(GATEWAY):
        path.write_bytes(contents)
        yield


def add_signer(cluster, directory, permissions):
    keygen = [cluster.binary, "keygen", "--dir", directory, "--name", GATEWAY, "--json"]
    public_key = json.loads(subprocess.check_output(keygen))["public_key"]
    cluster.run_command("signer", "add", public_key, "--permissions", permissions)
    return public_key


def test_gateway_whose_key_is_revoked_is_not_ready(cluster, tmp_path):
    public_key = add_signer(cluster, tmp_path, "transfer")
    with replace_gateway_file(cluster, "gateway.key", tmp_path / "gateway" / "gateway.key"):
        wait_until(lambda: cluster.fetch_status(GATEWAY)["ready"], "the gateway is ready")
        cluster.run_command("signer", "revoke", public_key)
        assert not wait_for_problem(cluster, GATEWAY, public_key, "revoked")["ready"]
        expect_not_ready(cluster, GATEWAY, "signer_unusable")
        # Backends can still look up what they have sent.
        assert cluster.fetch_json("/v1/accounts/1")["id"] == "1"


def test_gateway_whose_key_cannot_transfer_is_not_ready(cluster, tmp_path):
    add_signer(cluster, tmp_path, "freeze")
    with replace_gateway_file(cluster, "gateway.key", tmp_path / "gateway" / "gateway.key"):
        assert not wait_for_problem(cluster, GATEWAY, "lacks the permission `transfer`")["ready"]


def test_gateway_whose_token_cannot_relay_is_not_ready(cluster, tmp_path):
    (tmp_path / "token").write_text(cluster.run_command("token", "create", "reader", "--scopes=read"))
    with replace_gateway_file(cluster, "token", tmp_path / "token"):
        assert not wait_for_problem(cluster, GATEWAY, "relay scope")["ready"]


def test_state_that_cannot_be_loaded_is_not_called_a_divergence(tmp_path):
    (tmp_path / "accounts.csv").write_text("id,currency,balance,kind\n1,KES,0,wallet\n")
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts-file=accounts.csv") as cluster:
        cluster.run_command("cluster", "down")
        (cluster.directory / "genesis-accounts.bin").unlink()
        for name in cluster.node_names:
            cluster.run_command("cluster", "start", name)
        assert "diverge" not in wait_for_problem(cluster, "verifier-0", "genesis-accounts.bin")["problem"]
        wait_until(lambda: "starting a state sync" in cluster.read_output("verifier-0"), "the state sync is logged")
        assert "diverge" not in cluster.read_output("verifier-0").lower()


def test_probed_gateway_fails_its_probe_and_still_pays_before_it_stops(cluster):
    wait_until(lambda: probe_readiness(cluster, GATEWAY)[0] == 200, "the gateway is ready", 60)
    os.kill(cluster.get_pids()[GATEWAY], signal.SIGTERM)
    wait_until(lambda: "draining" in probe_readiness(cluster, GATEWAY)[1], "the gateway drains")
    assert cluster.submit_transfers(make_transfer(1, 2, 1))[0]["status"] == "committed"
    wait_until(lambda: GATEWAY not in cluster.get_pids(), "the gateway has stopped")
    cluster.run_command("cluster", "up")
