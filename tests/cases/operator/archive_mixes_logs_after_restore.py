"""After a disaster recovery, a node must not add the new log's segments to an archive of the replaced log.

Trigger: the cluster is restored from a backup that ends below the end of the surviving archive.
`--control` restores a backup that ends above it.
"""

import re

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import Load, start_cluster


def list_ranges(directory):
    return sorted(tuple(map(int, re.findall(r"\d+", path.name)[:2])) for path in directory.glob("segments/*.segment"))


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        archive = cluster.path / "archive"
        cluster.run_command("cluster", "down")
        cluster.write_settings(
            ["verifier-0"],
            'retention = "1s"\narchive_directory = "archive"\n[tuning]\nsnapshot_interval_entries = 5000\n',
        )
        cluster.run_command("cluster", "up")
        cluster.run_command("backup", "observer-0", "--output=old")
        with Load(cluster):
            wait_until(
                lambda: any(last_height > 100 for _, last_height in list_ranges(archive)), 180, "nothing is archived"
            )
        cluster.run_command("backup", "observer-0", "--output=recent")
        archived_height = list_ranges(archive)[-1][1]
        try:
            report = cluster.restore_cluster("recent" if IS_CONTROL else "old")[0]
        except RuntimeError as error:
            if "archive" in str(error):
                return []
            raise
        print(f"the archive ends at height {archived_height}; recover printed {report}")
        with Load(cluster):
            poll_until(lambda: list_ranges(archive)[-1][0] > archived_height, 70)
        print(f"archive: {list_ranges(archive)}; problem: {cluster.get_status('verifier-0').get('problem')}")
        cluster.stop_nodes(["verifier-0"])
        audit = cluster.run_command("audit", "--archive", archive, check=False)
        return [f"the archive no longer passes the audit: {audit.stderr.strip()[-300:]}"] if audit.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
