"""`audit` and `restore` must read the objects that a node archived after it had backfilled them.

The observer's disk is replaced, so it downloads a state and backfills its log, which retention then archives. Every
data directory is lost afterwards, and the operator follows `recover`'s advice. With `--control` the observer keeps its
disk.
"""

import json

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import start_cluster
from retention_settings import find_archived_height, list_block_objects, parse_heights

OBSERVER = "observer-0"
SETTINGS = 'retention = "1s"\n[tuning]\nsnapshot_interval_entries = 500\nmax_replay_entries = 3000\n'


def find_faults():
    with start_cluster("--stakes=3,2,2,2", "--id-window-after=2s", "--id-window-before=1s") as cluster:
        archive, names = cluster.root / "archive", cluster.list_nodes()

        def is_archive_whole():
            ranges = [parse_heights(path.name) for path in list_block_objects(archive)]
            return all(it.start == 1 or any(it.start - 1 in other for other in ranges) for it in ranges)

        backup_height = cluster.run_json_command("backup", OBSERVER, "--output=backup")["height"]
        cluster.run_command("bench", "--rate=500", "--duration=14s")
        cluster.stop_nodes([OBSERVER])
        cluster.write_settings([OBSERVER], f'archive_directory = "{archive}"\n{SETTINGS}')
        if not IS_CONTROL:
            cluster.wipe_nodes([OBSERVER])
        cluster.start_nodes([OBSERVER])
        wait_until(
            lambda: cluster.submit_transfer() and find_archived_height(archive) > backup_height + 100, 60, "archiving"
        )
        wait_until(is_archive_whole, 60, "the backfill is archived")
        cluster.run_command("cluster", "down")
        archived_height, faults = find_archived_height(archive), []

        audit = cluster.run_command("audit", f"--archive={archive}", "--json", check=False)
        audited_height = json.loads(audit.stdout or "{}").get("height", 0)
        if audited_height < archived_height:
            faults.append(f"audit ends at height {audited_height} of {archived_height}: {audit.stderr.strip()[-200:]}")

        cluster.wipe_nodes(names)
        for name in names:
            if name != OBSERVER:
                cluster.run_command("restore", name, "--input=backup")
        height = cluster.run_json_command("restore", OBSERVER, "--allow-gaps", f"--input={archive}")["height"]
        print(f"the archive's files reach height {archived_height}, and its restored copy height {height}")
        cluster.start_nodes([name for name in names if not name.startswith("verifier")])
        result = cluster.run_command("recover", "verifier-0", "--accept-risk", check=False)
        if result.returncode != 0:
            faults.append(f"restore ends at height {height}, and recover refuses: {result.stderr.splitlines()[-1]}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
