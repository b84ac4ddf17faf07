"""A lookup of some members of a large keyed call must give COMMITTED.

A payroll of 8,000 transfers is paid under one key, and the client looks up every second of its last 2,000. With
--control, it looks up as many consecutive ones.
"""

from collections import Counter

from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster


def find_faults():
    from attestlog import create_transfer

    with start_cluster() as status:
        client = create_client(status)
        payroll = [create_transfer(1, 2 + index % 900, 1) for index in range(8000)]
        assert client.submit_operations(payroll, idempotency_key="payroll")[0].status == "committed"
        members = payroll[6000:7000] if IS_CONTROL else payroll[6000::2]
        for _ in range(3):
            outcomes = client.look_up_outcomes(members)
            if (counts := Counter(outcome.status.name for outcome in outcomes)).keys() == {"COMMITTED"}:
                return []
    return [f"the third lookup gave {dict(counts)}: {outcomes[0].detail}"]


if __name__ == "__main__":
    run_case(find_faults)
