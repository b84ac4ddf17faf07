"""An id that was sent while the gateway's key lacked a permission must work after the repair, also without a key.

The transfer follows the loss of `transfer` at once. `--control` waits 2 s first.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_support import IS_CONTROL, run_case
from guards_support import create_transfer, start_cluster

GATEWAY_SIGNER = 1
ATTEMPT_COUNT = 5


def find_faults():
    failure_count = 0
    with start_cluster() as cluster, ThreadPoolExecutor() as pool:
        for _ in range(ATTEMPT_COUNT):
            body = {"transfers": [create_transfer()]}
            cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=freeze")
            time.sleep(2 if IS_CONTROL else 0)
            first_reply = pool.submit(cluster.send_request, "/v1/transfers", body)
            # It may wait for the repair.
            wait([first_reply], timeout=1)
            cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer,freeze")
            time.sleep(1.3)
            result = cluster.send_request("/v1/transfers", body)[1]["results"][0]
            status_code, _ = first_reply.result()
            print(f"first status code {status_code}; after the repair: {result['status']} {result.get('reason', '')}")
            failure_count += result["status"] != "committed"
    return [f"{failure_count} of {ATTEMPT_COUNT} ids stay unauthorized after the repair"] if failure_count else []


if __name__ == "__main__":
    run_case(find_faults)
