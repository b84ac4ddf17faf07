"""The id of a keyed transfer that was paid must not look up as `rejected`, also if it first met a missing permission.

The transfer follows the loss of `transfer` at once. `--control` waits 2 s first.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_support import IS_CONTROL, run_case
from guards_support import create_transfer, start_cluster

GATEWAY_SIGNER = 1


def find_faults():
    faults = []
    with start_cluster() as cluster, ThreadPoolExecutor() as pool:
        for index in range(3):
            transfer = create_transfer(idempotency_key=f"order-{index}")
            body = {"transfers": [transfer]}
            cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=freeze")
            time.sleep(2 if IS_CONTROL else 0)
            first_reply = pool.submit(cluster.send_request, "/v1/transfers", body)
            wait([first_reply], timeout=1)
            cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer,freeze")
            time.sleep(1.3)
            result = cluster.send_request("/v1/transfers", body)[1]["results"][0]
            lookup = cluster.send_request(f"/v1/transfers/{transfer['id']}")[1]
            print(first_reply.result()[0], result["status"], lookup["status"], lookup.get("reason"))
            if result["status"] != "committed" or lookup["status"] == "rejected":
                faults.append(f"the request is {result['status']}, and its id looks up as {lookup['status']}")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
