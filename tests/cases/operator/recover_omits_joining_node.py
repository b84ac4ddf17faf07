"""`recover` must keep the blocks of a running node that is scheduled to join, or name that node as not consulted.

Trigger: every member loses its disk while a new observer follows the log and its epoch is still scheduled.
With `--control` the epoch is activated first.
"""

import json

from case_support import BASE_PORT, IS_CONTROL, run_case, wait_until
from operator_support import start_cluster

NEW_NODE = "observer-9"


def find_faults():
    with start_cluster(observers=0) as cluster:
        verifiers, sequencers = cluster.list_nodes("verifier"), cluster.list_nodes("sequencer")
        cluster.submit_transfer()
        cluster.run_command("backup", "verifier-0", "--output=backup")
        # The activation waits for this sequencer, as it would for a long backfill.
        cluster.stop_nodes([] if IS_CONTROL else ["sequencer-1"])
        key = cluster.run_command("keygen", "--name", NEW_NODE).stdout.strip()
        cluster.change_epoch(
            f"--add=name={NEW_NODE},role=observer,public_key={key},address=127.0.0.1:{BASE_PORT + 40}",
            submit_options=["--no-wait"],
        )
        cluster.run_command("init-node", "--name", NEW_NODE)
        cluster.start_nodes([NEW_NODE])
        cluster.urls[NEW_NODE] = f"http://127.0.0.1:{BASE_PORT + 42}"
        if IS_CONTROL:
            cluster.run_command("epoch", "submit", "proposal.json", "approval.json")
        payment = cluster.submit_transfer(500)
        lookup_path = f"/v1/transfers/{payment['id']}"
        wait_until(
            lambda: cluster.send_request(NEW_NODE, lookup_path)[1].get("status") == "committed", 30, "no catch-up"
        )

        cluster.stop_nodes(["gateway", *verifiers, *sequencers])
        cluster.wipe_nodes(verifiers + sequencers)
        for name in verifiers + sequencers:
            cluster.run_command("restore", name, "--input=backup")
        cluster.start_nodes(sequencers)
        for name in verifiers:
            result = cluster.run_command("recover", name, "--accept-risk", "--json", check=IS_CONTROL)
            if result.returncode != 0 or NEW_NODE in json.loads(result.stdout)["unreachable_nodes"]:
                return []
        report = json.loads(result.stdout)
        print(f"payment at height {payment['height']}; recover printed {report}")
        cluster.start_nodes([*verifiers, "gateway"])
        wait_until(lambda: cluster.can_commit(1), 40, "the log does not resume")
        status = cluster.send_request("gateway", lookup_path)[1].get("status")
        print(cluster.describe_nodes())
        if status != "committed":
            return [
                f"recover named no unconsulted node and chose height {report['height']}; the payment that the running "
                f"{NEW_NODE} holds at height {payment['height']} is now {status}"
            ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
