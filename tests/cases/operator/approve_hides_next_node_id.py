"""`epoch approve` must print every change of a proposal.

Trigger: a proposal that raises a limit also has `next_node_id` 65535. `--control` leaves that field as proposed.
"""

import json

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster


def find_faults():
    with start_cluster() as cluster:
        path = cluster.root / "proposal.json"
        cluster.run_command("epoch", "propose", "--limit=max_holds=9000000", "--output", path)
        if not IS_CONTROL:
            document = json.loads(path.read_text())
            document["proposal"]["config"]["next_node_id"] = 65535
            path.write_text(json.dumps(document))
        approval = cluster.run_command("epoch", "approve", path, "--output=approval.json", check=IS_CONTROL)
        print(approval.stdout.strip())
        if approval.returncode != 0 or "next_node_id" in approval.stdout:
            return []
        if cluster.run_command("epoch", "submit", path, "approval.json", check=IS_CONTROL).returncode != 0:
            return []
        result = cluster.run_command("cluster", "add", "--role=verifier", check=False)
        return [f"no node can be added after the approved change: {result.stderr.strip()}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
