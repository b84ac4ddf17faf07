"""An archive that has lost only archive.json still has its blocks, so `recover` must keep and `restore` copy them.

Trigger: every data disk is lost, the archive is ahead of the backup, and its descriptor is missing.
`--control` flips a bit of it.
"""

import json

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import Load, start_cluster
from storage_support import flip_bit

OBSERVER = "observer-0"


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        archive, faults = cluster.root / "archive", []
        cluster.stop_nodes([OBSERVER])
        cluster.write_settings(
            [OBSERVER],
            f'retention = "1s"\narchive_directory = "{archive}"\n[tuning]\nsnapshot_interval_entries = 1000\n',
        )
        cluster.start_nodes([OBSERVER])
        cluster.run_command("backup", "verifier-0", "--output=backup")
        payment = cluster.submit_transfer(500)

        def get_archive_height():
            result = cluster.run_command("audit", "--archive", archive, "--json", check=False)
            return json.loads(result.stdout)["height"] if result.returncode == 0 else 0

        with Load(cluster):
            wait_until(lambda: get_archive_height() > payment["height"], 120, "the payment is not archived")
        cluster.run_command("cluster", "down")
        archive_height = get_archive_height()
        if IS_CONTROL:
            flip_bit(archive / "archive.json", 0)
        else:
            (archive / "archive.json").unlink()
        cluster.wipe_nodes(cluster.list_nodes())
        for name in cluster.list_nodes():
            cluster.run_command("restore", name, "--input=backup")
        result = cluster.run_command("recover", "verifier-0", "--accept-risk", check=False)
        if result.returncode == 0:
            faults.append(f"the archive reaches height {archive_height}, but {result.stdout.strip()}")
        cluster.wipe_nodes(["sequencer-0"])
        result = cluster.run_command("restore", "sequencer-0", "--allow-gaps", "--input", archive, check=False)
        if result.returncode != 0:
            faults.append(f"restore --allow-gaps: {result.stderr.strip()}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
