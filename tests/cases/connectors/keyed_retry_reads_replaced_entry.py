"""After a restore, the retry of a key that was paid in the new log must return that payment.

The trigger is one honest observer that still runs with the replaced log, and reaches no peer. --control stops it.
"""

import json
from collections import Counter

from case_support import run_case
from connectors_support import run_command
from isolated_observer_support import start_restored_cluster

NEEDS_IDLE_CORES = True

# A command chooses its first node at random.
RETRY_COUNT = 60


def find_faults():
    with start_restored_cluster():
        command = ["transfer", "--debit=3", "--credit=4", "--amount=7", "--idempotency-key=order-17", "--json"]
        expected_id = json.loads(run_command(*command).stdout)["id"]
        results = [json.loads(run_command(*command, check=False).stdout or "{}") for _ in range(RETRY_COUNT)]
    final_results = [result for result in results if result.get("status") not in (None, "pending")]
    if not final_results:
        return ["no retry was answered"]
    counts = Counter(result["status"] for result in final_results if result["id"] != expected_id)
    return [f"{count} of {RETRY_COUNT} retries are {status} under another id" for status, count in counts.items()]


if __name__ == "__main__":
    run_case(find_faults)
