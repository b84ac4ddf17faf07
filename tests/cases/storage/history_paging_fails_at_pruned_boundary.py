"""An account history that begins in a period which only the observer holds must be readable to its end.

No process fails. The verifiers prune, the observer keeps the log, and a client follows `next` with an
unchanged `from_time`. `--control` reads the same pages without `from_time`.
"""

import datetime
import time

from case_support import IS_CONTROL, run_case, wait_until
from retention_settings import format_retention
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS, create_cluster

ATTEMPT_COUNT = 8
# A node keeps this many blocks in memory, even if it has pruned them.
RECENT_BLOCK_COUNT = 512


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        for name in cluster.verifiers:
            cluster.write_settings(name, format_retention("20s") + FREQUENT_SNAPSHOTS)
        cluster.start_all()
        time.sleep(2)
        from_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        time.sleep(1)
        payments = [cluster.commit_transfer() for _ in range(2)]
        for _ in range(RECENT_BLOCK_COUNT):
            cluster.commit_transfer(debit=3, credit=4)
        for name in cluster.verifiers:
            wait_until(lambda: cluster.get_first_sealed_height(name) > payments[-1]["height"], 90, f"pruning on {name}")
        payments += [cluster.commit_transfer() for _ in range(2)]

        first_path = "/v1/accounts/1/history?limit=2" + ("" if IS_CONTROL else f"&from_time={from_time}")
        path, positions = first_path, []
        while path:
            for _ in range(ATTEMPT_COUNT):
                status_code, body = cluster.send_request("gateway", path)
                if status_code == 200:
                    break
                time.sleep(1)
            else:
                print("gateway:", path, status_code, body)
                print("observer:", cluster.send_request("observer-0", path)[0])
                return [
                    f"after {len(positions)} of {len(payments)} entries, {ATTEMPT_COUNT} attempts got {status_code}"
                ]
            positions += [entry["position"] for entry in body["entries"]]
            path = body.get("next") is not None and f"{first_path}&from={body['next']}"
    expected = [payment["position"] for payment in payments]
    return [] if positions == expected else [f"the history has positions {positions}, expected {expected}"]


if __name__ == "__main__":
    run_case(find_faults)
