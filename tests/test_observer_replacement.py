"""An epoch replaces the only nodes that hold the blocks which all others have pruned."""

import re
import shutil

from local_cluster import make_transfer, start_cluster
from test_history_gate import PRUNING_SETTINGS, SHORT_ID_WINDOW, commit_new_transfer

from harness.cluster import GATEWAY, wait_until

OPTIONS = ["--sequencers=1", "--verifiers=4", "--observers=2", "--accounts=100", *SHORT_ID_WINDOW]
OLD_NAMES, NEW_NAMES = ["observer-0", "observer-1"], ["observer-2", "observer-3"]


def prune_all_but_the_observers(cluster, last_height):
    names = [name for name in cluster.node_names if name not in OLD_NAMES]
    cluster.run_command("cluster", "down")
    for path in [cluster.get_node_path(name, "node.toml") for name in names]:
        path.write_text(PRUNING_SETTINGS + path.read_text())
    cluster.run_command("cluster", "up")

    def has_pruned():
        cluster.submit_transfers(*[make_transfer(1, 2, 1) for _ in range(200)])
        return all(cluster.fetch_status(name)["history_start_height"] > last_height for name in names)

    wait_until(has_pruned, "the verifiers and the sequencer have pruned")


def start_replacements(cluster):
    """Also writes the proposal that replaces the observers, and its approval."""
    changes = [f"--remove={','.join(OLD_NAMES)}"]
    for index, name in enumerate(NEW_NAMES):
        key = cluster.try_command("keygen", "--name", name).stdout.strip()
        port = cluster.base_port + 100 + 3 * index
        cluster.addresses["nodes"][name] = {"http": f"127.0.0.1:{port + 2}"}
        changes.append(f"--add=name={name},role=observer,public_key={key},address=127.0.0.1:{port}")
    cluster.run_command("epoch", "propose", *changes, "--output=proposal.json")
    cluster.run_command("epoch", "approve", "proposal.json", "--output=approval.json")
    for name in NEW_NAMES:
        cluster.get_node_path(name, "node.toml").write_text(f'data_directory = "{cluster.working_directory / name}"\n')
        cluster.run_command("init-node", "--name", name)
        cluster.start_command("node", "--name", name)


def test_change_waits_until_the_history_is_safe_without_the_leaving_observers(tmp_path):
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        payment, result = commit_new_transfer(cluster)
        prune_all_but_the_observers(cluster, result["height"])

        assert "are not safe without" in cluster.run_failing_command("cluster", "remove", *OLD_NAMES, "--timeout=8s")
        cluster.run_command("epoch", "cancel")

        start_replacements(cluster)
        old_directories = [cluster.get_data_directory(name) for name in OLD_NAMES]
        cluster.run_command("epoch", "submit", "proposal.json", "approval.json")
        for name in NEW_NAMES:
            assert cluster.fetch_status(name)["history_start_height"] <= 1
        for name, directory in zip(OLD_NAMES, old_directories, strict=True):
            cluster.run_command("cluster", "stop", name)
            shutil.rmtree(directory)
        assert cluster.fetch_json(f"/v1/transfers/{payment['id']}")["position"] == result["position"]
        for name in NEW_NAMES:
            assert cluster.run_json("audit", "--node", name, "--replay")["valid"]


def test_observers_that_are_gone_leave_after_the_command_that_the_refusal_names(tmp_path):
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        _, result = commit_new_transfer(cluster)
        prune_all_but_the_observers(cluster, result["height"])
        cluster.kill_nodes(*OLD_NAMES)
        start_replacements(cluster)
        cluster.run_command("epoch", "submit", "proposal.json", "approval.json", "--no-wait")

        def find_command():
            """The heights are stable once the new observers hold all that the other nodes still have."""
            statuses = [cluster.get_status(name) for name in NEW_NAMES]
            if all(
                status.get("ready") and status["history_start_height"] <= read_first_held_height()
                for status in statuses
            ):
                causes = cluster.run_json("epoch", "status")["scheduled"]["unready"]
                return re.search("`attestlog (accept-loss --force.*?)`", causes["verifier-0"])
            return None

        def read_first_held_height():
            return min(cluster.fetch_status(name)["history_start_height"] for name in cluster.list_names("verifier"))

        cluster.run_command(*wait_until(find_command, "the new observers have backfilled")[1].split())
        wait_until(lambda: cluster.fetch_status(GATEWAY)["epoch"] == 1, "the gateway has completed the change")
