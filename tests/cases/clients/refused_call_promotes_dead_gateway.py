"""One refused call must not make the other payments of its client wait for a gateway that does not answer.

The first gateway is healthy. The second accepts connections and never replies, like a paused process. One call gets
403, because its token lacks the `freeze` scope. With --control, that call is left out.
"""

import asyncio
import socket
import time

from case_support import BASE_PORT, IS_CONTROL, run_case
from clients_support import create_client, create_token, start_cluster


async def measure_payment(client):
    from attestlog import create_transfer

    start_time = time.monotonic()
    await client.submit_operation(create_transfer(1, 2, 1))
    return time.monotonic() - start_time


async def measure_payments(client, is_control):
    """Returns the duration of a payment before the refused call, and after it."""
    from attestlog import create_freeze

    first_duration = await measure_payment(client)
    tasks = [] if is_control else [asyncio.create_task(client.submit_operation(create_freeze(3)))]
    await asyncio.sleep(0.3)
    second_duration = await measure_payment(client)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    return first_duration, second_duration


def find_faults(is_control):
    from attestlog import AsyncClient

    with start_cluster() as status, socket.create_server(("127.0.0.1", BASE_PORT + 90), backlog=1000):
        urls = [status["gateway_url"], f"http://127.0.0.1:{BASE_PORT + 90}"]
        client = create_client(
            status, AsyncClient, gateway_urls=urls, gateway_token=create_token("backend", "read,submit")
        )
        first_duration, second_duration = asyncio.run(measure_payments(client, is_control))
    if second_duration > 5:
        return [
            f"a payment took {second_duration:.1f} s after another call's 403, and {first_duration:.3f} s before it"
        ]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
