"""A keyed request that repeats its ids must never pay again, also after the key period.

At hour 0, a request without an id pays under a key. At hour 23 the backend retries with an id that waited two minutes
in a queue, and gets the first result. At hour 25 it repeats that retry byte for byte. With --control, the id is
current at hour 23. The cluster restarts at each of these times under libfaketime.
"""

from case_support import IS_CONTROL, run_case
from clients_support import generate_id, read_balance, restart_cluster_at, send_request, start_cluster

REQUIREMENTS = ["libfaketime"]
HOUR = 3600
AMOUNT = 100


def submit_transfer(status, fields):
    body = {"transfers": [{"debit": "1", "credit": "2", "amount": str(AMOUNT)} | fields]}
    for _ in range(5):
        reply = send_request(
            status["gateway_url"], "/v1/transfers", status["token"], body, {"Idempotency-Key": "order-17"}
        )
        if reply[0] == 200 and (result := reply[1]["results"][0])["status"] != "pending":
            print(result)
            return result
    raise RuntimeError(f"the request has no final result: {reply}")


def find_faults(is_control):
    with start_cluster() as status:
        initial_balance = read_balance(status, 1)
        first = submit_transfer(status, {})
        restart_cluster_at(23 * HOUR)
        retry_fields = {"id": str(generate_id(23 * HOUR - (0 if is_control else 120)))}
        if submit_transfer(status, retry_fields) != first:
            raise RuntimeError("the retry within the key period did not return the first result")
        restart_cluster_at(25 * HOUR)
        repeated = submit_transfer(status, retry_fields)
        paid_amount = initial_balance - read_balance(status, 1)
    if paid_amount != AMOUNT:
        positions = f"{first['position']} and then at {repeated['position']}"
        return [
            f"one request with one id was committed at position {positions}; {paid_amount} moved, expected {AMOUNT}"
        ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
