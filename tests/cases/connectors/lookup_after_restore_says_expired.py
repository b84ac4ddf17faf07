"""After a restore that drops a client's payment, its lookup of that id must raise LogDivergedError.

The trigger is that the client has submitted another payment within the 2 s before the lookup, as a running backend
has. With --control, it submits nothing after the restore.
"""

import time

import attestlog
from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import (
    SHORT_ID_WINDOW,
    restore_cluster,
    run_command,
    send_request,
    start_cluster,
    submit_transfer,
)


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        url, token = status["gateway_url"], status["token"]
        client = attestlog.Client(
            attestlog.Genesis.load_file("cluster/genesis.json"), gateway_urls=[url], gateway_token=token
        )
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        payment = attestlog.create_transfer(1, 2, 500)
        outcome = client.submit_operation(payment)
        assert outcome.status is attestlog.Status.COMMITTED
        restore_cluster(status)
        wait_until(
            lambda: send_request(url, "/v1/accounts/2", token)[1].get("height", 0) > outcome.entry.height,
            60,
            "the restored log passes the lost height",
        )
        time.sleep(4)  # The id window of `payment` ends.
        statuses = []
        for _ in range(3):
            if not IS_CONTROL:
                assert client.submit_operation(attestlog.create_transfer(3, 4, 1)).status is attestlog.Status.COMMITTED
            try:
                statuses.append(client.look_up_outcomes([payment])[0].status.name)
            except attestlog.LogDivergedError:
                break
        return [f"one client got COMMITTED for an id, and then {statuses} without an error"] if statuses else []


if __name__ == "__main__":
    run_case(find_faults)
