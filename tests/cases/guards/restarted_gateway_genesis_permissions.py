"""A restarted gateway must answer 503 for a permission that its key lost long before, and keep the idempotency key
free.

The gateway restarts while the verifiers are paused for about 3 s. `--control` pauses them without the restart.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster

GATEWAY_SIGNER = 1
BODY = {"operations": [{"kind": "freeze", "account": "1", "idempotency_key": "case-1"}]}


def find_faults():
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer")
        time.sleep(3)
        if (status_code := cluster.send_request("/v1/operations", BODY)[0]) != 503:
            raise RuntimeError(f"the request got {status_code} before the restart")
        process_ids = [node["pid"] for node in cluster.status["nodes"] if node["role"] == "verifier"]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            if not IS_CONTROL:
                cluster.run_command("cluster", "stop", "gateway")
                cluster.run_command("cluster", "start", "gateway")
            reply = executor.submit(cluster.send_request, "/v1/operations", BODY)
            time.sleep(1)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        print("without the permission:", str(reply.result())[:200])
        cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer,freeze")
        time.sleep(3)
        result = cluster.send_request("/v1/operations", BODY)[1]["results"][0]
    return (
        []
        if result["status"] == "committed"
        else [f"after the repair the key is {result['status']} ({result.get('reason')})"]
    )


if __name__ == "__main__":
    run_case(find_faults)
