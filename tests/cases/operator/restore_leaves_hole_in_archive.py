"""A node must fill its archive from its peers before it prunes further, also after `restore`.

Trigger: the archiving verifier loses its disk, and is restored from the backup of a peer with the same `retention`.
`--control` starts it with an empty disk. The observer holds every block throughout.
"""

import re

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster

TUNING = "[tuning]\nsnapshot_interval_entries = 5000\n"


def list_ranges(directory):
    return sorted(tuple(map(int, re.findall(r"\d+", path.name)[:2])) for path in directory.glob("segments/*.segment"))


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        archive = cluster.path / "archive"
        cluster.run_command("cluster", "down")
        cluster.write_settings(["verifier-0"], f'retention = "1s"\narchive_directory = "archive"\n{TUNING}')
        cluster.write_settings(["verifier-1"], f'retention = "1s"\n{TUNING}')
        cluster.run_command("cluster", "up")
        with Load(cluster):
            wait_until(lambda: list_ranges(archive), 180, "nothing is archived")
            cluster.stop_nodes(["verifier-0"])
            cluster.wipe_nodes(["verifier-0"])
            archived_height = list_ranges(archive)[-1][1]
            wait_until(
                lambda: list_ranges(cluster.path / "data/verifier-1")[0][0] > archived_height + 1,
                180,
                "verifier-1 does not prune",
            )
            backup = cluster.run_json_command("backup", "verifier-1", "--output=backup")
            if not IS_CONTROL:
                cluster.run_command("restore", "verifier-0", "--input=backup")
            cluster.start_nodes(["verifier-0"])
            wait_until(lambda: list_ranges(archive)[-1][1] > backup["height"], 60, "archiving does not continue")
        print(f"archive: {list_ranges(archive)}; problem: {cluster.get_status('verifier-0').get('problem')}")
        cluster.stop_nodes(["verifier-0"])
        audit = cluster.run_command("audit", "--archive", archive, check=False)
        return [f"the archive no longer passes the audit: {audit.stderr.strip()[-300:]}"] if audit.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
