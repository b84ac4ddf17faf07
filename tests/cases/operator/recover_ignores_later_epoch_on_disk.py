"""`recover` must keep the blocks of a stopped node whose data directory it reads, or name that node as not consulted.

Trigger: the only surviving disk is that of a stopped observer, and it is one epoch ahead of the restored backup.
`epochs.bin` is lost or deleted, as docs/membership.md says. `--control` makes no epoch change.
"""

import json

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import start_cluster


def find_faults():
    with start_cluster() as cluster:
        cluster.submit_transfer()
        cluster.run_command("backup", "observer-0", "--output=backup")
        if not IS_CONTROL:
            cluster.change_epoch("--limit=max_holds=9000000")
        payment = cluster.submit_transfer(500)
        assert payment["status"] == "committed", payment
        # This waits until the observer's disk holds the payment.
        cluster.run_command("backup", "observer-0", "--output=unused")
        cluster.run_command("cluster", "down")
        verifiers, sequencers = cluster.list_nodes("verifier"), cluster.list_nodes("sequencer")
        cluster.wipe_nodes(verifiers + sequencers)
        for path in cluster.path.rglob("epochs.bin"):
            path.unlink()
        for name in verifiers + sequencers:
            cluster.run_command("restore", name, "--input=backup")
        cluster.start_nodes(sequencers)
        for name in verifiers:
            result = cluster.run_command("recover", name, "--accept-risk", "--json", check=IS_CONTROL)
            if result.returncode != 0 or "observer-0" in json.loads(result.stdout)["unreachable_nodes"]:
                return []
        report = json.loads(result.stdout)
        print(f"payment at height {payment['height']}; recover printed {report}")
        cluster.start_nodes([*verifiers, "gateway"])
        # The log must wait for the stopped holder.
        if not cluster.can_commit(8):
            cluster.start_nodes(["observer-0"])
            wait_until(lambda: cluster.can_commit(1), 40, "the log does not resume")
        status = cluster.send_request("gateway", f"/v1/transfers/{payment['id']}")[1].get("status")
        if status != "committed":
            return [
                f"recover consulted every node and chose height {report['height']}; the payment that observer-0 holds "
                f"at height {payment['height']} is now {status}"
            ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
