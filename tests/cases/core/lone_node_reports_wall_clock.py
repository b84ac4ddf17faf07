"""A node that has booted and reaches no quorum must not report its wall clock as the cluster's time.

With `--control` the node starts with its peers, and must report a time.
"""

from case_support import IS_CONTROL, run_case, wait_until
from core_support import create_cluster

NODE = "verifier-0"


def find_faults():
    with create_cluster() as cluster:
        faults = []
        cluster.start_servers(NODE)
        if not IS_CONTROL:
            wait_until(lambda: "name" in cluster.get_status(NODE), 30, f"{NODE} answers")
            status_code, body = cluster.send_request(NODE, "/v1/time")
            if status_code != 503 or "time" in cluster.get_status(NODE):
                faults.append(f"without a quorum, /v1/time answers {status_code} {body}")
        cluster.start_servers(*(name for name in cluster.nodes if name != NODE))
        wait_until(lambda: "time" in cluster.get_status(NODE), 30, f"{NODE} reports a time")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
