"""An archive that holds an epoch proof of a replaced log must still audit and restore as the recovered log.

The epoch changes after the backup, and the observer archives that proof. The cluster is restored by
docs/membership.md, changes its epoch again, and goes on archiving.
With `--control` the first change is left out.
"""

import json
import shutil
import signal

from case_support import BINARY, IS_CONTROL, run_case, run_program, wait_until
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS, create_cluster

OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive = cluster.root / "archive"

        def find_audited_height():
            result = cluster.run_command("audit", f"--archive={archive}", "--json", check=False)
            return json.loads(result.stdout)["height"] if result.returncode == 0 else 0

        def configure_observer(retention):
            settings = f'archive_directory = "{archive}"\nretention = "{retention}"\n' + FREQUENT_SNAPSHOTS
            cluster.write_settings(OBSERVER, settings)

        def commit_until_archived(height):
            wait_until(lambda: cluster.commit_transfer() and height <= find_audited_height(), 90, "archiving")

        configure_observer("5s")
        cluster.start_all()
        cluster.run_command("backup", OBSERVER, "--output=backup")
        cluster.commit_transfer()
        if not IS_CONTROL:
            cluster.change_epoch("--limit=max_holds=9000000")
        commit_until_archived(cluster.commit_transfer()["height"])
        cluster.stop_all(signal.SIGKILL)
        assert any(archive.glob("links/*")) != IS_CONTROL

        cluster.write_settings(OBSERVER, FREQUENT_SNAPSHOTS)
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
