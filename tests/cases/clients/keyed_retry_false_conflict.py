"""A retry with the same idempotency key and content must return the first outcomes, whichever of its ids are new.

The retry keeps the payment's id and has new ids for the fee and the tax. With --control, every id is new.
"""

from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster

ORDER_COUNT = 40


def find_faults(is_control):
    from attestlog import Status, create_transfer

    conflict_count = 0
    with start_cluster() as status:
        client = create_client(status)
        for index in range(ORDER_COUNT):
            first, retry = (
                [create_transfer(1, 2, 100), create_transfer(1, 3, 5), create_transfer(1, 4, 1)] for _ in "12"
            )
            if not is_control:
                retry[0] = first[0]
            outcomes = client.submit_operations(first, idempotency_key=f"order-{index}")
            if any(outcome.status is not Status.COMMITTED for outcome in outcomes):
                raise RuntimeError(f"the first attempt did not commit: {outcomes}")
            outcomes = client.submit_operations(retry, idempotency_key=f"order-{index}")
            conflict_count += any(outcome.status is not Status.COMMITTED for outcome in outcomes)
    if conflict_count:
        return [
            f"{conflict_count} of {ORDER_COUNT} retries with the same key and content were CONFLICT, expected COMMITTED"
        ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
