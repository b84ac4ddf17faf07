"""An idempotency key that was refused for a permission that the gateway's key lacks must work after the repair.

The request follows the loss of the permission at once. `--control` waits 2 s first.
"""

import time

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster

GATEWAY_SIGNER = 1
ATTEMPT_COUNT = 5


def find_faults():
    failure_count = 0
    with start_cluster() as cluster:
        for account in range(1, ATTEMPT_COUNT + 1):
            body = {"operations": [{"kind": "freeze", "account": str(account), "idempotency_key": f"case-{account}"}]}
            cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer")
            time.sleep(2 if IS_CONTROL else 0)
            status_code, _ = cluster.send_request("/v1/operations", body)
            cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer,freeze")
            time.sleep(1.3)
            result = cluster.send_request("/v1/operations", body)[1]["results"][0]
            print(f"first status code {status_code}; after the repair: {result['status']} {result.get('reason', '')}")
            failure_count += result["status"] != "committed"
    return [f"{failure_count} of {ATTEMPT_COUNT} keys stay unauthorized after the repair"] if failure_count else []


if __name__ == "__main__":
    run_case(find_faults)
