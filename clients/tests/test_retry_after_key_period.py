"""Keyed requests whose own ids never paid, repeated through every interface after the ledger has forgotten the keys."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from operation_requests import open_wallet, submit_for_codes
from retry_cluster import (
    AMPLE_CAPACITY,
    HOUR,
    WALLET_FUNDS,
    Request,
    can_submit,
    count_payments,
    create_interfaces,
    create_member,
    start_retry_cluster,
)

from harness.cluster import wait_until

# Exceeds the id window.
OUTAGE_SECONDS = 120
MAX_INTERFACE_COUNT = 9


@pytest.mark.parametrize(
    ("kind", "id_age", "full_capacity", "first_status", "later_status"),
    [
        pytest.param("transfer", OUTAGE_SECONDS, None, "committed", "committed", id="stale-id"),
        pytest.param("transfer", 0, "max_keys", "pending", "committed", id="full-max-keys"),
        pytest.param("hold", 0, "max_holds", "capacity_exceeded", "capacity_exceeded", id="full-max-holds"),
    ],
)
def test_identical_request_does_not_pay_again(tmp_path, kind, id_age, full_capacity, first_status, later_status):
    with start_retry_cluster(tmp_path) as (cluster, drivers), ThreadPoolExecutor(MAX_INTERFACE_COUNT) as pool:
        payers = [open_wallet(cluster, "2", WALLET_FUNDS) for _ in range(MAX_INTERFACE_COUNT)]
        assert submit_for_codes(cluster, create_member("hold", "3", 0), key="occupant") == ["committed"]
        cluster.run_command("cluster", "down")
        cluster.advance_time(OUTAGE_SECONDS)
        if full_capacity:
            cluster.set_limits({full_capacity: 1})
        id_offset = cluster.offset - id_age
        requests = [
            Request(payer, f"order-{payer}", [create_member(kind, payer, id_offset)], [id_offset], cluster.offset)
            for payer in payers
        ]

        def submit_requests(expected_status):
            """Sends each request through an interface of its own, and checks the payments before the answers."""

            def read_status(submit, request):
                [(status, _)] = submit(request)
                return (status != "pending" or expected_status == "pending") and status

            def wait_for_status(submit, request):
                return wait_until(lambda: read_status(submit, request), f"{request} has a final answer", 60)

            interfaces = create_interfaces(cluster, drivers)
            names = [name for name in interfaces if can_submit(name, requests[0])]
            assert len(names) <= len(requests)
            statuses = dict(zip(names, pool.map(wait_for_status, map(interfaces.get, names), requests), strict=True))
            counts = {name: count_payments(cluster, request) for name, request in zip(names, requests, strict=False)}
            is_paid = expected_status != "pending" and later_status == "committed"
            assert counts == dict.fromkeys(names, int(is_paid))
            assert statuses == dict.fromkeys(names, expected_status)

        submit_requests(first_status)
        cluster.advance_time(OUTAGE_SECONDS)
        if full_capacity:
            cluster.set_limits({full_capacity: AMPLE_CAPACITY})
        submit_requests(later_status)
        cluster.advance_time(25 * HOUR)
        submit_requests("id_too_old")
