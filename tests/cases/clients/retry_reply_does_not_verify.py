"""A reply that a gateway has just made with `receipts=true` must verify offline.

A payment commits, a verifier's key changes, and the same request is sent again. With --control, no key changes.
"""

import json
import subprocess

from case_support import BINARY, IS_CONTROL, run_case
from clients_support import generate_id, run_command, send_request, start_cluster


def find_faults(is_control):
    with start_cluster() as status:
        transfer = {"debit": "1", "credit": "2", "amount": "5"}
        transfers = {"id": transfer | {"id": str(generate_id())}, "key": transfer | {"idempotency_key": "order-17"}}

        def submit_transfer(body):
            return send_request(
                status["gateway_url"], "/v1/transfers?receipts=true", status["token"], {"transfers": [body]}
            )[1]

        for body in transfers.values():
            submit_transfer(body)
        if not is_control:
            run_command("cluster", "rekey", "verifier-3")
        faults = []
        for name, body in transfers.items():
            command = [BINARY, "verify", "receipt", "-", "--genesis=cluster/genesis.json"]
            result = subprocess.run(command, input=json.dumps(submit_transfer(body)), capture_output=True, text=True)
            if result.returncode != 0:
                faults.append(f"the reply to a retry by {name}: {result.stderr.strip()}")
        return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
