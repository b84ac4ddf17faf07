"""The gateway must not relay an envelope for a token seconds after `token revoke` has returned.

The transfer's id is 12 s in the future, so the gateway holds it. With `--control` it is sent after the revocation.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, create_id, run_case
from guards_support import encode_operation, start_cluster


def find_faults():
    def relay_envelope():
        time.sleep(1 if IS_CONTROL else 0)
        return cluster.send_request("/v1/envelopes", {"envelope": envelope.hex()}, token)[0]

    with start_cluster() as cluster, ThreadPoolExecutor() as pool:
        token, signer = cluster.create_token("leaked", "relay"), cluster.load_signer("client/operator.key")
        envelope = signer.sign_envelope([encode_operation(0, create_id(12), 1, 2, 500)])
        request = pool.submit(relay_envelope)
        time.sleep(0.3)
        cluster.run_command("token", "revoke", "leaked")
        time.sleep(2)
        initial_balance = cluster.send_request("/v1/accounts/1")[1]["balance"]
        print("status code", request.result())
        balance = cluster.send_request("/v1/accounts/1")[1]["balance"]
    if balance != initial_balance:
        return [f"the balance fell from {initial_balance} to {balance}, over 2 s after the revocation"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
