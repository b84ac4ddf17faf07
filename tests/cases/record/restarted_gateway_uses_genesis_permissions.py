"""An operation that the gateway's key may not sign must get 503, and its id and key must work after the repair.

The key lost `freeze` long ago. Every process is killed, and the gateway starts 2 s before the nodes.
With --control the gateway is not restarted.
"""

import threading
import time

from case_support import IS_CONTROL, run_case, wait_until
from record_support import build_transfer, create_cluster, describe_results


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        position = cluster.submit_operations([build_transfer(cluster.generate_id())])[0]["position"]
        signer = cluster.send_request("gateway", f"/v1/log?from={position}&limit=1")[1]["entries"][0]["signer"]
        cluster.run_command("signer", "set-permissions", signer, "--permissions=transfer")
        time.sleep(3)
        freeze = {"kind": "freeze", "id": cluster.generate_id(), "account": "3", "idempotency_key": "fraud-case-17"}

        def send_freeze():
            return cluster.send_request("gateway", "/v1/operations", {"operations": [freeze]})

        if (status_code := send_freeze()[0]) != 503:
            raise RuntimeError(f"the freeze got {status_code} before the restart, expected 503")
        cluster.kill_processes(cluster.nodes)
        if not IS_CONTROL:
            cluster.kill_processes(["gateway"])
            cluster.start_processes(["gateway"])
        wait_until(lambda: cluster.send_request("gateway", "/health/live")[0] == 200, 60, "the gateway is live")
        timer = threading.Timer(1, cluster.start_processes, [cluster.nodes])
        timer.start()
        status_code, reply = send_freeze()
        timer.join()
        print("during the restart:", status_code, describe_results(reply.get("results", [])))
        cluster.wait_for_ready(cluster.servers)
        cluster.run_command("signer", "set-permissions", signer, "--permissions=transfer,debit-issuer,freeze,limits")
        time.sleep(2)
        results = cluster.submit_operations([freeze])
        print("after the repair:", describe_results(results))
    if results[0]["status"] != "committed":
        return [f"the request is {describe_results(results)} after the repair, expected committed"]
    return []


run_case(find_faults)
