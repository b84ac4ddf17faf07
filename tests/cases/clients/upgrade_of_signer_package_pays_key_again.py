"""A key that a package with a signer paid before its upgrade must get its first result after it.

Release 0.2.0 paid in its configured namespace `shop` through a token of the namespace `default`. A proxy stands in for
it by dropping the header that it did not send. If the retry is refused, the backend takes the namespace that the error
names. With --control, the token's namespace is `shop`.
"""

import time

from case_support import IS_CONTROL, run_case
from clients_support import (
    create_client,
    forward_request,
    load_signer,
    read_balance,
    run_command,
    start_cluster,
    start_proxy,
)


def find_faults():
    from attestlog import RequestError, create_transfer

    def forward_as_earlier_package(method, path, headers, body):
        headers = {name: value for name, value in headers.items() if name.lower() != "attestlog-key-namespace"}
        return forward_request(status["gateway_url"], method, path, headers, body)

    def submit_payment(key, namespace="shop", **options):
        client = create_client(status, gateway_token=token, signer=load_signer(), key_namespace=namespace, **options)
        outcome = client.submit_operation(create_transfer(1, 2, 100), idempotency_key=key)
        return outcome.status, outcome.id

    faults = []
    with start_cluster() as status, start_proxy(forward_as_earlier_package) as proxy_url:
        options = ["--key-namespace=shop"] * IS_CONTROL
        token = run_command("token", "create", "shop", "--scopes=relay", *options).stdout.strip()
        time.sleep(0.3)
        initial_balance = read_balance(status, 1)
        first_result = submit_payment("order-17", gateway_urls=[proxy_url])
        try:
            result = submit_payment("order-17")
        except RequestError:
            result = submit_payment("order-17", "default")
        if result != first_result:
            faults.append(f"the retry got {result}, expected {first_result}")
        if not IS_CONTROL:
            try:
                faults.append(f"a new key got {submit_payment('order-18')}, expected status 403")
            except RequestError as error:
                print(error)
        paid_amount = initial_balance - read_balance(status, 1)
    return faults + [f"one key moved {paid_amount}, expected 100"] * (paid_amount != 100)


if __name__ == "__main__":
    run_case(find_faults)
