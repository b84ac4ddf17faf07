"""An audit with the previous height and chain head must not pass after audited payments were removed from the log.

The cluster is restored from an older backup, and adds empty blocks. `--control` only restarts it.
"""

import json

from case_support import IS_CONTROL, run_case, wait_until
from leads_support import create_cluster


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        cluster.commit_transfer()
        cluster.run_command("backup", "verifier-0", "--output=backup")
        for _ in range(20):
            cluster.commit_transfer()
        first = cluster.run_json_command("audit", "--replay")
        cluster.stop_all()
        if not IS_CONTROL:
            cluster.restore_nodes(cluster.nodes, "backup")
        cluster.start_all()
        wait_until(lambda: cluster.get_status("gateway").get("height", 0) > first["height"], 60, "the audited height")
        options = [f"--min-height={first['height']}", f"--chain-head={first['chain_head']}"]
        result = cluster.run_command("audit", "--replay", *options, "--json", check=IS_CONTROL)
        if "the log was replaced" in result.stderr:
            return []
        second = json.loads(result.stdout)
        print(first, second, sep="\n")
        if second["end_position"] >= first["end_position"]:
            return []
        return [
            f"the second audit is valid with {second['end_position']} entries, and the first had "
            f"{first['end_position']}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
