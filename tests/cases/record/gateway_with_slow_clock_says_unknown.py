"""A new keyed payment without ids must pay or stay `pending`, whatever the gateway's wall clock says.

After an outage of every machine, the gateway starts before the nodes, with a wall clock that is two days slow. A
request with a new key and no ids arrives, and the nodes start while it waits. With --control, the clock is right.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case, wait_until
from record_support import create_cluster

REQUIREMENTS = ["libfaketime"]
OFFSET_SECONDS = -2 * 86_400


def find_faults():
    with create_cluster() as cluster, ThreadPoolExecutor(100) as executor:
        cluster.clock_offset = 0 if IS_CONTROL else OFFSET_SECONDS
        cluster.start_processes(["gateway"])
        cluster.clock_offset = 0
        wait_until(lambda: cluster.send_request("gateway", "/v1/status")[0] == 200, 30, "the gateway listens")

        def submit_payment(index):
            transfer = {"debit": "1", "credit": "2", "amount": "1", "idempotency_key": f"order-{index}"}
            is_ready = cluster.send_request("gateway", "/health/ready")[0] == 200
            status_code, reply = cluster.send_request("gateway", "/v1/transfers", {"transfers": [transfer]})
            result = reply["results"][0] if status_code == 200 else {"status": f"http_{status_code}"}
            return result["status"], result.get("reason"), is_ready

        futures = []
        for index in range(60):
            futures.append(executor.submit(submit_payment, index))
            if index == 10:
                cluster.start_processes(cluster.nodes)
            time.sleep(0.1)
        results = [future.result() for future in futures]
        wait_until(lambda: submit_payment(0)[0] in ("committed", "unknown"), 60, "the first payment has an answer")
        results.append(submit_payment(0))
    print({result: results.count(result) for result in results})
    unknown_count = sum(status == "unknown" for status, _, _ in results)
    return [f"{unknown_count} new keyed payments are unknown"] if unknown_count else []


if __name__ == "__main__":
    run_case(find_faults)
