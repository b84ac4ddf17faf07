"""A node whose archive directory disappears, as after an unmount, must report a `maintenance` problem.

It must not treat its own intact segments as damaged. `--control` leaves the archive directory in place.
"""

import time

from case_support import IS_CONTROL, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

NODE = "verifier-0"
OBSERVATION_SECONDS = 35


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        mount_point = cluster.root / "archive"
        cluster.write_settings(NODE, f'archive_directory = "{mount_point / NODE}"\n' + PRUNING_SETTINGS)
        cluster.start_all()
        cluster.commit_transfer()
        wait_until(lambda: cluster.get_first_sealed_height(NODE) > 1, 90, "the first pruning")
        if not IS_CONTROL:
            mount_point.rename(cluster.root / "detached")
            mount_point.mkdir()
        first_height, problem_kinds = cluster.get_first_sealed_height(NODE), set()
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            problem_kinds |= {problem["kind"] for problem in cluster.get_status(NODE).get("problems", [])}
            time.sleep(0.1)
        has_pruned = cluster.get_first_sealed_height(NODE) > first_height
        damage_lines = [line for line in cluster.read_log(NODE).splitlines() if "the log is damaged" in line]
    print(f"has_pruned={has_pruned} problem_kinds={sorted(problem_kinds)}", *damage_lines[:1], sep="\n")
    faults = []
    if not has_pruned and "maintenance" not in problem_kinds:
        faults.append(f"pruning stopped for {OBSERVATION_SECONDS} s without a maintenance problem")
    if damage_lines:
        faults.append(f"an intact segment was reported as damaged, and rewritten, {len(damage_lines)} times")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
