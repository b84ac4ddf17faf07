"""`recover` must not continue from the end of a restored archive that no node can reach, because an object is damaged.

Every data directory is lost. The operator restores the backup and, as `recover` advises, the archive that continues it.
One bit is flipped in an archived object above the backup. The log must resume with the blocks below it.
With `--control` the archive is intact.
"""

import re
import shutil

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import start_cluster
from retention_settings import list_block_objects, parse_heights

OBSERVER = "observer-0"
SETTINGS = 'retention = "1s"\n[tuning]\nsnapshot_interval_entries = 500\n'


def find_faults():
    with start_cluster("--stakes=3,2,2,2", "--id-window-after=2s", "--id-window-before=1s") as cluster:
        archive, names = cluster.root / "archive", cluster.list_nodes()
        cluster.stop_nodes([OBSERVER])
        cluster.write_settings([OBSERVER], f'archive_directory = "{archive}"\n{SETTINGS}')
        cluster.start_nodes([OBSERVER])
        cluster.wait_until_ready([OBSERVER])
        backup_height = cluster.run_json_command("backup", OBSERVER, "--output=backup")["height"]

        def list_later_objects():
            return [path for path in list_block_objects(archive) if parse_heights(path.name).start > backup_height + 1]

        non_verifiers = [name for name in names if not name.startswith("verifier")]

        def restore_archive(path, *options):
            cluster.stop_nodes(non_verifiers)
            shutil.rmtree(cluster.path / "data" / OBSERVER)
            cluster.run_command("restore", OBSERVER, "--allow-gaps", f"--input={path}", *options)
            cluster.start_nodes(non_verifiers)

        wait_until(lambda: cluster.submit_transfer() and len(list_later_objects()) >= 8, 180, "archiving")
        cluster.run_command("cluster", "down")
        if not IS_CONTROL:
            path = list_later_objects()[4]
            damaged_height = parse_heights(path.name).start
            content = bytearray(path.read_bytes())
            content[9] ^= 1
            path.write_bytes(content)

        cluster.wipe_nodes(names)
        for name in names:
            cluster.run_command("restore", name, "--input=backup")
        restore_archive(archive)
        refusal = cluster.run_command("recover", "verifier-0", "--accept-risk", check=False).stderr
        if advice := re.search(r"--last-height (\d+)", refusal):
            last_height = int(advice[1])
            assert not IS_CONTROL and last_height >= damaged_height - 1, refusal
            restore_archive(archive, f"--last-height={last_height}")
        options = ["--without-archives"] if "--without-archives" in refusal else []
        for name in cluster.list_nodes("verifier"):
            report = cluster.run_json_command("recover", name, "--accept-risk", *options)
            assert report["height"] > backup_height, report
        cluster.start_nodes([*cluster.list_nodes("verifier"), "gateway"])
        if cluster.can_commit(60):
            return []
        print(cluster.describe_nodes())
        return ["`recover` accepted a height that no node can execute, and 60 s later the log has not resumed"]


if __name__ == "__main__":
    run_case(find_faults)
