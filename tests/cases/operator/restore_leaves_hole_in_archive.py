"""A node must fill its archive from its peers, also after `restore`.

Trigger: the archiving verifier loses its disk, and is restored from the backup of a peer with the same `retention`.
`--control` starts it with an empty disk. The observer holds every block throughout.
"""

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import Load, start_cluster
from retention_settings import find_archived_height, format_retention

TUNING = "[tuning]\nsnapshot_interval_entries = 5000\n"


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        archive = cluster.path / "archive"
        cluster.run_command("cluster", "down")
        cluster.write_settings(["verifier-0"], f'retention = "1s"\narchive_directory = "archive"\n{TUNING}')
        cluster.write_settings(["verifier-1"], format_retention("1s") + TUNING)
        cluster.run_command("cluster", "up")
        with Load(cluster):
            wait_until(lambda: find_archived_height(archive), 180, "nothing is archived")
            cluster.stop_nodes(["verifier-0"])
            cluster.wipe_nodes(["verifier-0"])
            archived_height = find_archived_height(archive)
            wait_until(
                lambda: cluster.get_status("verifier-1").get("history_start_height", 0) > archived_height + 1,
                180,
                "verifier-1 does not prune",
            )
            backup = cluster.run_json_command("backup", "verifier-1", "--output=backup")
            if not IS_CONTROL:
                cluster.run_command("restore", "verifier-0", "--input=backup")
            cluster.start_nodes(["verifier-0"])
            wait_until(lambda: find_archived_height(archive) > backup["height"], 60, "archiving does not continue")
        if poll_until(lambda: cluster.run_command("audit", "--archive", archive, check=False).returncode == 0, 120):
            return []
        return [f"the archive keeps its hole: {cluster.get_status('verifier-0').get('problem')}"]


if __name__ == "__main__":
    run_case(find_faults)
