"""A node must start while its archive's volume is stalled, since it also keeps running with one.

`--control` leaves the stall out. Needs gcc.
"""

from case_support import IS_CONTROL, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

REQUIREMENTS = ["gcc"]
NODE = "verifier-0"


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        archive = cluster.root / "archive"
        cluster.write_settings(NODE, f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS)
        environment, trigger = cluster.prepare_disk_fault("read", "/archive/", 0)
        cluster.start_all()
        cluster.wait_until_pruned([NODE], 1)
        cluster.stop_process(NODE)
        if not IS_CONTROL:
            trigger.touch()
        process = cluster.start_process(NODE, environment)
        wait_until(lambda: process.poll() is not None or cluster.is_ready(NODE), 120, "the end of the start")
        if process.poll() is not None:
            return [f"{NODE} exited: {cluster.read_log(NODE).splitlines()[-1]}"]
        wait_until(lambda: cluster.get_status(NODE).get("voting"), 60, "the node's vote")
        wait_until(lambda: IS_CONTROL or str(archive) in cluster.get_status(NODE).get("problem", ""), 90, "the report")
        return []


if __name__ == "__main__":
    run_case(find_faults)
