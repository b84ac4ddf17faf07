"""An archive whose writes block, as on an unreachable NFS server, must not stop sealing, and must be reported.

`--control` makes the same writes fail with ENOSPC instead. Needs gcc.
"""

import errno
import time

from case_support import IS_CONTROL, run_case
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["gcc"]
NODE = "verifier-0"
OBSERVATION_SECONDS = 45


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        cluster.write_settings(NODE, f'archive_directory = "{cluster.root / "archive"}"\n' + PRUNING_SETTINGS)
        environment, trigger = cluster.prepare_disk_fault("write", "/archive/", errno.ENOSPC if IS_CONTROL else 0)
        cluster.start_process(NODE, environment)
        cluster.start_all()
        cluster.wait_until_pruned([NODE], 1)
        trigger.touch()
        time.sleep(15)
        sealed_height = cluster.list_segments(NODE)[-1].name.split("-")[1]
        time.sleep(OBSERVATION_SECONDS)
        has_sealed = cluster.list_segments(NODE)[-1].name.split("-")[1] != sealed_height
        problem_kinds = [problem["kind"] for problem in cluster.get_status(NODE).get("problems", [])]
    faults = [] if has_sealed else [f"nothing was sealed for {OBSERVATION_SECONDS} s"]
    return faults + ([] if "maintenance" in problem_kinds else [f"the status has the problems {problem_kinds}"])


if __name__ == "__main__":
    run_case(find_faults)
