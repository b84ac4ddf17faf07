"""A transfer that waits for the gateway's `debit-issuer` permission must not delay the payments of other tokens.

One token issues money, another pays between wallets, and the gateway's key loses `debit-issuer` several times. The
trigger is a third caller whose keyed groups the gateway resends after a lookup, since one id expires on the way. With
`--control` those ids are current.
"""

import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, create_id, run_case
from guards_support import create_transfer, start_cluster

NEEDS_IDLE_CORES = True

GATEWAY_SIGNER, ISSUER, WINDOW_SECONDS = 1, 99, 4
LOSS_SECONDS, MAX_LATENCY_SECONDS, ATTEMPT_COUNT = 4, 3.5, 6


def find_faults():
    with start_cluster(f"--id-window-after={WINDOW_SECONDS}s") as cluster, ThreadPoolExecutor(180) as pool:
        cluster.run_command("open-account", ISSUER, "--currency=XTS", "--issuer")
        issuer_token, wallet_token = (
            cluster.create_token("bank", "submit,issue"),
            cluster.create_token("shop", "submit"),
        )
        time.sleep(WINDOW_SECONDS)
        process_ids = [node["pid"] for node in cluster.status["nodes"] if node["role"] == "sequencer"]
        stop_event, latencies = threading.Event(), []

        def issue_money():
            cluster.send_request("/v1/transfers", {"transfers": [create_transfer(debit=ISSUER)]}, issuer_token)

        def pay_wallet():
            start_time = time.monotonic()
            cluster.send_request("/v1/transfers", {"transfers": [create_transfer()]}, wallet_token)
            latencies.append(time.monotonic() - start_time)

        def pay_keyed_group():
            offset_seconds = 0 if IS_CONTROL else -WINDOW_SECONDS
            body = {"transfers": [create_transfer(id=create_id(offset_seconds + 0.004 * it)) for it in range(10)]}
            cluster.send_request("/v1/transfers", body, headers={"Idempotency-Key": create_id()})

        def repeat_call(call):
            while not stop_event.wait(random.uniform(0, 0.3)):
                call()

        futures = [
            pool.submit(repeat_call, it) for it in [issue_money] * 60 + [pay_wallet] * 60 + [pay_keyed_group] * 60
        ]
        try:
            for _ in range(ATTEMPT_COUNT):
                cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer")
                # The pause makes the gateway combine requests in envelopes, as a high load does.
                for signal_number, seconds in [(signal.SIGSTOP, 0.4), (signal.SIGCONT, LOSS_SECONDS)]:
                    for process_id in process_ids:
                        os.kill(process_id, signal_number)
                    time.sleep(seconds)
                cluster.run_command("signer", "set-permissions", GATEWAY_SIGNER, "--permissions=transfer,debit-issuer")
                time.sleep(1.5)
                if max(latencies) > MAX_LATENCY_SECONDS:
                    break
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    summary = f"the slowest of {len(latencies)} wallet payments took {max(latencies):.2f} s"
    print(summary)
    return [summary] if max(latencies) > MAX_LATENCY_SECONDS else []


if __name__ == "__main__":
    run_case(find_faults)
