"""An id of a keyed group that was paid must not look up as `rejected`, also if its neighbor expires on the way.

The sequencers are paused while the group's first id expires. With --control, both ids outlast the pause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from clients_support import generate_id, send_request, start_cluster


def find_faults():
    with start_cluster("--id-window-after=8s") as status, ThreadPoolExecutor() as pool:
        url, token = status["gateway_url"], status["token"]
        process_ids = [node["pid"] for node in status["nodes"] if node["role"] == "sequencer"]
        time.sleep(7)
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            ids = [str(generate_id(0 if IS_CONTROL else -7)), str(generate_id())]
            body = {"transfers": [{"id": member_id, "debit": "1", "credit": "2", "amount": "1"} for member_id in ids]}
            reply = pool.submit(send_request, url, "/v1/transfers", token, body, {"Idempotency-Key": "order-17"})
            time.sleep(2)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        result = reply.result()[1]["results"][1]
        lookup = send_request(url, f"/v1/transfers/{ids[1]}", token)[1]
    if result["status"] == "committed" and lookup["status"] == "rejected":
        return [f"the request is committed, but the lookup of its second id is rejected as {lookup['reason']}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
