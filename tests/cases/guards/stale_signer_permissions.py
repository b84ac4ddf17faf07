"""A change of a signer's permissions must apply at the gateway from the next block on.

A signer relays one transfer, is given `administer`, and then relays five `add_signer` operations.
`--control` omits the transfer. Needs the packages blake3 and PyNaCl.
"""

import json
import struct
import time

import nacl.signing
from case_support import IS_CONTROL, create_id, run_case
from guards_support import Signer, encode_operation, start_cluster

TRANSFER, ADD_SIGNER = 0, 4


def encode_add_signer():
    debit, credit, reference = struct.unpack("<QQ16s", bytes(nacl.signing.SigningKey.generate().verify_key))
    return encode_operation(ADD_SIGNER, create_id(), debit, credit, 1, reference=reference)


def find_faults():
    with start_cluster() as cluster:
        index = len(json.loads((cluster.directory / "genesis.json").read_text())["signers"])
        signer = Signer(cluster.get_cluster_id(), index, nacl.signing.SigningKey.generate())

        def relay_operations(operations):
            return cluster.send_request("/v1/envelopes", {"envelope": signer.sign_envelope(operations).hex()})

        cluster.run_command("signer", "add", bytes(signer.key.verify_key).hex(), "--permissions=transfer")
        if not IS_CONTROL:
            relay_operations([encode_operation(TRANSFER, create_id(), 1, 2, 1)])
        cluster.run_command("signer", "set-permissions", index, "--permissions=transfer,administer")
        time.sleep(5)
        status_code, reply = relay_operations([encode_add_signer() for _ in range(5)])
    return [] if status_code == 200 else [f"5 s after the change an administrator got {status_code}: {reply['detail']}"]


if __name__ == "__main__":
    run_case(find_faults)
