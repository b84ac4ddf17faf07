"""A group that repeats a committed id in another form must be a `conflict`, and must move nothing.

[payment, fee] commits. The payment is sent again with its id, an idempotency key and a new fee id from a clock that is
6 s fast. With --control the new fee id has the current time.
"""

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        payment, fee = (
            build_transfer(cluster.generate_id(), 1000, linked=True),
            build_transfer(cluster.generate_id(), 10),
        )
        print("first request:", describe_results(cluster.submit_operations([payment, fee])))
        expected_balance = cluster.read_balance(2)
        changed_group = [
            {**payment, "idempotency_key": "order-17"},
            {**fee, "id": cluster.generate_id(0 if IS_CONTROL else 6)},
        ]
        results = describe_results(cluster.submit_operations(changed_group))
        print("changed group:", results)
        balance = cluster.read_balance(2)
    if balance != expected_balance:
        return [f"the payment's id paid again ({results}): balance {balance}, expected {expected_balance}"]
    return []


run_case(find_faults)
