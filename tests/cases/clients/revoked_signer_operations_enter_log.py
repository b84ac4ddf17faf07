"""The operations in a revoked signer's envelope must never enter the log, and a `relay` token must not use the
gateway's key.

A `relay` token sends a revoked signer's keyed transfer whose id has expired. The transfer names the origin of another
token. With --control, it has no key.
"""

import json
import struct
import subprocess

from case_support import BINARY, IS_CONTROL, run_case
from clients_support import create_token, generate_id, run_command, send_request, sign_envelope, start_cluster

HAS_REFERENCE, HAS_FLAGS, ORIGIN_FLAG, KEY_FLAG = 0x20, 0x40, 0x04, 0x08
DEBIT, CREDIT, AMOUNT = 77, 78, 250


def encode_payload(signer_index, origin, has_key):
    operation = (
        bytes([HAS_REFERENCE | HAS_FLAGS, 0x11, 0x01]) + generate_id(-120).bytes + bytes([DEBIT, CREDIT, AMOUNT])
    )
    operation += b"REVOKED-SIGNER".ljust(16, b"\0") + bytes([ORIGIN_FLAG | KEY_FLAG * has_key])
    operation += struct.pack("<QB", origin, 1) + bytes(range(16)) * has_key
    return struct.pack("<HH", signer_index, 1) + operation


def find_faults(is_control):
    with start_cluster() as status:
        url, relay_token = status["gateway_url"], create_token("partner", "relay")
        body = {"transfers": [{"id": str(generate_id()), "debit": "1", "credit": "2", "amount": "1"}]}
        backend_entry = send_request(url, "/v1/transfers?receipts=true", status["token"], body)[1]["results"][0][
            "entry"
        ]
        output = subprocess.check_output([BINARY, "keygen", "--dir=partner", "--name=operator", "--json"])
        public_key = json.loads(output)["public_key"]
        output = run_command("signer", "add", public_key, "--permissions=transfer", "--json").stdout
        run_command("signer", "revoke", public_key)
        payload = encode_payload(json.loads(output)["signer_index"], int(backend_entry["origin"], 16), not is_control)
        body = {"envelope": sign_envelope(status, "partner/client/operator.key", payload)}
        print("reply:", send_request(url, "/v1/envelopes", relay_token, body))
        entries = send_request(url, f"/v1/accounts/{DEBIT}/history", status["token"])[1]["entries"]
    for entry in entries:
        print(entry)
    forged_count = sum(
        all(entry.get(name) == backend_entry[name] for name in ("signer", "origin")) for entry in entries
    )
    if entries:
        return [
            f"the history of account {DEBIT} has {len(entries)} entries with the revoked signer's transfer, "
            f"{forged_count} of them under the gateway's signer index and another token's origin"
        ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
