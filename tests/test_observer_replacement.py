"""An epoch replaces the only nodes that hold the blocks which all others have pruned."""

import shutil

from local_cluster import make_transfer, start_cluster
from retention_settings import format_archives, format_retention
from test_history_gate import SHORT_ID_WINDOW, commit_new_transfer

from harness.cluster import GATEWAY, wait_until

OPTIONS = ["--sequencers=1", "--verifiers=4", "--observers=2", "--accounts=100", *SHORT_ID_WINDOW]
OLD_NAMES, NEW_NAMES = ["observer-0", "observer-1"], ["observer-2", "observer-3"]


def prune_all_but_the_observers(cluster, last_height, archives=()):
    """The observers write `archives`."""
    names = [name for name in cluster.node_names if name not in OLD_NAMES]
    cluster.run_command("cluster", "down")
    for name in cluster.node_names:
        settings = format_retention("1s", archives) + "tuning.snapshot_interval_entries = 500\n"
        if name in OLD_NAMES:
            settings = format_archives(archives, is_writer=True) + 'archive_snapshot_interval = "2s"\n'
        path = cluster.get_node_path(name, "node.toml")
        path.write_text(settings + path.read_text())
    cluster.run_command("cluster", "up")

    def has_pruned():
        cluster.submit_transfers(*[make_transfer(1, 2, 1) for _ in range(200)])
        return all(cluster.fetch_status(name)["history_start_height"] > last_height for name in names)

    wait_until(has_pruned, "the verifiers and the sequencer have pruned")


def start_replacements(cluster, archives=()):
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
        settings = f'data_directory = "{cluster.working_directory / name}"\n' + format_archives(archives)
        cluster.get_node_path(name, "node.toml").write_text(settings)
        cluster.run_command("init-node", "--name", name)
        cluster.start_command("node", "--name", name)


def test_new_observers_sign_only_once_they_hold_what_the_verifiers_discard(tmp_path):
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        payment, result = commit_new_transfer(cluster)
        prune_all_but_the_observers(cluster, result["height"])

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


def test_observers_that_are_gone_leave_and_their_archive_answers(tmp_path):
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        (payment, result), archives = commit_new_transfer(cluster), [tmp_path / "archive"]
        prune_all_but_the_observers(cluster, result["height"], archives)
        cluster.kill_nodes(*OLD_NAMES)
        start_replacements(cluster, archives)
        cluster.run_command("epoch", "submit", "proposal.json", "approval.json", "--no-wait")
        wait_until(lambda: cluster.fetch_status(GATEWAY)["epoch"] == 1, "the gateway has completed the change")
        path = f"/v1/transfers/{payment['id']}"
        for name in [*NEW_NAMES, GATEWAY]:
            wait_until(lambda name=name: cluster.send_request(path, server=name)[1].get("status") == "committed", name)
