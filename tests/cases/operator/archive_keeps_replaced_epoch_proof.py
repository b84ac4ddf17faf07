"""An archive whose blocks all survive a restore must not keep an epoch proof of the replaced log.

The epoch changes after the backup, and the observer then archives a segment from before the backup, together with
that proof. The cluster is restored by docs/membership.md, changes its epoch again, and goes on archiving.
With `--control` the first change is left out.
"""

import shutil
import signal
import time

from case_support import BINARY, IS_CONTROL, run_case, run_program, wait_until
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS, create_cluster

OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive = cluster.root / "archive"

        def get_archived_height():
            return max((int(file.name.split("-")[1]) for file in archive.glob("segments/*.segment")), default=0)

        def configure_observer(retention):
            settings = f'archive_directory = "{archive}"\nretention = "{retention}"\n' + FREQUENT_SNAPSHOTS
            cluster.write_settings(OBSERVER, settings)

        def commit_until_archived(height):
            wait_until(lambda: cluster.commit_transfer() and get_archived_height() >= height, 90, "archiving")
            time.sleep(1)

        configure_observer("10s")
        cluster.start_all()
        wait_until(lambda: cluster.commit_transfer() and cluster.list_segments(OBSERVER), 90, "no segment is sealed")
        backup_height = cluster.run_json_command("backup", OBSERVER, "--output=backup")["height"]
        cluster.commit_transfer()
        if not IS_CONTROL:
            cluster.change_epoch("--limit=max_holds=9000000")
        commit_until_archived(1)
        cluster.stop_all(signal.SIGKILL)
        if get_archived_height() > backup_height:
            raise RuntimeError("the archive ends above the backup")

        for path in cluster.directory.rglob("epochs.bin"):
            path.unlink()
        cluster.restore_nodes(cluster.nodes, "backup")
        configure_observer("5s")
        cluster.start_all()
        for _ in range(100):
            cluster.commit_transfer()
        cluster.change_epoch("--limit=max_holds=9500000")
        commit_until_archived(cluster.commit_transfer()["height"])
        print("problem:", cluster.get_status(OBSERVER).get("problem"))
        faults = []
        # An auditor has only the genesis.
        genesis = shutil.copy(cluster.directory / "genesis.json", cluster.root)
        result = run_program([BINARY, "audit", f"--genesis={genesis}", f"--archive={archive}"], check=False)
        if result.returncode != 0:
            faults.append(f"the archive fails its audit: {result.stderr.strip().splitlines()[-1]}")
        cluster.stop_process("sequencer-1")
        cluster.get_data_directory("sequencer-1").rename(cluster.root / "old-disk")
        result = cluster.run_command("restore", "sequencer-1", "--allow-gaps", f"--input={archive}", check=False)
        if result.returncode != 0:
            faults.append(f"it cannot be restored: {result.stderr.strip().splitlines()[-1]}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
