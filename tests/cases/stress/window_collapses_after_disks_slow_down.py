"""A cluster that can carry 25,000 transfers a second on slow disks must also carry them if the disks become slow later.

All settings are defaults, and envelopes hold up to three transfers. After 10 s, strace adds 60 ms to each sync of every
verifier's journal. With --control, the disks are equally slow, but were so before the sequencers started.
"""

import re
import time

from case_support import IS_CONTROL, run_case
from stress_support import start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root", "strace"]
DURATION_SECONDS = 50


def read_window_weight(cluster, name):
    return int(re.search(r"^attestlog_stream_window_weight (\d+)", cluster.send_request(name, "/metrics")[1], re.M)[1])


def find_faults():
    with start_cluster() as cluster:
        if IS_CONTROL:
            cluster.delay_syncs(60)
            for name in cluster.sequencers:
                cluster.kill_process(name)
            for name in cluster.sequencers:
                cluster.start_process(name)
            cluster.wait_until_ready()
        cluster.start_bench(
            "--rate=25000", "--envelope-size=3", f"--duration={DURATION_SECONDS}s", "--drain-timeout=6s"
        )
        time.sleep(10)
        if not IS_CONTROL:
            cluster.delay_syncs(60)
        series = cluster.wait_for_bench()["series"][DURATION_SECONDS - 20 : DURATION_SECONDS]
        print("windows:", [read_window_weight(cluster, name) for name in cluster.sequencers])
    max_latency = max(second["max_ms"] for second in series) / 1000
    message = (
        f"in the last 20 s, {sum(second['final_count'] for second in series) // 20} transfers a second became "
        f"final, and the slowest took {max_latency:.1f} s"
    )
    print(message)
    return [message] if max_latency > 5 else []


if __name__ == "__main__":
    run_case(find_faults)
