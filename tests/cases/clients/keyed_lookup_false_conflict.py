"""A lookup of the unchanged operations of a committed call must be COMMITTED, also if the call had an idempotency key.

With --control, the call has no key.
"""

from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster


def find_faults(is_control):
    from attestlog import create_transfer

    faults = []
    with start_cluster() as status:
        client = create_client(status)
        for name, operations in {
            "a committed transfer": [create_transfer(1, 2, 100)],
            "a rejected transfer": [create_transfer(1, 2, 2_000_000)],
            "a committed group": [create_transfer(1, 2, 100, linked=True), create_transfer(1, 3, 5)],
        }.items():
            submitted = client.submit_operations(operations, idempotency_key=None if is_control else name)
            if [outcome.entry.operation for outcome in submitted] != operations:
                raise RuntimeError(f"the logged operations differ from those submitted: {submitted}")
            expected = [str(outcome.status) for outcome in submitted]
            actual = [str(outcome.status) for outcome in client.look_up_outcomes(operations)]
            if actual != expected:
                faults.append(f"the lookup of {name} is {actual}, expected {expected}")
    return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
