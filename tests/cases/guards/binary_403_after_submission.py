"""A request that gets a 4xx must have submitted nothing.

A `submit` token sends a linked pair to `/v1/submit/operations`, whose second id belongs to a logged `freeze`.
`--control` lets that id belong to a logged transfer.
"""

import struct
import uuid

from case_support import IS_CONTROL, create_id, run_case
from guards_support import create_transfer, start_cluster


def encode_transfer(transfer_id, linked):
    """Returns the fixed encoding of a transfer, followed by an absent idempotency key."""
    return struct.pack("<16sQQQ16sHBBB", uuid.UUID(transfer_id).bytes, 1, 2, 5, b"", 0, 0, linked, 0)


def find_faults():
    with start_cluster() as cluster:
        token, new_id = cluster.create_token("shop", "submit"), create_id()
        logged = (
            create_transfer(kind="transfer") if IS_CONTROL else {"kind": "freeze", "id": create_id(), "account": "9"}
        )
        cluster.send_request("/v1/operations", {"operations": [logged]})
        body = struct.pack("<I", 2) + encode_transfer(new_id, True) + encode_transfer(logged["id"], False)
        headers = {"Attestlog-Cluster": cluster.get_cluster_id()}
        status_code, _ = cluster.send_request("/v1/submit/operations", body, token, headers)
        result = cluster.send_request(f"/v1/transfers/{new_id}")[1]
    if 400 <= status_code < 500 and result["status"] != "pending":
        return [f"the request got {status_code}, but its new id is now {result['status']} ({result.get('reason')})"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
