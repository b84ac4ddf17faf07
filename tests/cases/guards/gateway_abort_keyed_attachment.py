"""One relayed envelope must not abort the gateway, least of all one of a revoked signer.

The envelope holds an `activate_epoch` operation with an idempotency key and an id outside its window.
`--control` omits the key. Needs the packages blake3 and PyNaCl.
"""

import os
import struct
import time

from case_support import IS_CONTROL, create_id, run_case
from guards_support import add_revoked_signer, encode_operation, start_cluster
from signing_support import compute_hash

ACTIVATE_EPOCH = 14


def find_faults():
    with start_cluster() as cluster:
        token, signer = cluster.create_token("partner", "relay"), add_revoked_signer(cluster)
        attachment = bytes(4)
        debit, credit, reference = struct.unpack("<QQ16s", compute_hash("attestlog/2/attachment", attachment))
        operation = encode_operation(
            ACTIVATE_EPOCH,
            create_id(offset_seconds=-120),
            debit,
            credit,
            reference=reference,
            key_hash=None if IS_CONTROL else os.urandom(16),
        )
        body = {"envelope": signer.sign_envelope([operation], attachment).hex()}
        try:
            print("reply:", cluster.send_request("/v1/envelopes", body, token))
        except OSError as error:
            print("no reply:", repr(error))
        time.sleep(1)
        stopped_names = cluster.list_stopped_processes()
        if not stopped_names:
            return []
        log_text = (cluster.directory / "gateway/output.log").read_text()
        print(log_text[log_text.find("panic") :][:330])
        return [f"one request with a relay token and a revoked key stopped {', '.join(stopped_names)}"]


if __name__ == "__main__":
    run_case(find_faults)
