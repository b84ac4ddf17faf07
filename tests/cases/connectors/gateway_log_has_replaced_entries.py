"""`GET /v1/log` on a gateway that starts after a restore must return only entries of the cluster's log.

The trigger is one honest observer that still runs with the replaced log, and reaches no peer. --control stops it.
"""

from case_support import run_case
from connectors_support import run_command, send_request
from isolated_observer_support import LOST_AMOUNT, start_restored_cluster

NEEDS_IDLE_CORES = True

# Each gateway process chooses its first node at random.
START_COUNT, READ_COUNT = 30, 10


def find_faults():
    with start_restored_cluster() as (status, _):
        for start_index in range(START_COUNT):
            run_command("cluster", "start", "gateway", check=False)
            pages = [
                send_request(status["gateway_url"], "/v1/log?from=0", status["token"])[1] for _ in range(READ_COUNT)
            ]
            amounts = [[entry["amount"] for entry in page.get("entries", [])] for page in pages]
            if not any(amounts):
                return [f"after start {start_index}, no page has an entry"]
            if wrong_count := sum(str(LOST_AMOUNT) in page for page in amounts):
                return [f"after start {start_index}, {wrong_count} of {READ_COUNT} pages have the dropped payment"]
            run_command("cluster", "stop", "gateway", "--grace-period=1s")
        return []


if __name__ == "__main__":
    run_case(find_faults)
