"""After a disaster recovery, an archive of the replaced log must continue as the recovered one, and mix neither.

Trigger: the cluster is restored from a backup that ends below the end of the surviving archive.
`--control` restores the archive.
"""

import json

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster
from retention_settings import find_archived_height, format_retention


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        archive = cluster.root / "archive"

        def commit_transfer():
            return wait_until(lambda: (result := cluster.submit_transfer()).get("height") and result, 120, "a payment")

        def look_up_status(payment):
            result = cluster.run_command("lookup", payment["id"], "--archive", archive, "--json", check=False)
            return result.returncode == 0 and json.loads(result.stdout)["status"]

        cluster.run_command("cluster", "down")
        cluster.write_settings(["verifier-0"], format_retention("1s", [archive], is_writer=True))
        cluster.run_command("cluster", "up")
        cluster.run_command("backup", "observer-0", "--output=old")
        replaced = commit_transfer()
        wait_until(lambda: find_archived_height(archive) > replaced["height"], 180, "the payment is not archived")
        cluster.restore_cluster(archive if IS_CONTROL else "old", recovery_options=["--without-archives"])
        payment = commit_transfer()
        if not poll_until(lambda: look_up_status(payment) == "committed", 120):
            return [f"the archive does not continue: {cluster.get_status('verifier-0').get('problem')}"]
        status = wait_until(lambda: look_up_status(replaced), 120, "the archive passes the id's window")
        faults = [] if status == ("committed" if IS_CONTROL else "expired") else [f"the first payment is {status}"]
        audit = cluster.run_command("audit", "--archive", archive, "--replay", check=False)
        return faults + ([f"the audit fails: {audit.stderr.strip()[-300:]}"] if audit.returncode else [])


if __name__ == "__main__":
    run_case(find_faults)
