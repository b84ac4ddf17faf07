"""After a 403 without `Connection: close`, the next request on that connection must get a reply.

The body of the refused request arrives 5 ms after its header. With --control, the first request has a token that may
submit.
"""

import contextlib
import http.client
import json
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_token, generate_id, start_cluster

ATTEMPT_COUNT = 50


def submit_transfer(connection, token):
    body = json.dumps({"transfers": [{"id": str(generate_id()), "debit": "1", "credit": "2", "amount": "1"}]}).encode()
    connection.putrequest("POST", "/v1/transfers")
    connection.putheader("Authorization", f"Bearer {token}")
    connection.putheader("Content-Length", len(body))
    connection.endheaders()
    time.sleep(0.005)
    connection.send(body)
    connection.getresponse().read()


def find_faults(is_control):
    lost_count = 0
    with start_cluster() as status:
        first_token = status["token"] if is_control else create_token("reader", "read")
        for _ in range(ATTEMPT_COUNT):
            # `http.client` opens a new connection by itself after `Connection: close`.
            connection = http.client.HTTPConnection(status["gateway_url"].removeprefix("http://"), timeout=15)
            with contextlib.closing(connection):
                submit_transfer(connection, first_token)
                try:
                    submit_transfer(connection, status["token"])
                except ConnectionError:
                    lost_count += 1
    return [f"{lost_count} of {ATTEMPT_COUNT} valid requests after a 403 lost their connection"] if lost_count else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
