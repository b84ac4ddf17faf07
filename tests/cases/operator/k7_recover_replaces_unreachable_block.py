"""`recover` must not replace an acknowledged block while the nodes that hold it are only unreachable.

Trigger: three of four verifiers and both sequencers are restored, and the other verifier's machine is off.
`--control` keeps that verifier running.
"""

import time

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import start_cluster


def find_faults():
    with start_cluster(observers=0) as cluster:
        cluster.run_command("backup", "verifier-0", "--output=backup")
        payment = cluster.submit_transfer(500)
        time.sleep(1)
        cluster.run_command("cluster", "down")
        verifiers, sequencers = cluster.list_nodes("verifier")[1:], cluster.list_nodes("sequencer")
        cluster.wipe_nodes(verifiers + sequencers)
        for name in verifiers + sequencers:
            cluster.run_command("restore", name, "--input=backup")
        if IS_CONTROL:
            cluster.start_nodes(["verifier-0"])
        else:
            (cluster.path / "data/verifier-0").rename(cluster.root / "unreachable-disk")
        cluster.start_nodes(sequencers)
        for name in verifiers:
            result = cluster.run_command("recover", name, "--accept-risk", check=IS_CONTROL)
            if result.returncode != 0:
                return []
        print(result.stdout.strip())
        cluster.start_nodes([*verifiers, "gateway"])
        wait_until(lambda: cluster.can_commit(1), 40, "the log does not resume")
        status = cluster.send_request("gateway", f"/v1/transfers/{payment['id']}")[1].get("status")
        return (
            []
            if status == "committed"
            else [f"the payment that was acknowledged at height {payment['height']} is now {status}"]
        )


if __name__ == "__main__":
    run_case(find_faults)
