"""The retry of a key that a package with a signer paid before its upgrade must be PENDING while the log is stalled.

The setup is that of upgrade_of_signer_package_pays_key_again.py. Two of four verifiers are paused during the retry.
With --control, they are not.
"""

import os
import signal
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, load_signer, run_command, start_cluster, start_proxy


def find_faults():
    from attestlog import RequestError, create_transfer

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
        process_ids = [node["pid"] for node in status["nodes"] if node["name"] in ("verifier-0", "verifier-1")]
        for process_id in [] if IS_CONTROL else process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            print(submit_payment())
        except RequestError as error:
            return [f"the retry of a paid key raised {error}; expected PENDING"]
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
    return []


if __name__ == "__main__":
    run_case(find_faults)
