"""After `recover`, verifiers must catch up from the surviving sequencers and observer, also if those have `retention`.

Trigger: every verifier loses its disk, and the other nodes have pruned block 1. With `--control` nothing is pruned.
"""

from case_support import IS_CONTROL, poll_until, run_case
from operator_support import Load, start_cluster
from retention_settings import format_retention


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        verifiers = cluster.list_nodes("verifier")
        survivors = [name for name in cluster.list_nodes() if name not in verifiers]
        retention = "1h" if IS_CONTROL else "1s"
        cluster.run_command("cluster", "down")
        cluster.write_settings(
            cluster.list_nodes(), format_retention(retention) + "[tuning]\nsnapshot_interval_entries = 5000\n"
        )
        cluster.run_command("cluster", "up")
        lookup_path = f"/v1/transfers/{cluster.submit_transfer()['id']}"

        def is_pruned():
            return all(cluster.send_request(name, lookup_path)[1].get("status") == "unknown" for name in survivors)

        with Load(cluster):
            assert bool(poll_until(is_pruned, 20 if IS_CONTROL else 180)) != IS_CONTROL
        cluster.stop_nodes(verifiers)
        cluster.wipe_nodes(verifiers)
        for name in verifiers:
            cluster.run_command("recover", name, "--accept-risk", "--without", ",".join(verifiers))
        cluster.start_nodes(verifiers)
        if cluster.can_commit(45):
            return []
        print(cluster.describe_nodes())
        return [
            f"no payment commits within 45 s after recover; verifier-0 reports: "
            f"{cluster.get_status('verifier-0').get('problem')}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
