"""A recovery while the archive's volume is not mounted."""

import shutil

from local_cluster import make_transfer, start_cluster
from retention_settings import find_archived_height, format_archives

from harness.cluster import wait_until

OPTIONS = ["--sequencers=1", "--verifiers=1", "--observers=1", "--accounts=100"]
WRITER = "observer-0"


def test_proposal_is_refused_while_the_volume_of_a_restored_writer_is_not_mounted(tmp_path):
    archive = tmp_path / "archive"
    with start_cluster(tmp_path, *OPTIONS) as cluster:
        cluster.run_command("cluster", "down")
        settings = format_archives([archive], is_writer=True) + 'archive_snapshot_interval = "1s"\n'
        path = cluster.get_node_path(WRITER, "node.toml")
        path.write_text(settings + path.read_text())
        cluster.run_command("cluster", "up")

        def commit_transfer():
            (result,) = cluster.submit_transfers(make_transfer(1, 2, 1))
            return result["status"] == "committed" and result["height"]

        wait_until(commit_transfer, "a first transfer commits")
        wait_until(lambda: cluster.try_command("backup", WRITER, "--output=backup").returncode == 0, "a backup", 120)
        height = wait_until(commit_transfer, "a transfer commits after the backup")
        wait_until(lambda: find_archived_height(archive) >= height, "the transfer is archived", 120)
        cluster.run_command("cluster", "down")
        shutil.rmtree(cluster.directory / "data")
        for watermark_path in cluster.directory.glob("nodes/*/journal.watermark"):
            watermark_path.unlink()
        archive.rename(tmp_path / "volume")
        archive.mkdir()

        for name in cluster.node_names:
            cluster.run_command("restore", name, "--input=backup")
            cluster.run_command("cluster", "start", name)

        def is_refused():
            result = cluster.try_command("recover", "propose", "--output=recovery.json")
            assert result.returncode != 0, f"the archive has height {height}, but: {result.stdout}"
            return "--without-archives" in result.stderr

        wait_until(is_refused, "recover names the option that gives up an archive", 120)
        assert list(archive.iterdir()) == []
