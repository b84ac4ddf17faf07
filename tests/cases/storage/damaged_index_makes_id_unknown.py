"""A committed id that an observer holds must not get the final status `unknown`.

The verifiers and sequencers prune, and one observer keeps the log. One bit of that observer's id index is
flipped. Its blocks are intact, and it rebuilds the index by itself. `--control` flips no bit.
"""

import struct
import time

from case_support import IS_CONTROL, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster, flip_bit

TRAILER_BYTES = 52


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        pruning_nodes = cluster.verifiers + cluster.sequencers
        for name in pruning_nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        for name in pruning_nodes:
            wait_until(lambda: cluster.get_first_sealed_height(name) > payment["height"], 90, f"pruning on {name}")
        segments = cluster.list_segments("observer-0")
        segment = next(path for path in segments if int(path.name.split("-")[1]) >= payment["height"])
        if not IS_CONTROL:
            # The last section before the footer is a page of the id index.
            content = segment.read_bytes()
            (footer_bytes,) = struct.unpack_from("<I", content, len(content) - TRAILER_BYTES)
            flip_bit(segment, len(content) - TRAILER_BYTES - footer_bytes - 1)
        statuses = []
        for _ in range(2):
            status_code, body = cluster.send_request("gateway", "/v1/transfers", {"transfers": [payment["request"]]})
            print("retry:", status_code, body)
            statuses.append(body["results"][0]["status"] if status_code == 200 else status_code)
            time.sleep(1)
    if "unknown" in statuses or "expired" in statuses:
        return [f"two retries of a committed transfer that the observer holds returned {statuses}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
