"""A cluster that is restored from the backup of a node with `retention` must resume after `recover`.

Trigger: the backup's source has pruned, and the verifiers have no `retention`. `--control` backs up a verifier.
"""

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        cluster.stop_nodes(["observer-0"])
        cluster.write_settings(
            ["observer-0"],
            'retention = "1s"\narchive_directory = "archive"\n[tuning]\nsnapshot_interval_entries = 5000\n',
        )
        cluster.start_nodes(["observer-0"])
        with Load(cluster):
            wait_until(
                lambda: len(list(cluster.path.glob("archive/segments/*.segment"))) > 1, 180, "observer-0 does not prune"
            )
        backup = cluster.run_json_command("backup", "verifier-0" if IS_CONTROL else "observer-0", "--output=backup")
        cluster.restore_cluster("backup")
        if cluster.can_commit(25):
            return []
        print(cluster.describe_nodes())
        result = cluster.run_command("accept-loss", f"--heights=1-{backup['first_height'] - 1}", check=False)
        return [f"no payment commits within 25 s; accept-loss exits with {result.returncode} {result.stderr.strip()}"]


if __name__ == "__main__":
    run_case(find_faults)
