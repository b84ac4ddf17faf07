"""A well-formed envelope must not stop the gateway.

A `relay` token sends one `schedule_epoch` operation that has an idempotency key and an expired id. Its signer had only
the `transfer` permission, and is revoked. With --control, the operation has no key.
"""

import json
import struct
import subprocess
import time

from case_support import BINARY, IS_CONTROL, run_case
from clients_support import create_token, generate_id, run_command, send_request, sign_envelope, start_cluster
from signing_support import compute_hash

SCHEDULE_EPOCH, HAS_REFERENCE, HAS_FLAGS, KEY_FLAG = 13, 0x20, 0x40, 0x08


def encode_payload(signer_index, has_key):
    attachment = b"attachment"
    attachment_hash = compute_hash("attestlog/2/attachment", attachment)
    debit, credit = attachment_hash[:8].rstrip(b"\0"), attachment_hash[8:16].rstrip(b"\0")
    operation = bytes([SCHEDULE_EPOCH | HAS_REFERENCE | HAS_FLAGS * has_key, len(debit) | len(credit) << 4, 0])
    operation += generate_id(-120).bytes + debit + credit + attachment_hash[16:]
    operation += (bytes([KEY_FLAG]) + bytes(range(16))) * has_key
    return struct.pack("<HH", signer_index, 1) + operation + struct.pack("<I", len(attachment)) + attachment


def find_faults(is_control):
    with start_cluster() as status:
        token = create_token("partner", "relay")
        output = subprocess.check_output([BINARY, "keygen", "--dir=partner", "--name=operator", "--json"])
        public_key = json.loads(output)["public_key"]
        output = run_command("signer", "add", public_key, "--permissions=transfer", "--json").stdout
        run_command("signer", "revoke", public_key)
        payload = encode_payload(json.loads(output)["signer_index"], not is_control)
        body = {"envelope": sign_envelope(status, "partner/client/operator.key", payload)}
        try:
            print("reply:", send_request(status["gateway_url"], "/v1/envelopes", token, body))
        except OSError as error:
            print(f"no reply: {error!r}")
        time.sleep(1)
        try:
            send_request(status["gateway_url"], "/v1/time", token)
        except OSError:
            with open("cluster/gateway/output.log") as log:
                print(*(line for line in log if "panicked" in line or "DecodeError" in line), sep="")
            return ["the gateway process ended after one POST /v1/envelopes"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
