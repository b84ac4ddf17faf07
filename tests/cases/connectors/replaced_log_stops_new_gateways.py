"""A gateway that starts after a restore must pay, while every verifier and sequencer works.

The trigger is one honest observer that still runs with the replaced log, which is longer than the new one, and
reaches no peer. --control stops it.
"""

import time

from case_support import create_id, run_case
from connectors_support import run_command, send_request
from isolated_observer_support import start_restored_cluster

NEEDS_IDLE_CORES = True

START_COUNT = 3


def find_faults():
    with start_restored_cluster(is_replaced_log_longer=True) as (status, _):
        faults = []
        for start_index in range(START_COUNT):
            run_command("cluster", "start", "gateway", check=False)
            time.sleep(3)
            body = {"transfers": [{"id": create_id(), "debit": "3", "credit": "4", "amount": "7"}]}
            status_code, reply = send_request(status["gateway_url"], "/v1/transfers", status["token"], body)
            if status_code != 200:
                faults.append(f"after start {start_index}, a payment got {status_code}: {reply['detail'][:90]}")
            run_command("cluster", "stop", "gateway", "--grace-period=1s")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
