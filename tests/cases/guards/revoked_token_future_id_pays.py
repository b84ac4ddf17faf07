"""The gateway must not sign a payment for a token seconds after `token revoke` has returned.

The transfer's id is 13 s in the future, so the gateway holds it. `--control` withholds the end of the body instead.
"""

import json
import socket
import time
import urllib.parse

from case_support import IS_CONTROL, create_id, run_case
from guards_support import create_transfer, start_cluster


def find_faults():
    with start_cluster() as cluster:
        token, url = cluster.create_token("leaked", "submit"), urllib.parse.urlsplit(cluster.gateway_url)
        transfer = create_transfer(amount=500, id=create_id(offset_seconds=0 if IS_CONTROL else 13))
        body = json.dumps({"transfers": [transfer]})
        request = (
            f"POST /v1/transfers HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        ).encode()
        split_index = len(request) - IS_CONTROL
        with socket.create_connection((url.hostname, url.port), timeout=30) as connection:
            connection.sendall(request[:split_index])
            time.sleep(0.3)
            cluster.run_command("token", "revoke", "leaked")
            revocation_time = time.monotonic()
            time.sleep(2)
            if (status_code := cluster.send_request("/v1/time", token=token)[0]) != 401:
                raise RuntimeError(f"the revoked token got {status_code}")
            initial_balance = cluster.send_request("/v1/accounts/1")[1]["balance"]
            connection.sendall(request[split_index:])
            print(connection.recv(4096).decode().splitlines()[0])
            delay = time.monotonic() - revocation_time
        balance = cluster.send_request("/v1/accounts/1")[1]["balance"]
    if balance != initial_balance:
        return [f"the balance fell from {initial_balance} to {balance}, {delay:.1f} s after the revocation"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
