"""What a node records as lost at its first start with archives, after it has discarded blocks."""

import tomllib

from local_cluster import start_cluster
from retention_settings import format_archives, format_retention, list_block_objects
from test_archives import OPTIONS, configure_nodes, wait_until_pruned
from test_history_gate import commit_new_transfer

from harness.cluster import wait_until

OBSERVER = "observer-0"


def is_loss_accepted(cluster, name, height):
    path = cluster.get_node_path(name, "accepted-losses.toml")
    losses = tomllib.loads(path.read_text()).get("losses", []) if path.exists() else []
    return any(loss["first_height"] <= height <= loss["last_height"] for loss in losses)


def discard_first_payment(cluster, observer_settings, pruning_names):
    configure_nodes(cluster, lambda name: observer_settings if name == OBSERVER else format_retention("1s"))
    cluster.run_command("cluster", "up")
    height = commit_new_transfer(cluster)[1]["height"]
    wait_until_pruned(cluster, height, pruning_names)
    return height


def test_writer_archives_what_it_discarded_and_an_observer_holds(tmp_path):
    archive = tmp_path / "archive"
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        names = [name for name in cluster.node_names if name != OBSERVER]
        height = discard_first_payment(cluster, "", names)
        settings = {name: format_retention("1s", [archive], is_writer=name == "verifier-0") for name in names}
        configure_nodes(cluster, lambda name: settings.get(name, format_archives([archive])))
        cluster.run_command("cluster", "up")

        def is_archived():
            assert not any(is_loss_accepted(cluster, name, height) for name in names)
            return list_block_objects(archive, height)

        wait_until(is_archived, "the writer has fetched and archived the block")


def test_loss_is_withdrawn_when_a_writer_copies_its_older_archive(tmp_path):
    old_archive, archive = tmp_path / "old", tmp_path / "new"
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        names = [name for name in cluster.node_names if name != OBSERVER]
        height = discard_first_payment(cluster, format_retention("1s", [old_archive], True), cluster.node_names)

        def restart_with_observer(archives):
            settings = {name: format_retention("1s", [archive], is_writer=name == "verifier-0") for name in names}
            configure_nodes(cluster, lambda name: settings.get(name, format_retention("1s", archives, True)))
            cluster.run_command("cluster", "up")

        restart_with_observer([old_archive])
        wait_until(lambda: all(is_loss_accepted(cluster, name, height) for name in names), "the loss is accepted")
        restart_with_observer([old_archive, archive])
        wait_until(lambda: not any(is_loss_accepted(cluster, name, height) for name in names), "it is withdrawn")
        assert list_block_objects(archive, height)
