"""A key of another namespace than the token's must be refused, so that one token pays one key once.

A token with the namespace `shop` pays under a key through the JSON API. A Python client with the same token, its own
signer and no `key_namespace` then retries that key. With --control, the client has no signer.
"""

import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, load_signer, read_balance, run_command, send_request, start_cluster

AMOUNT = 100


def find_faults(is_control):
    from attestlog import RequestError, create_transfer

    with start_cluster() as status:
        token = run_command("token", "create", "shop", "--scopes=read,submit", "--key-namespace=shop").stdout.strip()
        time.sleep(0.3)
        initial_balance = read_balance(status, 1)
        body = {"transfers": [{"debit": "1", "credit": "2", "amount": str(AMOUNT)}]}
        print(send_request(status["gateway_url"], "/v1/transfers", token, body, {"Idempotency-Key": "order-17"}))
        try:
            client = create_client(status, gateway_token=token, signer=None if is_control else load_signer())
            print("retry:", client.submit_operation(create_transfer(1, 2, AMOUNT), idempotency_key="order-17").status)
        except (RequestError, ValueError) as error:
            print("retry:", error)
        paid_amount = initial_balance - read_balance(status, 1)
    return [f"one token and one key moved {paid_amount}, expected {AMOUNT}"] if paid_amount > AMOUNT else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
