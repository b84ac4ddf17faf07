"""With no liar, a payment must be dated within 5 s of its execution, or it is settled before an earlier cut-off.

The verifiers' processes are stopped for 12 s, and keep their anchors. The sequencers reboot meanwhile with clocks that
are an hour slow. A backend retries payments that it created when the outage began. With --control, they are right.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster

REQUIREMENTS = ["libfaketime"]
SEQUENCERS, OUTAGE_SECONDS, ROUND_COUNT = ["sequencer-0", "sequencer-1"], 12, 2


def run_outage(cluster, executor):
    """Returns how long before the verifiers' return the earliest payment is dated."""
    verifiers = [name for name in cluster.nodes if name.startswith("verifier")]
    cluster.kill_processes(verifiers + SEQUENCERS)
    transfers = [build_transfer(cluster.generate_id(), 1) for _ in range(30)]
    for name in SEQUENCERS:
        (cluster.directory / "nodes" / name / "clock.toml").unlink(missing_ok=True)
    cluster.clock_offset = 0 if IS_CONTROL else -3600
    cluster.start_processes(SEQUENCERS)
    cluster.clock_offset = 0
    time.sleep(OUTAGE_SECONDS)
    return_time, futures = time.time(), []
    cluster.start_processes(verifiers)
    for transfer in transfers:
        body = {"operations": [transfer]}
        futures.append(executor.submit(cluster.send_request, "gateway", "/v1/operations?receipts=true", body))
        time.sleep(0.03)
    results = [future.result()[1].get("results", [{}])[0] for future in futures]
    times = [
        datetime.fromisoformat(result["entry"]["timestamp"]).timestamp() for result in results if "entry" in result
    ]
    assert times, f"no payment committed: {results[0]}"
    return return_time - min(times)


def find_faults():
    with create_cluster("--stakes=3,3,2,2") as cluster, ThreadPoolExecutor(30) as executor:
        cluster.start_all()
        for index in range(ROUND_COUNT):
            time.sleep(2)
            if (error := run_outage(cluster, executor)) > 5:
                return [f"in round {index + 1}, a payment is dated {error:.1f} s before the quorum's return"]
            cluster.wait_for_ready(cluster.servers)
    return []


if __name__ == "__main__":
    run_case(find_faults)
