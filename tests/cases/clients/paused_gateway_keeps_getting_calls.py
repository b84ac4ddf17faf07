"""A client under steady load must stop sending to a gateway that does not answer.

The first URL accepts connections and never replies, like a paused process. The second is the healthy gateway. The
client sends 1,000 payments/s, and the check covers those that start after the first timeouts. With --control, the load
has a gap after its first payment, so that one timeout demotes the first URL.
"""

import asyncio
import socket
import time

from case_support import BASE_PORT, IS_CONTROL, run_case
from clients_support import create_client, start_cluster

NEEDS_IDLE_CORES = True
RATE = 1000
TIMEOUT_SECONDS = 6  # An attempt gets half.
DURATION_SECONDS = 24
WARM_UP_SECONDS = 7


async def measure_payments(client):
    """Returns the start time and the duration of each payment."""
    from attestlog import create_transfer

    async def measure_payment():
        start_time = time.monotonic()
        await client.submit_operation(create_transfer(1, 2, 1))
        return start_time - origin_time, time.monotonic() - start_time

    origin_time, tasks = time.monotonic(), []
    if IS_CONTROL:
        await measure_payment()
        origin_time = time.monotonic()
    for index in range(RATE * DURATION_SECONDS):
        await asyncio.sleep(origin_time + index / RATE - time.monotonic())
        tasks.append(asyncio.create_task(measure_payment()))
    return await asyncio.gather(*tasks)


def find_faults():
    from attestlog import AsyncClient

    with start_cluster() as status, socket.create_server(("127.0.0.1", BASE_PORT + 90), backlog=4000):
        urls = [f"http://127.0.0.1:{BASE_PORT + 90}", status["gateway_url"]]
        client = create_client(status, AsyncClient, gateway_urls=urls, timeout=TIMEOUT_SECONDS)
        payments = asyncio.run(measure_payments(client))
    for start in range(0, DURATION_SECONDS, 3):
        is_slow = [duration > 2.5 for start_time, duration in payments if start <= start_time < start + 3]
        print(
            f"started in seconds {start} to {start + 3}: {sum(is_slow)} of {len(is_slow)} waited for the silent gateway"
        )
    is_slow = [duration > 2.5 for start_time, duration in payments if start_time >= WARM_UP_SECONDS]
    if sum(is_slow) > len(is_slow) // 100:
        return [
            f"{sum(is_slow)} of {len(is_slow)} payments after {WARM_UP_SECONDS} s still waited for the silent gateway"
        ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
