"""Receipts must resume within 10 s after SIGKILL and a restart of every process.

With 40 million accounts, the default snapshot_interval_entries is 10 to 15 million. The case sets the upper end, and
logs 14 million entries, or with --control 1 million, which each node replays when it starts.
"""

import time

from case_support import IS_CONTROL, run_case, wait_until
from stress_support import create_transfers, start_cluster

IS_EXPECTED_TO_FAIL = True
NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
ENTRY_COUNT = 1_000_000 if IS_CONTROL else 14_000_000
NODE_SETTINGS = "tuning.snapshot_interval_entries = 15000000\n"


def find_faults():
    with start_cluster(
        "--accounts=40000000", verifier_count=1, sequencer_count=1, node_settings=NODE_SETTINGS
    ) as cluster:
        while (count := ENTRY_COUNT - cluster.send_request("verifier-0", "/v1/status")[1]["next_position"]) > 100_000:
            cluster.start_bench("--rate=500000", f"--duration={count // 500}ms")
            cluster.wait_for_bench()
        names = [*cluster.nodes, "gateway"]
        for name in names:
            cluster.kill_process(name)
        start_time = time.monotonic()
        for name in names:
            cluster.start_process(name)
        wait_until(
            lambda: cluster.submit_transfers(create_transfers(1)).status == "committed", 300, "a payment commits"
        )
        gap_seconds = time.monotonic() - start_time
    message = f"the first payment committed {gap_seconds:.1f} s after the restart"
    print(message)
    return [message] if gap_seconds > 10 else []


if __name__ == "__main__":
    run_case(find_faults)
