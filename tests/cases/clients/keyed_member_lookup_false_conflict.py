"""A lookup of the unchanged operations of a committed keyed call must be COMMITTED, whatever its size or selection.

With --control, the calls have no key.
"""

from collections import Counter

from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster


def find_faults():
    from attestlog import Status, create_transfer

    faults = []
    with start_cluster() as status:
        client = create_client(status)
        for name, operation_count, selection in [
            ("all 1,500 operations", 1500, slice(None)),
            ("the second of 3 operations", 3, slice(1, 2)),
            ("3 operations in reverse order", 3, slice(None, None, -1)),
        ]:
            operations = [create_transfer(1, 2, 1) for _ in range(operation_count)]
            submitted = client.submit_operations(operations, idempotency_key=None if IS_CONTROL else name)
            if [(it.id, it.status) for it in submitted] != [(it.id, Status.COMMITTED) for it in operations]:
                raise RuntimeError(f"the call for {name} did not commit under its own ids")
            counts = Counter(str(outcome.status) for outcome in client.look_up_outcomes(operations[selection]))
            if set(counts) != {"committed"}:
                faults.append(f"the lookup of {name} is {dict(counts)}, expected only committed")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
