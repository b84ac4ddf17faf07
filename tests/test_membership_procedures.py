"""Follows each procedure of docs/membership.md with separate operators, who share only files."""

import json

import pytest
from environment import get_binary_path
from operator_cluster import OperatorCluster, commit_transfer

from harness.cluster import wait_until

NODES = [*(f"verifier-{index}" for index in range(4)), "sequencer-0", "sequencer-1"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # Only this build can act as the next protocol version.
    binary = get_binary_path("ATTESTLOG_FAULT_BIN")
    with OperatorCluster(tmp_path_factory.mktemp("procedures"), list(NODES), binary=binary) as cluster:
        yield cluster.set_up_machines()


def read_epoch(cluster):
    return json.loads(cluster.run_script('attestlog epoch status --dir "$D" --json'))


def list_members(cluster, role=None):
    return [node["name"] for node in read_epoch(cluster)["nodes"] if role in (None, node["role"])]


def approve_proposal(cluster, names):
    for name in names:
        cluster.run_step("Approve the proposal", name)


def complete_change(cluster):
    epoch = json.loads((cluster.directory / "proposal.json").read_text())["proposal"]["config"]["epoch"]
    cluster.run_step("Submit the change")
    cluster.run_step("Publish the checkpoint")
    assert (cluster.directory / "checkpoint").read_text().startswith(f"{epoch}:")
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
        cluster.add_machine(name)
        _, variables[f"{prefix}_HOST"], variables[f"{prefix}_KEY"] = (
            cluster.run_step("Create the key", name).strip().split(",")
        )
        cluster.issue_certificate(name)
        cluster.run_script('tar -xf shared.tar -C "$D"', name)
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
    old_key = cluster.run_step("Create the key", "gateway").strip().split(",")[-1]
    cluster.run_step(
        "Add the gateway's key", NEW_KEY=cluster.run_step("Create the gateway's next key", "gateway").strip()
    )
    cluster.run_step("Install the gateway's key", "gateway")
    cluster.stop_service("gateway")
    cluster.start_service("gateway")
    cluster.run_step("Revoke the gateway's key", OLD_KEY=old_key)
    commit_transfer(cluster)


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
