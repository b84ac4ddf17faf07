"""Disaster recovery where the backup, the epoch proofs and the surviving copies of the log differ."""

import shutil

import pytest
from local_cluster import make_transfer, start_cluster
from retention_settings import find_archived_height

from harness.cluster import wait_until

OBSERVER = "observer-0"
VERIFIERS = [f"verifier-{index}" for index in range(4)]
NODES = [*VERIFIERS, "sequencer-0", "sequencer-1", OBSERVER]


@pytest.fixture
def cluster(tmp_path):
    options = ["--sequencers=2", "--stakes=10,9,8,7", "--observers=1", "--accounts=100"]
    with start_cluster(tmp_path, *options, "--id-window-after=4s", "--id-window-before=1s") as cluster:
        commit_transfer(cluster)
        cluster.run_command("backup", OBSERVER, "--output", tmp_path / "backup")
        yield cluster


def commit_transfer(cluster):
    def try_commit():
        (result,) = cluster.submit_transfers(make_transfer(1, 2, 1))
        return result["status"] == "committed" and result

    return wait_until(try_commit, "a payment commits")


def restore_node(cluster, name, source="backup", *options):
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.run_command("restore", name, "--input", cluster.working_directory / source, *options)


def restore_cluster(cluster):
    cluster.run_command("cluster", "down")
    for name in NODES:
        restore_node(cluster, name)


def resume_log(cluster):
    cluster.run_command("recover", "--accept-risk")
    cluster.run_command("cluster", "up")


@pytest.mark.parametrize("stale_node", [OBSERVER, "sequencer-1", "verifier-3"])
def test_proof_of_a_replaced_boundary_above_the_resumed_log_stops_no_other_node(cluster, stale_node):
    while commit_transfer(cluster)["height"] < 600:
        pass
    proposal, approval = (cluster.working_directory / name for name in ["proposal.json", "approval.json"])
    cluster.run_command("epoch", "propose", "--limit=max_holds=9000000", "--output", proposal)
    cluster.run_command("epoch", "approve", proposal, "--output", approval)
    cluster.run_command("epoch", "submit", proposal, approval)
    epoch_directory = cluster.get_data_directory(stale_node) / "epochs"
    wait_until(lambda: list(epoch_directory.glob("*.proof")), "the proof is stored")
    stored_proofs = shutil.copytree(epoch_directory, cluster.working_directory / "epochs")
    restore_cluster(cluster)
    proof_path = cluster.directory / "epochs.bin"
    replaced_proofs = proof_path.read_bytes()
    resume_log(cluster)
    commit_transfer(cluster)

    cluster.kill_nodes(stale_node, VERIFIERS[0])
    shutil.rmtree(cluster.get_data_directory(stale_node))
    proof_path.write_bytes(replaced_proofs)
    shutil.copytree(stored_proofs, epoch_directory, dirs_exist_ok=True)
    for name in [stale_node, VERIFIERS[0]]:
        cluster.run_command("cluster", "start", name)
    wait_until(lambda: (cluster.get_status(stale_node) or {}).get("ready"), "the stale node follows the recovery")
    wait_until(lambda: (cluster.get_status(VERIFIERS[0]) or {}).get("voting"), "the restarted verifier votes")
    commit_transfer(cluster)
    assert [cluster.fetch_status(name)["epoch"] for name in NODES] == [0] * len(NODES)


def test_log_resumes_from_an_archive_that_is_ahead_of_the_backup(cluster):
    archive = cluster.working_directory / "archive"
    settings = f'retention = "1s"\narchive_directory = "{archive}"\n[tuning]\nsnapshot_interval_entries = 1000\n'
    cluster.run_command("cluster", "stop", OBSERVER)
    cluster.get_node_path(OBSERVER, "node.toml").write_text(settings)
    cluster.run_command("cluster", "start", OBSERVER)
    height = commit_transfer(cluster)["height"]
    block = cluster.read_block(height)

    def is_block_archived():
        cluster.submit_transfers(*(make_transfer(1, 2, 1) for _ in range(50)))
        return find_archived_height(archive) > height

    wait_until(is_block_archived, "the block is archived", timeout=120)
    restore_cluster(cluster)
    error = cluster.run_failing_command("recover", VERIFIERS[0], "--accept-risk")
    assert f"the archive of {OBSERVER} reaches" in error
    cluster.run_command("cluster", "down")
    unmounted = archive.rename(archive.with_name("unmounted"))
    assert "holds no archive" in cluster.run_failing_command("recover", VERIFIERS[0], "--accept-risk")
    unmounted.rename(archive)
    restore_node(cluster, "sequencer-0", "archive", "--allow-gaps")
    resume_log(cluster)
    assert commit_transfer(cluster)["height"] > height
    assert cluster.read_block(height)["hash"] == block["hash"]
