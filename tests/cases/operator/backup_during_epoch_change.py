"""A backup that `backup` and `audit --replay` accept must restore a cluster that has lost every disk.

Trigger: the backup runs while an epoch change is activated. `--control` takes each backup after the change.
"""

import functools
import json
import operator
import shutil
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from operator_support import Load, start_cluster

MAX_CHANGE_COUNT = 3 if IS_CONTROL else 60


def select_backup(cluster, executor):
    """Returns the first backup with an epoch proof above its final height, or else the last backup."""
    path = None
    for epoch in range(1, MAX_CHANGE_COUNT + 1):
        shutil.rmtree(cluster.root / "backups", ignore_errors=True)
        change = executor.submit(cluster.run_json_command, "cluster", "set-stake", "verifier-0", 10 + epoch % 2)
        if IS_CONTROL:
            change.result()

        def create_backups(name):
            backups = []
            while not backups or not change.done():
                output = cluster.root / "backups" / f"{name}-{len(backups)}"
                result = cluster.run_command("backup", name, "--output", output, "--json", check=change.done())
                if result.returncode == 0:
                    backups.append((output, json.loads(result.stdout)["height"]))
            return backups

        backups = functools.reduce(operator.iadd, executor.map(create_backups, ["observer-0", "verifier-1"]), [])
        boundary_height = int(change.result()["checkpoint"].split(":")[1])
        for path, height in backups:
            if height < boundary_height and len(list(path.glob("links/*"))) == epoch:
                print(
                    f"change {epoch}: {path.name} ends at height {height}, and holds the proof of boundary "
                    f"{boundary_height}"
                )
                return path
    return path


def find_faults():
    with start_cluster("--stakes=10,10,10,10") as cluster:
        with Load(cluster, batch_size=100), ThreadPoolExecutor() as executor:
            backup = select_backup(cluster, executor)
        cluster.run_command("audit", "--archive", backup, "--replay")
        try:
            cluster.restore_cluster(backup)
        except RuntimeError as error:
            return [f"the audited backup does not restore the cluster: {str(error).splitlines()[-1]}"]
        if not cluster.can_commit(40):
            print(cluster.describe_nodes())
            return ["no payment commits within 40 s after restore and recover"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
