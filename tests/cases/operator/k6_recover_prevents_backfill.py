"""A node with a long `retention` must backfill what the source of its backup had pruned.

Trigger: `recover` runs between `restore` and the node's first start. `--control` omits it.
"""

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import Load, start_cluster
from retention_settings import format_retention

NODE = "verifier-3"


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        lookup_path = f"/v1/transfers/{cluster.submit_transfer()['id']}"

        def read_status(name):
            return cluster.send_request(name, lookup_path)[1].get("status")

        cluster.stop_nodes(["observer-0"])
        cluster.write_settings(["observer-0"], format_retention("1s") + "[tuning]\nsnapshot_interval_entries = 5000\n")
        cluster.write_settings([NODE], format_retention("90days"))
        cluster.start_nodes(["observer-0"])
        with Load(cluster):
            wait_until(lambda: read_status("observer-0") == "unknown", 180, "observer-0 does not prune")
        cluster.run_command("backup", "observer-0", "--output=backup")
        cluster.stop_nodes([NODE])
        cluster.wipe_nodes([NODE])
        cluster.run_command("restore", NODE, "--input=backup")
        if not IS_CONTROL:
            cluster.run_command("recover", NODE, "--accept-risk")
        cluster.start_nodes([NODE])
        cluster.wait_until_ready([NODE])
        if poll_until(lambda: read_status(NODE) == "committed", 25):
            return []
        return [f"{NODE}, with a retention of 90 days, answers {read_status(NODE)} for a payment of the last minute"]


if __name__ == "__main__":
    run_case(find_faults)
