"""The operations of a revoked signer must not enter the log, and a `relay` token must not make the gateway sign them.

The envelopes hold keyed groups whose ids are outside their window. `--control` gives them current ids.
Needs the packages blake3 and PyNaCl.
"""

import json
import os
import struct

from case_support import IS_CONTROL, create_id, run_case
from guards_support import add_revoked_signer, create_transfer, encode_operation, start_cluster
from signing_support import compute_hash

TRANSFER, FREEZE, REVOKE_SIGNER = 0, 2, 5
ID_OFFSET_SECONDS = 0 if IS_CONTROL else -120


def compute_key_hash(namespace, key):
    encoding = b"".join(struct.pack("<I", len(text)) + text.encode() for text in (namespace, key))
    return compute_hash("attestlog/2/idempotency-key", encoding)[:16]


def find_faults():
    faults = []
    with start_cluster() as cluster:
        relay_token, signer = cluster.create_token("partner", "relay"), add_revoked_signer(cluster)
        shop = json.loads(cluster.create_token("shop", "submit", "--key-namespace=shop", "--json"))
        payment = create_transfer(7, 8, 4321, idempotency_key="order-17")
        result = cluster.send_request("/v1/transfers", {"transfers": [payment]}, shop["token"])[1]["results"][0]
        if result["status"] != "committed":
            raise RuntimeError(f"the first payment is {result}")

        def relay_operations(*operations):
            body = {"envelope": signer.sign_envelope(operations).hex()}
            return cluster.send_request("/v1/envelopes", body, relay_token)

        status_code, _ = relay_operations(
            encode_operation(
                TRANSFER,
                create_id(ID_OFFSET_SECONDS),
                1,
                2,
                1,
                linked=True,
                key_hash=os.urandom(16),
                authority=(int(shop["origin"], 16), 31),
            ),
            encode_operation(TRANSFER, create_id(ID_OFFSET_SECONDS), 3, 4, 999_999, linked=True),
            encode_operation(FREEZE, create_id(ID_OFFSET_SECONDS), 5, linked=True),
            encode_operation(REVOKE_SIGNER, create_id(ID_OFFSET_SECONDS), 0),
        )
        entries = cluster.send_request(f"/v1/log?from={result['position'] + 1}")[1]["entries"]
        print(f"status code {status_code}; the revoked signer is {signer.index}; the shop's origin is {shop['origin']}")
        for entry in entries:
            print(
                {name: entry.get(name) for name in ("kind", "debit", "amount", "signer", "origin", "status", "reason")}
            )
        if entries:
            faults.append(
                f"{len(entries)} operations of a revoked signer entered the log under signer "
                f"{entries[0]['signer']} and origin {entries[0].get('origin')}"
            )

        key_hash = compute_key_hash("shop", "order-17")
        status_code, reply = relay_operations(
            encode_operation(TRANSFER, create_id(ID_OFFSET_SECONDS), 1, 2, 1, key_hash=key_hash)
        )
        print(f"status code {status_code}: {json.dumps(reply)[:420]}")
        if payment["id"] in json.dumps(reply):
            faults.append("a revoked signer read another namespace's payment by its idempotency key")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
