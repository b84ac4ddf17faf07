"""One round of the advice of `recover` must suffice if the archive begins above a hole and holds an epoch change.

Every data directory is lost. The operator restores the backup and an archive whose first objects are lost too.
With `--control` the archive is whole.
"""

import re

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster
from retention_settings import list_block_objects, parse_heights

OBSERVER = "observer-0"
SETTINGS = 'retention = "1s"\n[tuning]\nsnapshot_interval_entries = 500\n'


def follow_advice(cluster, advice, archive):
    """Does only what `advice` says. Returns the result of the observer's restore."""
    names = cluster.list_nodes()
    cluster.run_command("cluster", "down")
    if "delete every epochs.bin and checkpoint" in advice:
        for path in [*cluster.path.rglob("epochs.bin"), *cluster.path.glob("checkpoint")]:
            path.unlink()
    other_names = [name for name in names if name != OBSERVER and "every other node" in advice]
    cluster.wipe_nodes([OBSERVER, *other_names])
    for name in other_names:
        cluster.run_command("restore", name, "--input=backup")
    source = "backup" if "from an earlier backup" in advice else archive
    last_height = re.search(r"--last-height (\d+)", advice)[1]
    return cluster.run_command(
        "restore", OBSERVER, "--allow-gaps", f"--last-height={last_height}", f"--input={source}", check=False
    )


def find_faults():
    with start_cluster("--stakes=3,2,2,2", "--id-window-after=2s", "--id-window-before=1s") as cluster:
        archive, names, verifiers = cluster.root / "archive", cluster.list_nodes(), cluster.list_nodes("verifier")
        non_verifiers = [name for name in names if name not in verifiers]
        cluster.stop_nodes([OBSERVER])
        cluster.write_settings([OBSERVER], f'archive_directory = "{archive}"\n{SETTINGS}')
        cluster.start_nodes([OBSERVER])
        cluster.wait_until_ready([OBSERVER])
        backup_height = cluster.run_json_command("backup", "verifier-0", "--output=backup")["height"]

        def list_objects():
            """Returns the last height of each archived object, by its path."""
            return {path: parse_heights(path.name).stop - 1 for path in list_block_objects(archive)}

        def wait_for_object_above(height):
            def find_height():
                return min((it for it in list_objects().values() if it > height), default=None)

            with Load(cluster, thread_count=1, batch_size=100):
                return wait_until(find_height, 120, f"the archive passes height {height}")

        # Three, so that the hole is not only blocks that the next object repeats.
        hole_height = wait_for_object_above(wait_for_object_above(wait_for_object_above(backup_height)))
        cluster.change_epoch("--limit=max_holds=9000000", timeout="120s")
        payment_height = wait_until(lambda: cluster.submit_transfer().get("height"), 120, "a payment commits")
        wait_for_object_above(payment_height)
        wait_until(lambda: any(archive.glob("links/*")), 120, "the archive has the epoch's proof")
        cluster.run_command("cluster", "down")
        for path, last_height in list_objects().items():
            if last_height <= hole_height and not IS_CONTROL:
                path.unlink()

        cluster.wipe_nodes(names)
        for path in [*cluster.path.rglob("epochs.bin"), *cluster.path.glob("checkpoint")]:
            path.unlink()
        for name in names:
            source = ["--allow-gaps", f"--input={archive}"] if name == OBSERVER else ["--input=backup"]
            cluster.run_command("restore", name, *source)
        cluster.start_nodes(non_verifiers)
        options = []
        if not IS_CONTROL:
            advice = cluster.run_command("recover", verifiers[0], "--accept-risk", check=False).stderr
            assert "--last-height" in advice and "--without-archives" in advice, advice
            options = ["--without-archives"]
            if (result := follow_advice(cluster, advice, archive)).returncode:
                return [f"`restore` refuses the advice: {result.stderr}"]
            cluster.start_nodes(non_verifiers)
        for name in verifiers:
            if (result := cluster.run_command("recover", name, "--accept-risk", *options, check=False)).returncode:
                return [f"`recover` refuses again: {result.stderr}"]
        cluster.start_nodes([*verifiers, "gateway"])
        return [] if cluster.can_commit(120) else [f"the log has not resumed: {cluster.describe_nodes()}"]


if __name__ == "__main__":
    run_case(find_faults)
