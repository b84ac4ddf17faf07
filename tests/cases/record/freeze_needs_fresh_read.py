"""A freeze and an account opening must commit while a quorum runs, as a transfer does. Release cf09303 passes.

The stakes are 3,1,1,1,1,1,1,1, and the verifier with 3 of 10 is killed. With --control none is.
"""

import time

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster


def find_faults():
    faults = []
    with create_cluster("--stakes=3,1,1,1,1,1,1,1") as cluster:
        cluster.start_all()
        cluster.kill_processes([] if IS_CONTROL else ["verifier-0"])
        time.sleep(6)
        for operation in [
            build_transfer(cluster.generate_id()),
            {"kind": "freeze", "id": cluster.generate_id(), "account": "9"},
            {"kind": "open_account", "id": cluster.generate_id(), "account": "900", "currency": "EUR"},
        ]:
            status_code, reply = cluster.send_request("gateway", "/v1/operations", {"operations": [operation]})
            print(operation["kind"], status_code)
            if status_code != 200 or reply["results"][0]["status"] != "committed":
                faults.append(f"{operation['kind']} got {status_code}: {reply.get('detail', reply)}")
    return faults


run_case(find_faults)
