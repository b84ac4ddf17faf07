"""A request that carries ids pays at most once, and keeps its final answer, however and whenever it is repeated.

Each round reboots the cluster at a later time, may change its limits, and repeats requests through random interfaces.
The clients keep the true wall clock, so theirs is soon days off. RETRY_SEEDS=3,4 selects other seeds.
"""

import json
import os
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from uuid import UUID

import pytest
from attestlog import Genesis, Signer, create_hold, create_transfer
from drivers import LANGUAGES, Driver
from operation_requests import make_operation, open_wallet, read_account, send_operations, submit_for_codes
from test_clocks import CLIENT, HOUR, SERVERS, VERIFIERS, ShiftedCluster

from harness.cluster import GATEWAY, wait_until
from harness.workload import generate_id

SEEDS = [int(seed) for seed in os.environ.get("RETRY_SEEDS", "1,2").split(",")]
DAY = 24 * HOUR
WAITS = [120, 5 * HOUR, 8 * HOUR, 11 * HOUR, 13 * HOUR, 25 * HOUR, 25 * HOUR, 3 * DAY]
# The time of an id minus that of its first attempt: an outage, or a wrong clock.
ID_OFFSETS = [0, 0, 0, -120, -3 * HOUR, -11 * HOUR, -13 * HOUR, -30 * HOUR, 120, 11 * HOUR, 13 * HOUR, 25 * HOUR]
# Within this offset, a keyed request must get an outcome.
MAX_REPLACED_OFFSET = 11.9 * HOUR
AMPLE_CAPACITY = 1_000_000
NEW_REQUESTS_PER_ROUND = 16
WALLET_FUNDS = 100


@dataclass
class Request:
    payer: str
    key: str | None
    # In the form of the JSON API. Each moves or holds 1.
    operations: list[dict]
    # Like the other times here, in seconds after the true time.
    id_offsets: list[float]
    first_offset: float
    is_funded: bool
    # The status or reason, and the position, of each member.
    answer: list[tuple] | None = None


class RetryCluster(ShiftedCluster):
    offset = 0

    def advance_time(self, seconds):
        self.offset += seconds
        self.stop_servers(SERVERS)
        self.shift_clocks([*SERVERS, CLIENT], self.offset)
        for name in SERVERS:
            self.get_node_path(name, "clock.toml").unlink(missing_ok=True)
        self.restart_servers(SERVERS)

    def set_limits(self, limits):
        proposal, approval = f"proposal-{self.offset}.json", f"approval-{self.offset}.json"
        for command in [
            ["propose", *(f"--limit={name}={value}" for name, value in limits.items()), "--output", proposal],
            ["approve", proposal, *(f"--name={name}" for name in VERIFIERS), "--output", approval],
            ["submit", proposal, approval],
        ]:
            result = self.run_client("epoch", *command)
            assert result.returncode == 0, result.stderr


def summarize_results(results):
    return [(result.get("reason", result["status"]), result.get("position")) for result in results]


def submit_json(cluster, request, uses_header):
    first, *others = request.operations
    first = first if uses_header else first | {"idempotency_key": request.key}
    status_code, reply = send_operations(cluster, first, *others, key=request.key if uses_header else None)
    assert status_code in (200, 429, 503), reply
    return summarize_results(reply.get("results", [{"status": "pending"}]))


def submit_command(cluster, request):
    [operation] = request.operations
    arguments = [operation["kind"], *(f"--{name}={operation[name]}" for name in ("id", "debit", "credit", "amount"))]
    arguments += [f"--idempotency-key={request.key}"] * bool(request.key)
    arguments += [f"--timeout-seconds={31 * DAY}"] * (operation["kind"] == "hold")
    result = cluster.try_command(*arguments, "--json")
    assert result.stdout, result.stderr
    return summarize_results([json.loads(result.stdout)])


def submit_through_client(client, lock, request):
    def convert_operation(fields):
        create = partial(create_hold, timeout_seconds=31 * DAY) if fields["kind"] == "hold" else create_transfer
        return create(int(request.payer), 1, 1, linked=fields["linked"])._replace(id=UUID(fields["id"]))

    with lock:
        outcomes = client.submit(*map(convert_operation, request.operations), key=request.key or "", timeout=30)
    return [(outcome.reason or outcome.status, outcome.position) for outcome in outcomes]


def create_interfaces(cluster, drivers):
    interfaces = {
        "header": partial(submit_json, cluster, uses_header=True),
        "field": partial(submit_json, cluster, uses_header=False),
        "command": partial(submit_command, cluster),
    }
    genesis, key_path = Genesis.load_file(cluster.directory / "genesis.json"), cluster.directory / "client/operator.key"
    operator = f"{Signer.load_file(genesis, key_path).index}:{key_path.read_text().strip()}"
    for driver in drivers:
        lock = threading.Lock()
        for name, signer in [(driver.language, ""), (f"{driver.language} with a signer", operator)]:
            client = driver.create_client(
                cluster.urls[GATEWAY], genesis=genesis, tokens=(cluster.token, ""), signer=signer
            )
            interfaces[name] = partial(submit_through_client, client, lock)
    return interfaces


def create_request(generator, payer, offset, is_funded):
    key = f"order-{payer}" if generator.random() < 0.85 else None
    # Without a key, a future id only waits.
    choices = [choice for choice in ID_OFFSETS if key or choice <= 0]
    id_offsets = [offset + generator.choice(choices)] * generator.choice([1, 1, 2, 3])
    if generator.random() < 0.2:
        id_offsets[generator.randrange(len(id_offsets))] = offset + generator.choice(choices)
    kinds = [{"kind": "transfer"}, {"kind": "hold", "timeout_seconds": 31 * DAY}]
    operations = [
        generator.choice(kinds)
        | {"id": generate_id(id_offset), "debit": payer, "credit": 1, "amount": 1, "linked": True}
        for id_offset in id_offsets
    ]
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
    balance, held = map(int, read_account(cluster, request.payer, "balance", "held"))
    paid = WALLET_FUNDS * request.is_funded - balance + held
    assert paid in (0, len(request.operations)), f"{request} paid {paid}"
    if request.answer and not has_status(request.answer, "id_too_old"):
        assert bool(paid) == has_status(request.answer, "committed"), f"{request} paid {paid}"


@pytest.mark.parametrize("seed", SEEDS)
def test_request_with_ids_pays_at_most_once_and_keeps_its_answer(tmp_path, seed):
    generator, requests, status_counts = random.Random(seed), [], Counter()
    with RetryCluster(tmp_path) as cluster, ThreadPoolExecutor(12) as pool:
        drivers = [Driver(language) for language in LANGUAGES]
        for driver in drivers:
            cluster.callback(driver.kill_process)
        cluster.start_nodes("--sequencers=2", "--verifiers=4", "--observers=0", "--accounts=10")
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
                names = [name for name in interfaces if name != "command" or len(request.operations) == 1]
                for name in generator.sample(names, generator.choice([1, 2])):
                    task = pool.submit(run_attempt, interfaces[name], request, cluster.offset, limits["max_keys"] > 1)
                    attempts.append((request, name, task))
            for request, name, task in attempts:
                answer = task.result()
                check_answer(request, answer, cluster.offset, f"{name} gave {answer} at {cluster.offset} for {request}")
                status_counts.update(status for status, _ in answer)
            list(pool.map(partial(check_payment_count, cluster), requests))

    assert status_counts.keys() >= {"committed", "insufficient_funds", "pending", "id_too_old"}, status_counts
