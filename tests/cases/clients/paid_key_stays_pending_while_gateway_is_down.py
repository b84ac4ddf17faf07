"""The retry of a key that a signing package paid before its upgrade must get its result while one gateway is down.

The setup is that of upgrade_of_signer_package_pays_key_again.py. Nothing listens at the first of two gateway URLs. With
--control, that URL is left out.
"""

import time

from case_support import BASE_PORT, IS_CONTROL, run_case
from clients_support import create_client, forward_request, load_signer, run_command, start_cluster, start_proxy


def find_faults():
    from attestlog import create_transfer

    def forward_as_earlier_package(method, path, headers, body):
        headers = {name: value for name, value in headers.items() if name.lower() != "attestlog-key-namespace"}
        return forward_request(status["gateway_url"], method, path, headers, body)

    def submit_payment(**options):
        client = create_client(status, gateway_token=token, signer=load_signer(), key_namespace="shop", **options)
        return client.submit_operation(create_transfer(1, 2, 100), idempotency_key="order-17", timeout=5).status

    with start_cluster() as status, start_proxy(forward_as_earlier_package) as proxy_url:
        token = run_command("token", "create", "shop", "--scopes=relay").stdout.strip()
        time.sleep(0.3)
        assert submit_payment(gateway_urls=[proxy_url]) == "committed"
        urls = [f"http://127.0.0.1:{BASE_PORT + 91}"] * (not IS_CONTROL) + [status["gateway_url"]]
        statuses = [submit_payment(gateway_urls=urls).name for _ in range(2)]
    return [] if statuses == ["COMMITTED"] * 2 else [f"the retries gave {statuses}, expected COMMITTED"]


if __name__ == "__main__":
    run_case(find_faults)
