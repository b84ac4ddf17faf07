"""After a disaster recovery, an archive of the replaced log must continue as the recovered one, and mix neither.

Trigger: the cluster is restored twice from a backup that ends below the blocks and snapshots of the surviving archive.
`--control` restores the archive.
"""

import json

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import Load, start_cluster
from retention_settings import format_retention


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        archive = cluster.root / "archive"

        def commit_transfer():
            return wait_until(lambda: (result := cluster.submit_transfer()).get("height") and result, 120, "a payment")

        def find_snapshot_height():
            return max((int(path.stem.split("-")[1]) for path in archive.glob("logs/*/snapshots/*.*")), default=0)

        def look_up_status(payment):
            result = cluster.run_command("lookup", payment["id"], "--archive", archive, "--json", check=False)
            return result.stdout and json.loads(result.stdout)["status"]

        cluster.run_command("cluster", "down")
        settings = format_retention("1s", [archive], is_writer=True) + 'archive_snapshot_interval = "2s"\n'
        cluster.write_settings(["verifier-0"], settings)
        cluster.run_command("cluster", "up")
        cluster.run_command("backup", "observer-0", "--output=old")
        replaced, faults = commit_transfer(), []
        for _ in range(2):
            wait_until(lambda it=replaced: find_snapshot_height() > it["height"], 180, "no later snapshot is archived")
            wait_until(lambda it=replaced: look_up_status(it) == "committed", 180, "the payment is not archived")
            replaced_height = find_snapshot_height()
            source = archive if IS_CONTROL else "old"
            report = cluster.restore_cluster(source, recovery_options=["--without-archives"])[0]
            if not IS_CONTROL and not report["lost_entries"]:
                faults.append(f"recover lists no payment that the archive holds: {report}")
            # An audit divides the log at a snapshot only after enough entries.
            with Load(cluster):
                wait_until(lambda it=replaced_height: commit_transfer()["height"] > it, 180, "the log does not grow")
            payment = commit_transfer()
            if not poll_until(lambda it=payment: look_up_status(it) == "committed", 120):
                return [f"the archive does not continue: {cluster.get_status('verifier-0').get('problem')}"]
            status = wait_until(lambda it=replaced: look_up_status(it), 120, "the archive passes the id's window")
            if status != ("committed" if IS_CONTROL else "expired"):
                faults.append(f"the earlier payment is {status}")
            if (audit := cluster.run_command("audit", "--archive", archive, "--replay", check=False)).returncode:
                faults.append(f"the audit fails: {audit.stderr.strip()[-300:]}")
            replaced = payment
        return faults


if __name__ == "__main__":
    run_case(find_faults)
