"""A submission without an outcome must be answered `pending` after about 10 s, also while no quorum runs.

Two of four verifiers are killed. One request has 130 unlogged ids that are past their window and span 33 s.
With --control the ids are current.
"""

import time

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

PAYMENT_COUNT = 130
MAX_REPLY_SECONDS = 12


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        cluster.kill_processes(["verifier-0", "verifier-1"])
        time_offsets = [0 if IS_CONTROL else -70 - 0.256 * index for index in range(PAYMENT_COUNT)]
        operations = [build_transfer(cluster.generate_id(time_offset)) for time_offset in time_offsets]
        start = time.monotonic()
        status_code, reply = cluster.send_request("gateway", "/v1/operations", {"operations": operations}, timeout=60)
        delay = time.monotonic() - start
    print(f"HTTP {status_code} {set(describe_results(reply.get('results', [])))} after {delay:.1f} s")
    return [f"the reply took {delay:.1f} s, expected about 10 s"] if delay > MAX_REPLY_SECONDS else []


run_case(find_faults)
