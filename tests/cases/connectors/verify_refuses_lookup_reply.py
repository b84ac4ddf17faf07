"""`verify receipt` must take the unchanged reply of `POST /v1/transfers/lookup?receipts=true`.

With --control, the empty field `unavailable` is removed from the reply.
"""

import json
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import run_command, send_request, start_cluster, submit_transfer


def find_faults():
    with start_cluster() as status:
        body = {"ids": [submit_transfer(1)["id"]]}
        reply = send_request(status["gateway_url"], "/v1/transfers/lookup?receipts=true", status["token"], body)[1]
        if IS_CONTROL:
            assert reply.pop("unavailable", []) == []
        Path("reply.json").write_text(json.dumps(reply))
        arguments = ["verify", "receipt", "reply.json", "--genesis=cluster/genesis.json"]
        result = run_command(*arguments, directory=None, check=False)
        return [result.stderr.strip()] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
