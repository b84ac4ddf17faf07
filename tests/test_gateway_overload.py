"""A gateway at its limit of operations in flight refuses requests without submitting them."""

import http.client
import json
import select
import struct
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import closing

from harness_cluster import sign_envelope
from local_cluster import make_transfer, start_cluster
from operation_requests import encode_transfer

from harness.cluster import GATEWAY, wait_until

TRANSFER_COUNT = 8192
# A single token's share of 250,000 operations admits 30 of these requests.
REQUEST_COUNT = 66
INITIAL_BALANCE = 1_000_000


def count_in_flight(cluster):
    return cluster.read_metric(GATEWAY, "gateway_in_flight_operations")


def test_requests_that_get_429_move_no_money(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=200") as cluster:
        credit_accounts = range(101, 101 + REQUEST_COUNT)
        bodies = [
            {"transfers": [make_transfer(credit - 100, credit, 1) for _ in range(TRANSFER_COUNT)]}
            for credit in credit_accounts
        ]
        with ThreadPoolExecutor(REQUEST_COUNT) as pool, cluster.pause_process("verifier-0"):
            requests = [pool.submit(cluster.send_raw_request, GATEWAY, "/v1/transfers", body) for body in bodies]
            wait(requests, return_when=FIRST_COMPLETED)
        status_codes = [request.result()[0] for request in requests]
        assert set(status_codes) == {200, 429}

        wait_until(lambda: count_in_flight(cluster) == 0, "the backlog is final")
        for credit, status_code in zip(credit_accounts, status_codes, strict=True):
            expected_balance = INITIAL_BALANCE + TRANSFER_COUNT * (status_code == 200)
            assert cluster.fetch_json(f"/v1/accounts/{credit}")["balance"] == str(expected_balance)


def send_and_disconnect(cluster, token, body):
    """Returns whether the gateway has admitted the request. Disconnects without waiting for its results."""
    initial_count = count_in_flight(cluster)
    with closing(http.client.HTTPConnection(cluster.get_http_address(GATEWAY), timeout=60)) as connection:
        connection.request("POST", "/v1/transfers", body, {"Authorization": f"Bearer {token}"})
        while not select.select([connection.sock], [], [], 0.002)[0]:
            if count_in_flight(cluster) > initial_count:
                return True
        assert connection.getresponse().status == 429
        return False


def test_token_that_has_used_up_its_share_gets_429_on_every_route_while_another_pays(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=10") as cluster:
        token = cluster.run_command("token", "create", "payroll", "--scopes=submit").strip()
        wait_until(lambda: cluster.send_raw_request(GATEWAY, "/v1/transfers", {}, token)[0] != 401, "the token works")
        bodies = [
            json.dumps({"transfers": [make_transfer(3, 4, 1) for _ in range(count)]})
            for count in [TRANSFER_COUNT, 512, 32, 4, 1]
        ]
        envelope = sign_envelope(cluster, [make_transfer(1, 2, 1)])
        package_headers = {"Attestlog-Cluster": cluster.fetch_json("/v1/time")["cluster_id"]}
        refused_bodies = {
            "/v1/transfers": {"transfers": [make_transfer(1, 2, 1)]},
            "/v1/operations": {"operations": [make_transfer(1, 2, 1, kind="transfer", idempotency_key="order-17")]},
            "/v1/envelopes": {"envelope": envelope.hex()},
            "/v1/submit/operations": struct.pack("<I", 1) + encode_transfer() + b"\0",
            "/v1/submit/envelope": envelope,
        }
        other_transfers = [make_transfer(5, 6, 1) for _ in range(TRANSFER_COUNT)]

        with ThreadPoolExecutor() as pool, cluster.pause_process("verifier-0"):
            for body in bodies:
                while send_and_disconnect(cluster, token, body):
                    pass
            backlog_count = count_in_flight(cluster)
            for path, body in refused_bodies.items():
                status_code, headers, _ = cluster.send_raw_request(GATEWAY, path, body, token, package_headers)
                assert (status_code, headers["Retry-After"]) == (429, "1"), path
            request = pool.submit(cluster.submit_transfers, *other_transfers)
            wait_until(lambda: request.done() or count_in_flight(cluster) > backlog_count, "the request is admitted")
        assert {result["status"] for result in request.result()} == {"committed"}
        assert backlog_count == 250_000

        wait_until(lambda: count_in_flight(cluster) == 0, "the backlog is final")
        assert cluster.fetch_json("/v1/accounts/2")["balance"] == str(INITIAL_BALANCE)
        for path, body in refused_bodies.items():
            assert cluster.send_raw_request(GATEWAY, path, body, token, package_headers)[0] == 200, path
        # Two of the five requests hold the same envelope.
        assert cluster.fetch_json("/v1/accounts/2")["balance"] == str(INITIAL_BALANCE + 4)
