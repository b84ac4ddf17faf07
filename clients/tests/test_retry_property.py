"""A request that carries ids pays at most once, and keeps its final answer, however and whenever it is repeated.

Each round reboots the cluster at a later time, may change its limits, and repeats requests through random interfaces.
The clients keep the true wall clock, so theirs is soon days off. RETRY_SEEDS=3,4 selects other seeds.
"""

import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from operation_requests import make_operation, open_wallet, submit_for_codes
from retry_cluster import (
    AMPLE_CAPACITY,
    DAY,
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
from harness.workload import generate_id

SEEDS = [int(seed) for seed in os.environ.get("RETRY_SEEDS", "1,2").split(",")]
WAITS = [120, 5 * HOUR, 8 * HOUR, 11 * HOUR, 13 * HOUR, 25 * HOUR, 25 * HOUR, 3 * DAY]
# The time of an id minus that of its first attempt: an outage, or a wrong clock.
ID_OFFSETS = [0, 0, 0, -120, -3 * HOUR, -11 * HOUR, -13 * HOUR, -30 * HOUR, 120, 11 * HOUR, 13 * HOUR, 25 * HOUR]
# Within this offset, a keyed request must get an outcome.
MAX_REPLACED_OFFSET = 11.9 * HOUR
NEW_REQUESTS_PER_ROUND = 16


def create_request(generator, payer, offset, is_funded):
    key = f"order-{payer}" if generator.random() < 0.85 else None
    # Without a key, a future id only waits.
    choices = [choice for choice in ID_OFFSETS if key or choice <= 0]
    id_offsets = [offset + generator.choice(choices)] * generator.choice([1, 1, 2, 3])
    if generator.random() < 0.2:
        id_offsets[generator.randrange(len(id_offsets))] = offset + generator.choice(choices)
    kinds = ["transfer", "hold"]
    operations = [create_member(generator.choice(kinds), payer, id_offset, linked=True) for id_offset in id_offsets]
    operations[-1]["linked"] = False
    return Request(payer, key, operations, id_offsets, offset, is_funded)


def has_status(answer, *statuses):
    return any(status in statuses for status, _ in answer)


def run_attempt(submit, request, offset, has_key_capacity):
    """Returns the answer, which is pending only where it has to be."""
    ages = [offset - id_offset for id_offset in request.id_offsets]
    may_be_pending = request.key and (min(ages) < -MAX_REPLACED_OFFSET or not has_key_capacity)

    def try_submit():
        answer = submit(request)
        return (may_be_pending or not has_status(answer, "pending")) and answer

    return wait_until(try_submit, f"{request} has a final answer at offset {offset}", 60)


def check_answer(request, answer, offset, context):
    if request.key:
        assert not has_status(answer, "expired", "conflict"), context
    if has_status(answer, "id_too_old"):
        assert offset - min(request.id_offsets) > MAX_REPLACED_OFFSET, context
    if request.answer and answer != request.answer:
        assert answer == [("id_too_old", None)] * len(answer) and offset - request.first_offset >= DAY, context
    if not has_status(answer, "pending"):
        request.answer = answer


def check_payment_count(cluster, request):
    paid = count_payments(cluster, request)
    assert paid in (0, len(request.operations)), f"{request} paid {paid}"
    if request.answer and not has_status(request.answer, "id_too_old"):
        assert bool(paid) == has_status(request.answer, "committed"), f"{request} paid {paid}"


@pytest.mark.parametrize("seed", SEEDS)
def test_request_with_ids_pays_at_most_once_and_keeps_its_answer(tmp_path, seed):
    generator, requests, status_counts = random.Random(seed), [], Counter()
    with start_retry_cluster(tmp_path) as (cluster, drivers), ThreadPoolExecutor(12) as pool:
        balances = generator.choices([WALLET_FUNDS, 0], [4, 1], k=len(WAITS) * NEW_REQUESTS_PER_ROUND)
        wallets = list(zip(pool.map(partial(open_wallet, cluster, "2"), balances), balances, strict=True))
        cluster.run_command("cluster", "down")
        full_capacities = generator.sample(["max_keys", "max_holds", None, None] * 2, len(WAITS))

        for index, wait in enumerate(generator.sample(WAITS, len(WAITS))):
            cluster.advance_time(wait)
            limits = {
                name: 1 if name == full_capacities[index] else AMPLE_CAPACITY + index
                for name in ("max_keys", "max_holds")
            }
            cluster.set_limits(limits | {"key_period_seconds": generator.choice([DAY, DAY, 2 * DAY])})
            for request in requests:
                if not request.is_funded:
                    funding = make_operation("transfer", debit=2, credit=request.payer, amount=WALLET_FUNDS)
                    assert submit_for_codes(cluster, funding | {"id": generate_id(cluster.offset)}) == ["committed"]
                    request.is_funded = True
            repeated = [request for request in requests if generator.random() < 0.7]
            for payer, balance in (wallets.pop() for _ in range(NEW_REQUESTS_PER_ROUND)):
                requests.append(create_request(generator, payer, cluster.offset, balance > 0))
                repeated.append(requests[-1])

            interfaces, attempts = create_interfaces(cluster, drivers), []
            for request in repeated:
                names = [name for name in interfaces if can_submit(name, request)]
                for name in generator.sample(names, generator.choice([1, 2])):
                    task = pool.submit(run_attempt, interfaces[name], request, cluster.offset, limits["max_keys"] > 1)
                    attempts.append((request, name, task))
            for request, name, task in attempts:
                answer = task.result()
                check_answer(request, answer, cluster.offset, f"{name} gave {answer} at {cluster.offset} for {request}")
                status_counts.update(status for status, _ in answer)
            list(pool.map(partial(check_payment_count, cluster), requests))

    assert status_counts.keys() >= {"committed", "insufficient_funds", "pending", "id_too_old"}, status_counts
