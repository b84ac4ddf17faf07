"""A committed id must not get the final status `unknown` while the verifier that holds it restarts.

One verifier keeps the whole log for late retries, and the other nodes prune. `--control` does not restart it.
"""

import signal

from case_support import IS_CONTROL, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

HOLDER = "verifier-0"


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        pruning_nodes = [name for name in cluster.nodes if name != HOLDER]
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        cluster.wait_until_pruned(pruning_nodes, payment["height"])
        if not IS_CONTROL:
            cluster.stop_process(HOLDER, signal.SIGTERM)
        status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": [payment["request"]]})
        print("retry:", status_code, body)
        cluster.start_all()
        wait_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 30, "a successful lookup")
    if status_code == 200 and body["results"][0]["status"] == "unknown":
        return ["a retry got the final status unknown during the holder's restart, and the id is committed after it"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
