"""An id of a keyed group that was paid must not look up as `rejected`.

The group has one expired id and one current id. With --control, both are current.
"""

import time

from case_support import IS_CONTROL, run_case
from clients_support import generate_id, send_request, start_cluster


def find_faults(is_control):
    with start_cluster("--id-window-after=4s") as status:
        url, token = status["gateway_url"], status["token"]
        time.sleep(6)
        ids = [str(generate_id(0 if is_control else -5)), str(generate_id())]
        body = {"transfers": [{"id": member_id, "debit": "1", "credit": "2", "amount": "100"} for member_id in ids]}
        results = send_request(url, "/v1/transfers", token, body, {"Idempotency-Key": "order-17"})[1]["results"]
        lookup = send_request(url, f"/v1/transfers/{ids[1]}", token)[1]
    if results[1]["status"] == "committed" and lookup["status"] == "rejected":
        return [f"the request is committed, but the lookup of its second id is rejected as {lookup['reason']}"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
