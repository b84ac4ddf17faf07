"""A relayed envelope has its reply after 10 s, also if the gateway must read its signer while no quorum runs.

Two envelopes of a signer that was added after the genesis arrive 0.1 s apart. With --control, only one is sent.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nacl.signing
from case_support import IS_CONTROL, create_id, run_case
from guards_support import Signer, encode_operation, start_cluster

IS_LATENCY_SENSITIVE = True
MAX_REPLY_SECONDS = 10.5


def find_faults():
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        key = nacl.signing.SigningKey.generate()
        cluster.run_command("signer", "add", bytes(key.verify_key).hex(), "--permissions=transfer")
        genesis = cluster.send_request("/v1/genesis")[1]
        signer = Signer(cluster.get_cluster_id(), len(genesis.get("genesis", genesis)["signers"]), key)

        def relay_envelope(delay):
            time.sleep(delay)
            envelope, start_time = signer.sign_envelope([encode_operation(0, create_id(), 1, 2, 1)]), time.monotonic()
            status_code, _ = cluster.send_request("/v1/envelopes", {"envelope": envelope.hex()})
            return status_code, time.monotonic() - start_time

        pids = [node["pid"] for node in cluster.status["nodes"] if node["name"] in ("verifier-0", "verifier-1")]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            replies = list(executor.map(relay_envelope, [0] if IS_CONTROL else [0, 0.1]))
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
    print(replies)
    return [f"status {code} after {seconds:.1f} s" for code, seconds in replies if seconds > MAX_REPLY_SECONDS]


run_case(find_faults)
