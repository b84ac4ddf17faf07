"""The envelopes that one `relay` token sends must not keep another token's payments from committing.

A revoked signer relays keyed `add_signer` operations whose ids are outside their window. `--control` relays keyed
transfers at the same concurrency instead. Needs the packages blake3 and PyNaCl.
"""

import collections
import contextlib
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, create_id, run_case
from guards_support import add_revoked_signer, create_transfer, encode_operation, start_cluster

TRANSFER, ADD_SIGNER = 0, 4
RELAY_CONNECTION_COUNT = 4
PAYMENT_COUNT = 300
PAYMENT_INTERVAL_SECONDS = 0.02


def find_faults():
    with start_cluster() as cluster, ThreadPoolExecutor(PAYMENT_COUNT + RELAY_CONNECTION_COUNT) as executor:
        relay_token, signer = cluster.create_token("partner", "relay"), add_revoked_signer(cluster)
        submit_token = cluster.create_token("shop", "submit")
        debit, credit, reference = struct.unpack("<QQ16s", bytes(signer.key.verify_key))
        deadline = time.monotonic() + PAYMENT_COUNT * PAYMENT_INTERVAL_SECONDS

        def relay_envelopes():
            request_count = 0
            while time.monotonic() < deadline:
                operations = [
                    encode_operation(
                        TRANSFER if IS_CONTROL else ADD_SIGNER,
                        create_id(-120),
                        debit,
                        credit,
                        1,
                        reference=reference,
                        key_hash=os.urandom(16),
                    )
                    for _ in range(4)
                ]
                body = {"envelope": signer.sign_envelope(operations).hex()}
                with contextlib.suppress(TimeoutError):
                    cluster.send_request("/v1/envelopes", body, relay_token, timeout=0.02)
                request_count += 1
            return request_count

        def submit_payment():
            start_time = time.monotonic()
            status_code, reply = cluster.send_request("/v1/transfers", {"transfers": [create_transfer()]}, submit_token)
            result = reply["results"][0] if status_code == 200 else reply
            return (result["status"], result.get("detail", "")), time.monotonic() - start_time

        relays = [executor.submit(relay_envelopes) for _ in range(RELAY_CONNECTION_COUNT)]
        payments = []
        for _ in range(PAYMENT_COUNT):
            payments.append(executor.submit(submit_payment))
            time.sleep(PAYMENT_INTERVAL_SECONDS)
        counts = collections.Counter(payment.result()[0] for payment in payments)
        max_latency = max(payment.result()[1] for payment in payments)
        print(f"{sum(relay.result() for relay in relays)} relayed envelopes; longest payment {max_latency:.1f} s")
        print(dict(counts))
    failure_count = PAYMENT_COUNT - counts["committed", ""]
    return [f"{failure_count} of {PAYMENT_COUNT} payments of another token did not commit"] if failure_count else []


if __name__ == "__main__":
    run_case(find_faults)
