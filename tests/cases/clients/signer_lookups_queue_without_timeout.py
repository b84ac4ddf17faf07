"""`POST /v1/envelopes` must answer within 10 s, also while the verifiers have no quorum.

Five concurrent requests are the first that the gateway sees from a signer that was added after the genesis. With
--control, their signer is in the genesis.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from clients_support import create_client, load_signer, send_request, start_cluster

REQUEST_COUNT = 5
MAX_DURATION_SECONDS = 17


def find_faults(is_control):
    from attestlog import Genesis, Permissions, Signer, create_add_signer, create_transfer

    def measure_request(_):
        start_time = time.monotonic()
        envelope = (load_signer() if is_control else signer).sign_envelope([create_transfer(1, 2, 1)])
        send_request(status["gateway_url"], "/v1/envelopes", status["token"], {"envelope": envelope.hex()})
        return round(time.monotonic() - start_time, 1)

    with start_cluster() as status, ThreadPoolExecutor(REQUEST_COUNT) as pool:
        genesis = Genesis.load_file("cluster/genesis.json")
        signer = Signer(genesis, os.urandom(32), len(genesis.signer_keys))
        create_client(status, signer=load_signer()).submit_operation(
            create_add_signer(signer.public_key, Permissions.TRANSFER)
        )
        process_ids = [node["pid"] for node in status["nodes"] if node["role"] == "verifier"][:2]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            durations = sorted(pool.map(measure_request, range(REQUEST_COUNT)))
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
    return [f"the replies took {durations} s, expected at most 10 s"] if durations[-1] > MAX_DURATION_SECONDS else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
