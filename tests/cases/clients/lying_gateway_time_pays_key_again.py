"""A lying gateway must not make a client with its own signer pay one idempotency key several times.

The backend calls `submit_operation(create_transfer(...), idempotency_key=...)` until it is not PENDING, which takes
under a minute. A proxy, which has no key, reports a later time in /v1/time, stores the envelopes that the client signs
with that time, and answers 503. Then it forwards everything, and the payment commits. It submits each stored envelope
when its time has come, for which the cluster restarts under libfaketime. With --control, the proxy reports the true
time.
"""

import json
import time

from case_support import IS_CONTROL, run_case
from clients_support import (
    create_client,
    forward_request,
    load_signer,
    read_balance,
    restart_cluster_at,
    send_request,
    start_cluster,
    start_proxy,
)

REQUIREMENTS = ["libfaketime"]
HOUR = 3600
AMOUNT = 100
TIME_OFFSETS = [25 * HOUR, 50 * HOUR]


def find_faults(is_control):
    from attestlog import Status, create_transfer

    envelopes, time_request_count = set(), 0

    def handle_request(method, path, headers, body):
        nonlocal time_request_count
        time_request_count += path == "/v1/time"
        is_lying = time_request_count <= len(TIME_OFFSETS) and time.monotonic() < end_time
        if is_lying and path == "/v1/submit/envelope":
            envelopes.add(body)
            return 503, b"{}"
        status_code, reply = forward_request(status["gateway_url"], method, path, headers, body)
        if is_lying and path == "/v1/time" and not is_control:
            fields = json.loads(reply)
            fields["time_us"] += TIME_OFFSETS[time_request_count - 1] * 1_000_000
            reply = json.dumps(fields).encode()
        return status_code, reply

    with start_cluster() as status:
        initial_balance, end_time = read_balance(status, 1), time.monotonic() + 25
        with start_proxy(handle_request) as proxy_url:
            client = create_client(
                status,
                gateway_urls=[proxy_url],
                node_urls=[node["url"] for node in status["nodes"]],
                node_token=status["token"],
                signer=load_signer(),
                timeout=4,
            )
            for _ in range(15):
                outcome = client.submit_operation(create_transfer(1, 2, AMOUNT), idempotency_key="order-17")
                if outcome.status is not Status.PENDING:
                    break
        print(f"the backend got {outcome.status}, and {initial_balance - read_balance(status, 1)} has moved")
        for offset_seconds in TIME_OFFSETS:
            restart_cluster_at(offset_seconds)
            for envelope in envelopes:
                send_request(status["gateway_url"], "/v1/envelopes", status["token"], {"envelope": envelope.hex()})
        paid_amount = initial_balance - read_balance(status, 1)
    if paid_amount > AMOUNT:
        return [f"retries of one key within a minute moved {paid_amount}, expected {AMOUNT}"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
