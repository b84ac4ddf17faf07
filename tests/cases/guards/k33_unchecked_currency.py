"""The gateway must not open an account whose currency is outside ISO 4217 unless the request allows that.

`--control` sends the same operation only to `/v1/operations`. Needs the packages blake3 and PyNaCl.
"""

import struct
import uuid

from case_support import IS_CONTROL, create_id, run_case
from guards_support import encode_operation, start_cluster

OPEN_ACCOUNT = 1
REFERENCE = b"KSH".ljust(16, b"\0")


def find_faults():
    faults = []
    with start_cluster() as cluster:
        signer, token = cluster.load_signer("client/operator.key"), cluster.create_token("app", "accounts,relay")
        envelope = signer.sign_envelope([encode_operation(OPEN_ACCOUNT, create_id(), 101, reference=REFERENCE)])
        requests = [
            (
                "/v1/operations",
                100,
                {"operations": [{"kind": "open_account", "id": create_id(), "account": "100", "currency": "KSH"}]},
            ),
            ("/v1/envelopes", 101, {"envelope": envelope.hex()}),
            (
                "/v1/submit/operations",
                102,
                struct.pack(
                    "<I16sQQQ16sHBBB", 1, uuid.UUID(create_id()).bytes, 102, 0, 0, REFERENCE, 0, OPEN_ACCOUNT, 0, 0
                ),
            ),
        ]
        for path, account, body in requests[: 1 if IS_CONTROL else None]:
            cluster.send_request(path, body, token, {"Attestlog-Cluster": cluster.get_cluster_id()})
            status_code, reply = cluster.send_request(f"/v1/accounts/{account}")
            if status_code == 200:
                faults.append(f"{path} opened an account in {reply['currency']}")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
