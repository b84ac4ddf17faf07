"""An outage longer than the peers' `retention` must not hide the intact blocks of the node that keeps the whole log.

Trigger: observer-0 is stopped until its peers have pruned its final height. No restore takes place. With `--control`
it keeps running.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS

OBSERVER = "observer-0"


def find_faults():
    with start_cluster("--stakes=3,3,2,2", *SHORT_WINDOW_OPTIONS) as cluster:
        others = [name for name in cluster.list_nodes() if name != OBSERVER]
        cluster.run_command("cluster", "down")
        cluster.write_settings(others, PRUNING_SETTINGS)
        cluster.run_command("cluster", "up")
        assert cluster.can_commit(30)
        payment = cluster.submit_transfer(777)
        time.sleep(7)
        if not IS_CONTROL:
            cluster.stop_nodes([OBSERVER])

        def run_load_and_check_pruning():
            cluster.run_command("bench", "--rate=20000", "--duration=3s", check=False)
            return all(cluster.get_status(name).get("history_start_height", 0) > 150 for name in others)

        def read_status():
            return cluster.send_request("gateway", f"/v1/transfers/{payment['id']}", timeout=3)[1].get("status")

        wait_until(run_load_and_check_pruning, 120, "a node has not pruned height 150")
        cluster.start_nodes([] if IS_CONTROL else [OBSERVER])
        cluster.wait_until_ready([OBSERVER])
        if poll_until(lambda: read_status() == "committed", 8):
            return []
        print(cluster.describe_nodes())
        return [f"the gateway answers {read_status()} for a payment that {OBSERVER} has on its disk"]


if __name__ == "__main__":
    run_case(find_faults)
