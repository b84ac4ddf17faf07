"""A hole in an archive must be reported or refilled, also after a restart of its node.

Both observers archive. An object disappears from the archive of observer-0, which reports that, and the node then
restarts. With `--whole` the entire archive is lost. With `--control` the node does not restart.
"""

import shutil
import signal
import sys

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from retention_settings import list_block_objects
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

NAME = "observer-0"


def find_faults():
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        for name in cluster.nodes:
            archive_setting = f'archive_directory = "{cluster.root}/{name}"\n' if name in cluster.observers else ""
            cluster.write_settings(name, archive_setting + PRUNING_SETTINGS)
        cluster.start_all()
        payment, archive = cluster.commit_transfer(), cluster.root / NAME
        for _ in range(512):
            cluster.commit_transfer(debit=3, credit=4)
        cluster.wait_until_pruned(cluster.nodes, payment["height"])

        def list_payment_files():
            return list_block_objects(archive, payment["height"])

        def get_problem():
            problems = cluster.get_status(NAME).get("problems") or []
            return [problem for problem in problems if "archiv" in str(problem) or "history_at_risk" in str(problem)]

        if "--whole" in sys.argv:
            shutil.rmtree(archive)
        else:
            list_payment_files()[0].unlink()
        print("before the restart:", wait_until(get_problem, 10, "the loss is not reported"))
        if not IS_CONTROL:
            cluster.stop_process(NAME, signal.SIGTERM)
            cluster.start_all()
        if not poll_until(lambda: not get_problem(), 20) or poll_until(
            lambda: list_payment_files() or get_problem(), 20
        ):
            return []
        print("ready and history_safe:", {name: cluster.is_ready_and_safe(name) for name in cluster.nodes})
        print("problems:", {name: cluster.get_status(name).get("problem") for name in cluster.nodes})
        return [f"the archive of {NAME} lacks block {payment['height']}, which is neither reported nor backfilled"]


if __name__ == "__main__":
    run_case(find_faults)
