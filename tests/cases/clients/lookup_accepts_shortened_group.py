"""A lookup of a linked group that the log holds with a further member must give CONFLICT, as its submission does.

The log has the unkeyed group A, B, C, and the client looks up the group A, B. With --control, it looks up A alone.
"""

import attestlog
from case_support import IS_CONTROL, run_case
from clients_support import create_client, start_cluster


def find_faults():
    with start_cluster() as status:
        client = create_client(status)
        logged_group = [attestlog.create_transfer(1, 2 + index, 10, linked=index < 2) for index in range(3)]
        client.submit_operations(logged_group)
        group = logged_group[: 1 if IS_CONTROL else 2]
        group[-1] = group[-1]._replace(linked=False)
        submitted = [outcome.status.name for outcome in client.submit_operations(group)]
        looked_up = [outcome.status.name for outcome in client.look_up_outcomes(group)]
        assert set(submitted) == {"CONFLICT"}
        return [] if looked_up == submitted else [f"the lookup gave {looked_up}, expected {submitted}"]


if __name__ == "__main__":
    run_case(find_faults)
