"""Default reads must work while a quorum runs, also if the verifiers have unequal stakes.

The stakes are 3,1,1,1,1,1,1,1, and the verifier with 3 of 10 is killed. With --control three verifiers with 1 each are.
"""

import time

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster

READ_COUNT = 3


def find_faults():
    with create_cluster("--stakes=3,1,1,1,1,1,1,1", "--id-window-after=4s") as cluster:
        cluster.start_all()
        cluster.kill_processes(["verifier-1", "verifier-2", "verifier-3"] if IS_CONTROL else ["verifier-0"])
        time.sleep(3)
        if (status := cluster.submit_operations([build_transfer(cluster.generate_id())])[0]["status"]) != "committed":
            raise RuntimeError(f"a payment is {status}, so no quorum runs")
        faults = []
        for _ in range(READ_COUNT):
            status_code, reply = cluster.send_request("gateway", "/v1/accounts/1")
            print("GET /v1/accounts/1:", status_code)
            faults += [f"a default read got {status_code}: {reply['detail']}"] if status_code != 200 else []
            time.sleep(1)
        result = cluster.run_command("balance", 1, check=False)
        print("attestlog balance: exit status", result.returncode)
        faults += [f"attestlog balance failed: {result.stderr.strip()}"] if result.returncode else []
        late_payment = build_transfer(cluster.generate_id(-5), idempotency_key="order-17")
        status = cluster.submit_operations([late_payment])[0]["status"]
        print("keyed payment with a late id:", status)
        faults += [f"a keyed payment with a late id is {status}"] if status != "committed" else []
    return faults[:1]


run_case(find_faults)
