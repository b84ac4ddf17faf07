"""With under a third of the stake paused, a retried payment must get its outcome within 5 s, and a lookup must succeed.

Of 31 verifiers, the first 10 get SIGSTOP. They are adjacent in the genesis, as docs/network.md advises for one site.
Backends then repeat payments that have committed, by idempotency key or by id, and look ids up.
With --unequal-stakes, the first 15 verifiers are paused, and hold 15 of 47 units of stake.
With --control, 10 verifiers that are not adjacent are paused.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from stress_support import create_transfers, list_late_payments, start_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["ip", "nft", "root"]
ROUND_COUNT = 5
REQUEST_COUNT = 40
STAKES, PAUSED_COUNT = ([1] * 15 + [2] * 16, 15) if "--unequal-stakes" in sys.argv else (None, 10)


def find_faults():
    retries, lookups = [], []
    with start_cluster(verifier_count=31, stakes=STAKES) as cluster:
        paused_verifiers = cluster.verifiers[:30:3] if IS_CONTROL else cluster.verifiers[:PAUSED_COUNT]
        for _ in range(ROUND_COUNT):
            requests = [create_transfers(1) for _ in range(REQUEST_COUNT)]
            for (transfer,) in requests[::2]:
                transfer["idempotency_key"] = transfer.pop("id")
            payments = list(map(cluster.submit_transfers, requests))
            if list_late_payments(payments):
                raise RuntimeError("a first attempt did not commit")
            # A client demotes a slow node for 5 s.
            time.sleep(6)
            for name in paused_verifiers:
                cluster.send_signal(name, signal.SIGSTOP)
            with ThreadPoolExecutor(2 * REQUEST_COUNT) as executor:
                for request, payment in zip(requests, payments, strict=False):
                    retries.append(executor.submit(cluster.submit_transfers, request))
                    lookups.append(
                        executor.submit(cluster.send_request, "gateway", f"/v1/transfers/{payment.transfer_id}")
                    )
            for name in paused_verifiers:
                cluster.send_signal(name, signal.SIGCONT)
    retries = [future.result() for future in retries]
    failures = [reply for code, reply in (future.result() for future in lookups) if code != 200]
    message = (
        f"{len(list_late_payments(retries))} of {len(retries)} retries took over 5 s, the slowest took "
        f"{max(retry.latency for retry in retries):.2f} s, and {len(failures)} of {len(lookups)} lookups failed"
    )
    print(message, *failures[:1])
    return [message] if failures or list_late_payments(retries) else []


if __name__ == "__main__":
    run_case(find_faults)
