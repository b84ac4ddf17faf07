"""A gateway at its limit of operations in flight refuses requests without submitting them."""

import os
import signal
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until

TRANSFER_COUNT = 8192
# The limit of 500,000 operations admits 61 of these requests.
REQUEST_COUNT = 66
INITIAL_BALANCE = 1_000_000


def test_requests_that_get_429_move_no_money(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=200") as cluster:
        credit_accounts = range(101, 101 + REQUEST_COUNT)
        bodies = [
            {"transfers": [make_transfer(credit - 100, credit, 1) for _ in range(TRANSFER_COUNT)]}
            for credit in credit_accounts
        ]
        pid = cluster.get_pids()["verifier-0"]
        with ThreadPoolExecutor(REQUEST_COUNT) as pool:
            os.kill(pid, signal.SIGSTOP)
            try:
                requests = [pool.submit(cluster.send_raw_request, GATEWAY, "/v1/transfers", body) for body in bodies]
                wait(requests, return_when=FIRST_COMPLETED)
            finally:
                os.kill(pid, signal.SIGCONT)
        status_codes = [request.result()[0] for request in requests]
        assert set(status_codes) == {200, 429}

        wait_until(lambda: cluster.read_metric(GATEWAY, "gateway_in_flight_operations") == 0, "the backlog is final")
        for credit, status_code in zip(credit_accounts, status_codes, strict=True):
            expected_balance = INITIAL_BALANCE + TRANSFER_COUNT * (status_code == 200)
            assert cluster.fetch_json(f"/v1/accounts/{credit}")["balance"] == str(expected_balance)
