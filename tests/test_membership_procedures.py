"""Follows each procedure of docs/membership.md with separate operators, who share only files, under load."""

import json

import pytest
from environment import get_binary_path
from operation_load import ISSUER, TOKEN_FILE, commit_operations, send_every_operation
from operation_requests import make_operation
from operator_cluster import OperatorCluster, commit_transfer

from harness.cluster import wait_until

NODES = [*(f"verifier-{index}" for index in range(4)), "sequencer-0", "sequencer-1"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # Only this build can act as the next protocol version.
    binary = get_binary_path("ATTESTLOG_FAULT_BIN")
    with OperatorCluster(tmp_path_factory.mktemp("procedures"), list(NODES), binary=binary) as cluster:
        yield cluster.set_up_machines()


@pytest.fixture(autouse=True)
def operation_load(cluster):
    with send_every_operation(cluster):
        yield


def read_problems(cluster, name):
    status = json.loads(cluster.send_request(name, "/v1/status", "monitoring.token")[1])
    return {problem["kind"]: problem["message"] for problem in status.get("problems", [])}


def read_gateway_key(cluster):
    return cluster.run_step("Create the key", "gateway").strip().split(",")[-1]


def restart_gateway(cluster):
    cluster.stop_service("gateway")
    cluster.start_service("gateway")
    wait_until(lambda: cluster.send_request("gateway", "/v1/status", "monitoring.token")[0], "the gateway answers")


def prepare_machine(cluster, name):
    """Returns its host and public key."""
    cluster.add_machine(name)
    _, host, public_key = cluster.run_step("Create the key", name).strip().split(",")
    cluster.issue_certificate(name)
    cluster.run_script('tar -xf shared.tar -C "$D"', name)
    return host, public_key


def read_epoch(cluster):
    return json.loads(cluster.run_script('attestlog epoch status --dir "$D" --json'))


def list_members(cluster, role=None):
    return [node["name"] for node in read_epoch(cluster)["nodes"] if role in (None, node["role"])]


def approve_proposal(cluster, names):
    for name in names:
        cluster.run_step("Approve the proposal", name)


def list_verifier_keys_and_stakes(status):
    return [(node["public_key"], node["stake"]) for node in status["nodes"] if node["role"] == "verifier"]


def complete_change(cluster):
    previous = read_epoch(cluster)
    epoch = json.loads((cluster.directory / "proposal.json").read_text())["proposal"]["config"]["epoch"]
    cluster.run_step("Submit the change")
    cluster.run_step("Publish the checkpoint")
    status = read_epoch(cluster)
    assert (epoch, (cluster.directory / "checkpoint").read_text().strip()) == (status["epoch"], status["checkpoint"])
    if list_verifier_keys_and_stakes(status) == list_verifier_keys_and_stakes(previous):
        assert status["checkpoint"] == previous["checkpoint"]
    else:
        assert status["checkpoint"].startswith(f"{epoch}:")
    commit_transfer(cluster)
    cluster.run_script('cp checkpoint "$D/"; attestlog audit --dir "$D" --replay')


def test_leaked_node_key(cluster):
    node = "verifier-1"
    new_key = cluster.run_step("Create the next key", node).strip()
    cluster.run_step("Propose a new key", NODE=node, NEW_KEY=new_key)
    approve_proposal(cluster, list_members(cluster, "verifier"))
    complete_change(cluster)
    assert {member["name"]: member["public_key"] for member in read_epoch(cluster)["nodes"]}[node] == new_key
    next_key_path = cluster.get_configuration_directory(node) / "nodes" / node / "next.key"
    wait_until(lambda: not next_key_path.exists(), "the node has erased its old key")
    assert cluster.run_step("Create the key", node).strip().endswith(new_key)
    cluster.run_step("Wait for the node", node)
    assert cluster.processes[node].poll() is None


def test_new_site(cluster):
    variables, new_names = {}, ["verifier-4", "sequencer-2"]
    for name, prefix in zip(new_names, ["VERIFIER", "SEQUENCER"], strict=True):
        variables[f"{prefix}_HOST"], variables[f"{prefix}_KEY"] = prepare_machine(cluster, name)
    cluster.run_step("Propose a new site", **variables)
    approve_proposal(cluster, [*list_members(cluster, "verifier"), *new_names])
    for name in new_names:
        cluster.run_step("Configure a node", name)
        cluster.start_service(name)
    complete_change(cluster)
    assert [node["name"] for node in read_epoch(cluster)["nodes"] if node["site"] == "north"] == new_names
    for name in new_names:
        cluster.run_step("Wait for the node", name)


def test_operator_who_leaves(cluster):
    leaving_names = ["verifier-0", "sequencer-0"]
    for name in leaving_names:
        cluster.stop_service(name)
    cluster.run_step("Propose a removal", NODES=",".join(leaving_names))
    approve_proposal(cluster, [name for name in list_members(cluster, "verifier") if name not in leaving_names])
    complete_change(cluster)
    assert not set(list_members(cluster)) & set(leaving_names)
    cluster.run_script('until attestlog compare --dir "$D"; do sleep 0.5; done')


def test_rotating_the_gateways_key(cluster):
    old_key, new_key = read_gateway_key(cluster), cluster.run_step("Create the gateway's next key", "gateway").strip()
    cluster.run_step("Add the gateway's key", OLD_KEY=old_key, NEW_KEY=new_key)
    cluster.run_step("Install the gateway's key", "gateway")
    restart_gateway(cluster)
    cluster.run_step("Revoke the gateway's key", OLD_KEY=old_key)
    commit_transfer(cluster)
    listing = json.loads(cluster.run_script('attestlog signer list --dir "$D" --json'))["signers"]
    signers = {signer["public_key"]: (signer["permissions"], signer["revoked"]) for signer in listing}
    permissions = "transfer,debit-issuer,freeze,limits"
    assert [signers[old_key], signers[new_key]] == [(permissions, True), (permissions, False)]
    assert f"{new_key} permissions={permissions}" in cluster.run_step("List the signers")


def test_key_with_too_few_permissions_is_reported_and_causes_no_final_rejection(cluster):
    new_key = cluster.run_step("Create the gateway's next key", "gateway").strip()
    cluster.run_script(f'attestlog signer add {new_key} --permissions transfer --dir "$D"')
    cluster.run_step("Install the gateway's key", "gateway")
    restart_gateway(cluster)
    commit_transfer(cluster)
    operations = [
        make_operation("transfer", debit=ISSUER, credit="2", amount=1),
        make_operation("set_limits", account="2", min_balance="0", max_balance="9000000"),
        make_operation("freeze", account="3", direction="debit", idempotency_key="fraud-case"),
    ]
    for operation in operations:
        code, text = cluster.send_request("gateway", "/v1/operations", TOKEN_FILE, {"operations": [operation]})
        assert code == 503 and "lacks the permissions" in text, text
    message = wait_until(lambda: read_problems(cluster, "gateway").get("missing_permission"), "it is reported")
    assert "debit-issuer, freeze, limits" in message
    cluster.run_script(f'{message.split("`")[1]} --dir "$D"')
    for operation in operations:
        commit_operations(cluster, [operation])
    wait_until(lambda: "missing_permission" not in read_problems(cluster, "gateway"), "the problem has ended")


def test_services_restart_after_every_genesis_node_is_replaced(cluster):
    for name in [name for name in list_members(cluster) if name in NODES]:
        new_name, role = f"{name}-next", name.split("-")[0]
        host, key = prepare_machine(cluster, new_name)
        cluster.run_step("Propose a replacement", NODE=name, NEW_NODE=new_name, ROLE=role, NEW_KEY=key, NEW_HOST=host)
        approve_proposal(cluster, [*list_members(cluster, "verifier"), new_name])
        cluster.run_step("Configure a node", new_name)
        cluster.start_service(new_name)
        complete_change(cluster)
        cluster.stop_service(name)
    restart_gateway(cluster)
    commit_transfer(cluster)
    for name in list_members(cluster):
        cluster.stop_service(name)
        cluster.start_service(name)
        cluster.run_step("Wait for the node", name)
        assert "maintenance" not in read_problems(cluster, name)


def test_gateway_reports_that_it_cannot_store_the_epoch_proofs(cluster):
    directory = cluster.get_configuration_directory("gateway") / "gateway"
    directory.chmod(0o500)
    cluster.run_step("Propose a higher limit", LIMIT="max_clock_skew_ms", VALUE="900")
    approve_proposal(cluster, list_members(cluster, "verifier"))
    complete_change(cluster)
    wait_until(lambda: "epoch proofs" in read_problems(cluster, "gateway").get("maintenance", ""), "it is reported", 30)
    stored_proofs = (directory / "epochs.bin").read_bytes() if (directory / "epochs.bin").exists() else b""
    directory.chmod(0o700)
    wait_until(lambda: "maintenance" not in read_problems(cluster, "gateway"), "the gateway has stored them")
    assert len((directory / "epochs.bin").read_bytes()) > len(stored_proofs)


def test_proposer_and_approver_are_warned_of_a_single_point_of_failure(cluster):
    first_name, *other_names = list_members(cluster, "verifier")
    for change, expected in [
        (f"--stake {first_name}=500", f"Warning: {first_name} holds 500 of the total stake"),
        (f"--remove {','.join(other_names)}", f"Warning: {first_name} holds 1 of the total stake 1,"),
        (f"--site {first_name}=east --site {other_names[0]}=east", "Warning: site east holds 2 of"),
        (f"--remove {','.join(list_members(cluster, 'sequencer')[1:])}", "Warning: there is 1 sequencer"),
    ]:
        assert expected in cluster.run_script(f'attestlog epoch propose {change} --dir "$D" --output proposal.json')
        assert expected in cluster.run_script('attestlog epoch approve proposal.json --dir "$D"', first_name)
        (cluster.directory / "proposal.json").unlink()


def test_full_capacity_is_raised(cluster):
    value = 2 * read_epoch(cluster)["limits"]["max_keys"]
    cluster.run_step("Propose a higher limit", LIMIT="max_keys", VALUE=str(value))
    approve_proposal(cluster, list_members(cluster, "verifier"))
    complete_change(cluster)
    assert read_epoch(cluster)["limits"]["max_keys"] == value


def test_upgrade(cluster):
    version = read_epoch(cluster)["protocol_version"] + 1

    def propose_version():
        cluster.run_step("Propose the next version", VERSION=str(version))
        approve_proposal(cluster, list_members(cluster, "verifier"))

    def list_causes():
        return read_epoch(cluster)["scheduled"]["unready"].values()

    propose_version()
    cluster.run_step("Submit the change", NO_WAIT="1")
    wait_until(
        lambda: any(f"protocol version {version}" in cause for cause in list_causes()), "a node lacks the version"
    )
    cluster.run_script('attestlog epoch cancel --dir "$D"')
    for name in list_members(cluster):
        cluster.stop_service(name)
        faults_path = cluster.get_configuration_directory(name) / "nodes" / name / "faults.json"
        faults_path.write_text('{"next_protocol_version": true}')
        cluster.start_service(name)
        cluster.run_step("Wait for the node", name)
    propose_version()
    complete_change(cluster)
    assert read_epoch(cluster)["protocol_version"] == version
