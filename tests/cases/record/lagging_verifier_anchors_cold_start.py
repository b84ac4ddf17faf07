"""After a cold start with slow clocks, one lagging verifier makes the cluster adopt a time that no clock has shown.

`--control` keeps that verifier running until the power loss.
"""

import os
import time

from case_support import IS_CONTROL, find_faketime_library, run_case
from record_support import build_transfer, create_cluster

LAGGING_VERIFIER = "verifier-3"
DAY_SECONDS, OUTAGE_SECONDS, CLOCK_ERROR_SECONDS = 86_400, 600, -3 * 3600


def set_wall_clock(cluster, name, offset):
    temporary_path = cluster.directory / "faketime.tmp"
    temporary_path.write_text(f"{offset:+}\n")
    temporary_path.rename(cluster.directory / f"{name}.faketime")


def start_with_clock_file(cluster, name):
    overrides = {
        "LD_PRELOAD": find_faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(cluster.directory / f"{name}.faketime"),
        "FAKETIME_CACHE_DURATION": "1",
        "DONT_FAKE_MONOTONIC": "1",
    }
    cluster.build_environment = lambda: {**os.environ, **overrides}
    cluster.start_processes([name])


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        cluster.kill_processes(cluster.servers)
        all_servers = cluster.servers
        cluster.servers = [name for name in all_servers if IS_CONTROL or name != LAGGING_VERIFIER]
        try:
            cluster.restart_later(DAY_SECONDS)
        finally:
            cluster.servers = all_servers
        cluster.submit_operations([build_transfer(cluster.generate_id())])
        time.sleep(1)

        # Without clock.toml, a node starts as it does with a new boot id.
        cluster.kill_processes(cluster.servers)
        for path in cluster.directory.glob("nodes/*/clock*.toml"):
            path.unlink()
        cluster.clock_offset += OUTAGE_SECONDS
        for name in cluster.servers:
            set_wall_clock(cluster, name, cluster.clock_offset + CLOCK_ERROR_SECONDS)
            start_with_clock_file(cluster, name)
        time.sleep(6)
        for name in sorted(cluster.servers):
            set_wall_clock(cluster, name, cluster.clock_offset)
            time.sleep(3 if name.startswith("verifier") else 0)
        cluster.wait_for_ready(cluster.servers)
        time.sleep(6)

        time_us = cluster.send_request("verifier-0", "/v1/time")[1]["time_us"]
        lag_seconds = time.time() + cluster.clock_offset - int(time_us) / 1e6
        [result] = cluster.submit_operations([build_transfer(cluster.generate_id())])
        print(
            f"the cluster's time is {lag_seconds:.1f} s behind every wall clock; a transfer with a current id: {result}"
        )
        return (
            [] if result["status"] == "committed" else [f"every clock is correct, and a transfer is {result['status']}"]
        )


run_case(find_faults)
