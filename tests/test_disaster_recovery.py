"""Runs the commands of docs/disaster-recovery.md."""

import json
import os
import re
import shutil
import subprocess

import pytest
from environment import REPOSITORY
from local_cluster import make_transfer, start_cluster
from operator_cluster import OperatorCluster, commit_transfer, parse_steps

from harness.cluster import wait_until

STEPS = parse_steps((REPOSITORY / "docs" / "disaster-recovery.md").read_text())
VERIFIERS = [f"verifier-{index}" for index in range(4)]
NODES = [*VERIFIERS, "sequencer-0", "observer-0"]


def read_balance(cluster):
    return json.loads(cluster.run_script('attestlog balance 3 --dir "$D" --json'))["balance"]


def run_failing_script(cluster, script, name):
    with pytest.raises(AssertionError) as failure:
        cluster.run_script(script, name)
    return str(failure.value)


def test_separate_operators_recover_with_files(tmp_path):
    with OperatorCluster(tmp_path, NODES) as cluster:
        cluster.set_up_machines()
        commit_transfer(cluster)
        assert "needs no recovery" in run_failing_script(cluster, STEPS["Propose the recovery"], "verifier-0")
        backup, old_data = str(tmp_path / "backup"), str(tmp_path / "old-data")
        cluster.run_step("Back up the log", "observer-0", BACKUP=backup)
        commit_transfer(cluster)
        cluster.run_step("Back up the log", "observer-0", BACKUP=old_data)

        for name in NODES:
            cluster.stop_service(name)
            shutil.rmtree(tmp_path / name / "data")
        for name in ["verifier-0", "observer-0"]:
            cluster.run_script(STEPS["Restore a node"], name, BACKUP=backup)
        for name in NODES[:-1]:
            cluster.start_service(name)
        assert "--without observer-0" in run_failing_script(cluster, STEPS["Propose the recovery"], "verifier-0")
        cluster.start_service("observer-0")
        for name in NODES:
            wait_until(lambda name=name: cluster.send_request(name, "/metrics")[0], f"{name} listens")
        assert "from position 1 on is lost" in cluster.run_script(STEPS["Propose the recovery"], "verifier-0")

        assert "must be stopped" in run_failing_script(cluster, STEPS["Approve the recovery"], "verifier-1")
        for name in VERIFIERS[1:3]:
            cluster.stop_service(name)
            cluster.run_script(STEPS["Approve the recovery"], name)
        assert "stake 2 of 4" in run_failing_script(cluster, STEPS["Submit the recovery"], "verifier-1")
        cluster.start_service("verifier-1")
        cluster.stop_service("verifier-3")
        for step in ["Approve the recovery", "Approve the recovery", "Submit the recovery", "Submit the recovery"]:
            cluster.run_script(STEPS[step], "verifier-3")
        for name in VERIFIERS[2:]:
            cluster.start_service(name)
        for name in NODES:
            cluster.run_step("Wait for the node", name)

        cluster.run_script(STEPS["List the lost entries"], "verifier-3", OLD_DATA=old_data)
        [lost] = map(json.loads, (tmp_path / "lost.jsonl").read_text().splitlines())
        assert (lost["position"], lost["credit"], lost["status"]) == (1, "3", "committed")
        cluster.stop_service("gateway")
        cluster.start_service("gateway")
        assert read_balance(cluster) == "1"
        # The quorum now needs the verifier that did not approve.
        cluster.stop_service("verifier-3")
        commit_transfer(cluster)
        assert read_balance(cluster) == "2"
        cluster.run_step("Back up the log", "observer-0", BACKUP=str(tmp_path / "later-backup"))


def test_one_operator_recovers_in_one_step(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=4", "--observers=1", "--accounts=100") as cluster:
        backup, old_data = tmp_path / "backup", tmp_path / "old-data"
        environment = os.environ | {"D": str(cluster.directory), "BACKUP": str(backup), "OLD_DATA": str(old_data)}

        def run_step(step, **variables):
            script = f'attestlog() {{ "{cluster.binary}" "$@"; }}\n{STEPS[step]}'
            return subprocess.check_output(
                ["bash", "-euc", script], cwd=tmp_path, env=environment | variables, text=True
            )

        cluster.submit_transfers(make_transfer(1, 2, 1))
        cluster.run_command("backup", "observer-0", "--output", backup)
        lost_payment = make_transfer(3, 4, 250)
        [result] = cluster.submit_transfers(lost_payment)
        cluster.read_block(result["height"] + 2, "observer-0")
        cluster.run_command("cluster", "down")
        shutil.copytree(cluster.get_data_directory("observer-0"), old_data)
        for name in NODES:
            shutil.rmtree(cluster.get_data_directory(name))
            run_step("Restore a node", NAME=name)

        plan = cluster.run_failing_command("recover", "--replaced-log", old_data)
        assert re.search(r"old-data has 1 lost entries.*--accept-risk", plan), plan
        report = cluster.run_json(
            "recover", "propose", "--replaced-log", old_data, "--output", tmp_path / "unused.json"
        )
        assert [entry["id"] for entry in report["lost_entries"]] == [lost_payment["id"]]
        assert "Approved by verifier-0, verifier-1, verifier-2, verifier-3" in run_step("Recover a local cluster")
        assert "Nothing was changed" in run_step("Recover a local cluster")

        run_step("List the lost entries")
        assert json.loads((tmp_path / "lost.jsonl").read_text())["id"] == lost_payment["id"]
        [result] = cluster.submit_transfers(make_transfer(3, 4, 250))
        assert (result["status"], result["position"]) == ("committed", report["first_lost_position"])
        audit = cluster.run_json("audit", "--replay", "--node", "observer-0", "--min-height", result["height"])
        assert audit["end_position"] == 2
