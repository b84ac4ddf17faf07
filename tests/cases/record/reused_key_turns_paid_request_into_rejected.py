"""A keyed request that was answered `committed` must get its first results or `unknown` when it is repeated.

Hour 0: a request whose id has expired, as after an outage of 2 minutes, pays under a replaced id. Hour 25: the key is
due, and the backend uses it for the next payment, which is rejected for funds. Then the first request is repeated.
A second key is used again with another amount. With --control the first requests have current ids.
"""

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

REQUIREMENTS = ["libfaketime"]
HOUR = 3600


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        cluster.restart_later(HOUR)
        amount = cluster.read_balance(1) * 2 // 3
        # By key: the amounts of the first and the second payment.
        amounts = {"daily-payout-17": (amount, amount), "daily-fee-17": (1, 2)}
        requests = {
            key: [build_transfer(cluster.generate_id(0 if IS_CONTROL else -120), first, idempotency_key=key)]
            for key, (first, _) in amounts.items()
        }
        first_results = {key: describe_results(cluster.submit_operations(request)) for key, request in requests.items()}
        print("hour 0:", first_results)
        if not all(results[0].startswith("committed") for results in first_results.values()):
            raise RuntimeError(f"the first requests returned {first_results}, expected committed")
        cluster.restart_later(25 * HOUR)
        faults = []
        for key, (_, second) in amounts.items():
            next_payment = [build_transfer(cluster.generate_id(), second, idempotency_key=key)]
            print("hour 25, next payment:", key, describe_results(cluster.submit_operations(next_payment)))
            results = describe_results(cluster.submit_operations(requests[key]))
            print("hour 25, first request:", key, results)
            if results != first_results[key] and not results[0].startswith("unknown"):
                faults.append(f"the request with the key {key} returned {first_results[key]}, and its repeat {results}")
    return faults


run_case(find_faults)
