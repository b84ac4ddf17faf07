"""Follows docs/operations.md with separate operators and TLS, and checks the files in deploy/ against that cluster."""

import json
import re
import shutil
import signal
import ssl
import subprocess
import urllib.parse

import pytest
from environment import REPOSITORY, get_binary_path, require_program
from local_cluster import make_transfer
from operation_load import send_every_operation
from operator_cluster import GUIDE, GUIDE_STEPS, PORT, OperatorCluster, commit_transfer

from harness.cluster import wait_until

VERIFIERS = [f"verifier-{index}" for index in range(4)]
NODES = [*VERIFIERS, "sequencer-0", "sequencer-1", "observer-0"]
DEPLOY = REPOSITORY / "deploy"
ALERT_RULES = (DEPLOY / "prometheus" / "alerts.yml").read_text()


@pytest.fixture
def cluster(tmp_path):
    with OperatorCluster(tmp_path, NODES) as cluster:
        yield cluster.set_up_machines()


@pytest.fixture
def operation_load(cluster):
    with send_every_operation(cluster):
        yield


def read_balance(cluster):
    return json.loads(cluster.run_script('attestlog balance 3 --dir "$D" --json'))["balance"]


def query_prometheus(cluster, expression):
    status_code, text = cluster.send_request("prometheus", f"/api/v1/query?query={urllib.parse.quote(expression)}")
    assert status_code in (None, 200, 503), f"{expression}: {text}"
    return json.loads(text)["data"]["result"] if status_code == 200 else []


def test_alert_rules_pass_their_tests():
    promtool = require_program("promtool", "prometheus")
    subprocess.run([promtool, "test", "rules", "alerts.test.yml"], cwd=DEPLOY / "prometheus", check=True)
    rule_tests = (DEPLOY / "prometheus" / "alerts.test.yml").read_text()
    for name in re.findall(r"alert: Attestlog(\w+)", ALERT_RULES):
        assert f'"Attestlog{name}"' in rule_tests and f"`{name}`" in GUIDE, name


def test_each_step_of_the_guides_runs_on_an_operator_cluster():
    names = ["operator_cluster.py", "test_deploy.py", "test_membership_procedures.py"]
    sources = "".join((REPOSITORY / "tests" / name).read_text() for name in names)
    assert [step for step in GUIDE_STEPS if f'"{step}"' not in sources] == []


def test_systemd_accepts_the_units(tmp_path):
    systemd_analyze = require_program("systemd-analyze", "systemd")
    for unit in (DEPLOY / "systemd").iterdir():
        text = unit.read_text().replace("/usr/local/bin/attestlog", str(get_binary_path()))
        (tmp_path / unit.name).write_text(text)
    result = subprocess.run([systemd_analyze, "verify", *tmp_path.iterdir()], capture_output=True, text=True)
    # An unknown setting is only a warning, which names the unit.
    assert result.returncode == 0 and "attestlog" not in result.stderr, result.stderr


def test_only_the_backend_token_makes_the_gateway_sign(cluster):
    assert not list((cluster.directory / "coordinator").rglob("*.key"))
    assert len(json.loads((cluster.directory / "coordinator/genesis.json").read_text())["signers"]) == 2
    commit_transfer(cluster)
    body = {"transfers": [make_transfer(2, 3, 1)]}
    # Nodes receive these three tokens.
    for token_file in ["monitoring.token", "coordinator/gateway/token", "coordinator/client/token"]:
        assert cluster.send_request("gateway", "/v1/transfers", token_file, body)[0] == 403, token_file
    assert cluster.send_request("verifier-0", "/metrics")[0] == 401
    assert cluster.send_request("verifier-0", "/v1/accounts/3", "monitoring.token")[0] == 403
    cluster.run_script('attestlog transfer --debit 2 --credit 3 --amount 10 --dir "$D"')
    assert read_balance(cluster) == "11"


def test_administrator_sends_load_directly_and_through_the_gateway(tmp_path):
    accounts = "id,currency,balance,kind\n" + "".join(f"{index},KES,1000000,wallet\n" for index in range(1, 101))
    with OperatorCluster(tmp_path, ["verifier-0", "sequencer-0"], accounts) as cluster:
        cluster.set_up_machines().run_step("Send test load", RATE="100", DURATION="1s")
        # Each of the two runs logs about 100 entries.
        assert json.loads(cluster.run_script('attestlog audit --dir "$D" --json'))["end_position"] > 150


def test_commands_reach_a_node_over_https(cluster):
    commit_transfer(cluster)
    audit = cluster.run_script(
        'attestlog audit --dir "$D" --url "https://$NODE_HOST:$HTTP_PORT" --ca-file ca.pem --json',
        NODE_HOST=cluster.hosts["verifier-0"],
    )
    assert json.loads(audit)["valid"]

    # `cluster start` returns once the node answers its probe.
    cluster.stop_service("observer-0")
    cluster.callback(cluster.run_script, 'attestlog cluster stop "$NAME" --dir "$D"', "observer-0")
    cluster.run_script('install -D -m 600 monitoring.token "$D/client/token"', "observer-0")
    cluster.run_script('attestlog cluster start "$NAME" --dir "$D"', "observer-0")


def test_prometheus_answers_the_dashboard_and_sees_stake_fall(cluster):
    def wait_for_sample(expression):
        return wait_until(lambda: query_prometheus(cluster, expression), f"{expression} has a sample")

    cluster.stop_service("observer-0")
    cluster.run_script('sed -i "1i archive_directory = \'$DATA-archive\'" "$D/nodes/$NAME/node.toml"', "observer-0")
    cluster.start_service("observer-0")
    cluster.start_prometheus()
    wait_for_sample(f"sum(up) == {len(NODES) + 1}")
    wait_for_sample("max(attestlog_live_stake_ratio) == 1")
    commit_transfer(cluster)
    for panel in json.loads((DEPLOY / "grafana" / "dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            wait_for_sample(target["expr"].replace("$__rate_interval", "1m"))
    for name in set(re.findall(r"attestlog_\w+", ALERT_RULES)):
        assert query_prometheus(cluster, name), f"no process exports {name}"
    metrics = cluster.send_request("sequencer-0", "/metrics", "monitoring.token")[1]
    for name in re.findall(r"^# TYPE attestlog_(\w+)", metrics, re.MULTILINE):
        assert re.search(rf"`{name}(_total)?[`{{]", GUIDE), f"the guide does not list {name}"

    cluster.stop_service("verifier-3")
    wait_for_sample("max(attestlog_live_stake_ratio) == 0.75")
    wait_for_sample('ALERTS{alertname="AttestlogLiveStakeNearQuorum"}')
    wait_for_sample('ALERTS{alertname="AttestlogVerifierNotVoting", verifier="verifier-3"}')
    wait_for_sample('ALERTS{alertname="AttestlogProcessDown", instance="verifier-3"}')
    cluster.stop_service("verifier-2")
    wait_for_sample('ALERTS{alertname="AttestlogNoFinality", alertstate="firing"}')
    wait_for_sample("max(attestlog_live_stake_ratio) == 0.5")


@pytest.mark.usefixtures("operation_load")
def test_rolling_restart_keeps_every_payment(cluster):
    for name in NODES:
        cluster.stop_service(name)
        commit_transfer(cluster)
        cluster.start_service(name)
        cluster.run_step("Wait for the node", name)
    cluster.run_step("Check the cluster")
    assert read_balance(cluster) == str(len(NODES))
    log_lines = (cluster.directory / "verifier-0" / "output.log").read_text().splitlines()
    assert "shutting down" in [json.loads(line)["message"] for line in log_lines]


@pytest.mark.usefixtures("operation_load")
def test_certificate_is_renewed_and_token_revoked_without_a_restart(cluster):
    cluster.issue_certificate("gateway")
    cluster.processes["gateway"].send_signal(signal.SIGHUP)
    expected = (cluster.get_configuration_directory("gateway") / "certificate.pem").read_text()
    wait_until(lambda: ssl.get_server_certificate((cluster.hosts["gateway"], PORT)) == expected, "it is served")

    cluster.run_script("attestlog token revoke backend --dir coordinator")
    cluster.send_tokens("gateway")
    wait_until(lambda: cluster.send_request("gateway", "/v1/status", "backend.token")[0] == 401, "it is refused")


@pytest.mark.usefixtures("operation_load")
def test_nodes_move_to_new_addresses_and_disks_while_the_others_run(cluster):
    commit_transfer(cluster)
    for index, name in enumerate(["sequencer-0", "verifier-0"]):
        cluster.stop_service(name)
        old_host, cluster.hosts[name] = cluster.hosts[name], f"{cluster.subnet}.{100 + index}"
        for path in cluster.directory.glob("*/etc/addresses.toml"):
            path.write_text(path.read_text().replace(f"{old_host}:", f"{cluster.hosts[name]}:"))
        cluster.issue_certificate(name)
        cluster.run_script('mv "$DATA" "$DATA-2"; sed -i "s|$DATA|$DATA-2|" "$D/nodes/$NAME/node.toml"', name)
        cluster.start_service(name)
        cluster.run_step("Wait for the node", name)

    # The gateway now needs the moved sequencer, and the quorum needs the moved verifier.
    cluster.stop_service("sequencer-1")
    cluster.stop_service("verifier-1")
    commit_transfer(cluster)
    # The file is polled, so the second move must be read before the file is overwritten.
    log = cluster.directory / "verifier-2" / "output.log"
    wait_until(lambda: log.read_text().count("a node has moved") == 2, "both moves are reported")
    # An invalid file changes nothing. The rewrites above are not atomic, so they may have been reported too.
    message = "keeping the previous addresses"
    previous_count = log.read_text().count(message)
    (cluster.get_configuration_directory("verifier-2") / "addresses.toml").write_text("[nodes")
    wait_until(lambda: log.read_text().count(message) > previous_count, "the invalid file is reported")
    assert log.read_text().count("a node has moved") == 2
    commit_transfer(cluster)
    assert read_balance(cluster) == "3"


@pytest.mark.usefixtures("operation_load")
def test_verifiers_rejoin_from_a_backup_and_from_the_key_alone(cluster):
    commit_transfer(cluster)
    backup = str(cluster.directory / "backup")
    cluster.run_step("Back up the log", "observer-0", BACKUP=backup)
    commit_transfer(cluster)

    for name in ["verifier-0", "verifier-1"]:
        cluster.stop_service(name)
        shutil.rmtree(cluster.directory / name / "data")
        if name == "verifier-0":
            cluster.run_step("Restore the log", name, BACKUP=backup)
        else:
            (cluster.get_configuration_directory(name) / "nodes" / name / "initialized").unlink()
            cluster.run_script('attestlog init-node --dir "$D" --name "$NAME" --replacement', name)
        cluster.start_service(name)
        cluster.run_step("Wait for the node", name)

    cluster.run_step("Check the cluster")
    cluster.stop_service("verifier-2")
    commit_transfer(cluster)
    assert read_balance(cluster) == "3"
