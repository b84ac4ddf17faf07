"""A keyed request that was answered `committed` must not pay again when the identical body is repeated.

The group has a payment with the caller's id and a fee without an id. Hour 0: the key pays. Hour 11: a retry whose id is
3 hours ahead, as from a wrong time zone, gets the first results. Hour 25: the identical retry is sent again.
With --control the caller also gives the fee an id. It needs libfaketime.
"""

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

REQUIREMENTS = ["libfaketime"]
HOUR = 3600


def build_request(cluster, time_offset):
    payment = build_transfer(cluster.generate_id(time_offset), idempotency_key="order-17", linked=True)
    return [payment, build_transfer(cluster.generate_id(time_offset) if IS_CONTROL else None, 1)]


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        print("hour 0:", describe_results(cluster.submit_operations(build_request(cluster, 0))))
        expected_balance = cluster.read_balance(2)
        cluster.restart_later(11 * HOUR)
        retry = build_request(cluster, 3 * HOUR)
        print("hour 11:", describe_results(cluster.submit_operations(retry)))
        cluster.restart_later(14 * HOUR)
        print("hour 25:", describe_results(cluster.submit_operations(retry)))
        balance = cluster.read_balance(2)
    if balance != expected_balance:
        return [f"an identical request paid again: balance {balance}, expected {expected_balance}"]
    return []


run_case(find_faults)
