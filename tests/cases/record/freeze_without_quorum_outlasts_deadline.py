"""A result is `pending` after 10 s, also that of a new `freeze` while no quorum runs.

With --control the request is a transfer.
"""

import time

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

IS_LATENCY_SENSITIVE = True
MAX_REPLY_SECONDS = 11


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        cluster.submit_operations([build_transfer(cluster.generate_id())])
        cluster.kill_processes(["verifier-0", "verifier-1"])
        freeze = {"kind": "freeze", "id": cluster.generate_id(), "account": "1"}
        start = time.monotonic()
        results = cluster.submit_operations([build_transfer(cluster.generate_id()) if IS_CONTROL else freeze])
        seconds = time.monotonic() - start
    print(f"{describe_results(results)} after {seconds:.2f} s")
    return [f"the reply took {seconds:.1f} s, expected 10 s"] if seconds > MAX_REPLY_SECONDS else []


run_case(find_faults)
