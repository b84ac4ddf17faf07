"""A cluster that is restored from the backup of a node with `retention` must resume after `recover`.

Trigger: the backup's source has pruned, and the verifiers have no `retention`. `--control` backs up a verifier.
"""

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster
from retention_settings import format_archives, format_retention


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        cluster.run_command("cluster", "down")
        cluster.write_settings(cluster.list_nodes(), format_archives(["archive"]))
        settings = format_retention("1s", ["archive"], is_writer=True) + "[tuning]\nsnapshot_interval_entries = 5000\n"
        cluster.write_settings(["observer-0"], settings)
        cluster.run_command("cluster", "up")
        with Load(cluster):
            wait_until(lambda: cluster.get_status("observer-0").get("history_start_height", 0) > 1, 180, "pruning")
        backup = cluster.run_json_command("backup", "verifier-0" if IS_CONTROL else "observer-0", "--output=backup")
        cluster.restore_cluster("backup", recovery_options=["--without-archives"])
        if cluster.can_commit(25):
            return []
        print(cluster.describe_nodes())
        result = cluster.run_command("accept-loss", f"--heights=1-{backup['first_height'] - 1}", check=False)
        return [f"no payment commits within 25 s; accept-loss exits with {result.returncode} {result.stderr.strip()}"]


if __name__ == "__main__":
    run_case(find_faults)
