"""`verify receipt` must refuse a reply to which a copy of a result, or an unrelated linked entry, was added.

`--control` verifies the unchanged reply.
"""

import json
import subprocess

from case_support import BINARY, IS_CONTROL, create_hex_id, run_case
from leads_support import create_cluster


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()

        def submit_transfer(amount, count=1):
            transfer = {"id": create_hex_id(), "debit": "1", "credit": "2", "amount": str(amount)}
            return cluster.send_request("gateway", "/v1/transfers?receipts=true", {"transfers": [transfer] * count})[1]

        def verify_reply(reply):
            command = [BINARY, "verify", "receipt", "-", f"--genesis={cluster.directory / 'genesis.json'}", "--json"]
            result = subprocess.run(command, input=json.dumps(reply), capture_output=True, text=True)
            return json.loads(result.stdout) if result.returncode == 0 else {}

        reply, other, faults = submit_transfer(250), submit_transfer(7), []
        if not verify_reply(reply):
            raise RuntimeError("the unchanged reply is refused")
        print("a request that repeats an id:", str(submit_transfer(3, count=2))[:200])
        if IS_CONTROL:
            return []
        if len(results := verify_reply(reply | {"results": reply["results"] * 3}).get("results", [])) > 1:
            faults.append(f"one payment of 250 verifies as the amounts {[result['amount'] for result in results]}")
        if verify_reply(reply | {"linked_entries": other["results"]}):
            faults.append("an unrelated payment verifies as one of linked_entries")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
