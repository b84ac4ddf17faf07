"""Sends open-loop payments through the asyncio client, one for each call, and then follows them in the log.

Usage: python benchmark.py CLUSTER_DIRECTORY GATEWAY_URL ACCOUNT_COUNT RATE SECONDS. It moves money.
"""

import asyncio
import gc
import json
import random
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from attestlog import AsyncClient, Client, Genesis, Status, create_transfer

WARM_UP_SECONDS = 2


def select_accounts(account_count: int) -> tuple[int, int]:
    """The payee's distribution is log-uniform, so a few accounts are far busier than the rest."""
    payee = int(account_count ** random.random())
    return (payee + int(random.random() * (account_count - 1))) % account_count + 1, payee


async def measure_payments(pay: Callable[[], Awaitable[bool]], rate: int, seconds: int) -> dict[str, float]:
    """Latency runs from a payment's scheduled time. `pay` returns whether it committed."""
    warm_up_count, total_count = rate * WARM_UP_SECONDS, rate * (WARM_UP_SECONDS + seconds)
    latencies, failed_count, sent_count = [], 0, 0
    # As servers do after starting. A full collection would otherwise scan every imported module.
    gc.freeze()
    start_time, start_cpu_time = time.perf_counter(), time.process_time()

    async def run_payment(index: int) -> None:
        nonlocal failed_count
        is_committed = await pay()
        failed_count += not is_committed
        if index >= warm_up_count:
            latencies.append(time.perf_counter() - start_time - index / rate)

    async with asyncio.TaskGroup() as tasks:
        while sent_count < total_count:
            # Without a bound, an overloaded loop would start ever more tasks before it finishes any.
            due_count = min(total_count, sent_count + 500, int((time.perf_counter() - start_time) * rate))
            for index in range(sent_count, due_count):
                tasks.create_task(run_payment(index))
            sent_count = due_count
            await asyncio.sleep(0.001)
    latencies.sort()
    return {
        "final_per_second": round((total_count - failed_count) / (time.perf_counter() - start_time)),
        "p50_ms": round(1000 * latencies[len(latencies) // 2], 1),
        "p99_ms": round(1000 * latencies[len(latencies) * 99 // 100], 1),
        "failed_count": failed_count,
        "cpu_us_per_payment": round(1e6 * (time.process_time() - start_cpu_time) / total_count, 1),
    }


def measure_following(client: Client, first_position: int) -> int:
    """Returns entries a second."""
    end_position, start_time = client.read_head().end_position, time.perf_counter()
    for entry in client.follow_log(first_position):
        if entry.position + 1 == end_position:
            break
    return round((end_position - first_position) / (time.perf_counter() - start_time))


def run_benchmark(directory: Path, url: str, account_count: int, rate: int, seconds: int) -> None:
    genesis = Genesis.load_file(directory / "genesis.json")
    token = (directory / "client/token").read_text().strip()
    client = Client(genesis, gateway_urls=[url], gateway_token=token)
    async_client = AsyncClient(genesis, gateway_urls=[url], gateway_token=token)

    async def pay() -> bool:
        outcome = await async_client.submit_operation(create_transfer(*select_accounts(account_count), 1))
        return outcome.status is Status.COMMITTED

    first_position = client.read_head().end_position
    figures = asyncio.run(measure_payments(pay, rate, seconds))
    print(json.dumps(figures | {"followed_per_second": measure_following(client, first_position)}))


if __name__ == "__main__":
    run_benchmark(Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:]))
