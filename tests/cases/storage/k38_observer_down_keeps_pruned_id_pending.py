"""An id that every node has pruned must be `unknown`, also while one observer is down (K38).

`--control` leaves the observer running.
"""

import time

from case_support import IS_CONTROL, run_case
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster


def find_faults(restarts_gateway=False, restarts_nodes=False):
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        for name in cluster.nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        # The id could lie in any block of its window.
        time.sleep(6)
        cluster.wait_until_pruned(cluster.nodes, cluster.commit_transfer()["height"])
        # No interface shows the gateway's poll of the nodes' oldest blocks, which runs every 2 s.
        time.sleep(6)
        if not IS_CONTROL:
            cluster.stop_process("observer-1")
        if restarts_nodes:
            names = [name for name in cluster.nodes if name in cluster.processes]
            for name in names:
                cluster.stop_process(name)
            for name in names:
                cluster.start_process(name)
            cluster.wait_until_ready(names)
        if restarts_gateway:
            cluster.stop_process("gateway")
            cluster.start_process("gateway")
            cluster.wait_until_ready(["gateway"])
        statuses = []
        for _ in range(3):
            status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": [payment["request"]]})
            statuses.append(body["results"][0]["status"] if status_code == 200 else status_code)
        print("lookup:", cluster.get_transfer_status(payment["id"]))
    return [] if "unknown" in statuses else [f"three retries of a pruned id returned {statuses}"]


if __name__ == "__main__":
    run_case(find_faults)
