"""Concurrent lookups of expired ids must not wait for each other's check for a restore.

The cluster is healthy, and the gateway has a round-trip time of 40 ms. The trigger is that the lookups have different
values of `min_height`, all of them final. With --control they have the same.
"""

import asyncio
import collections
import contextlib
import logging
import time
import uuid

import attestlog
from case_support import BASE_PORT, IS_CONTROL, create_id, run_case
from connectors_support import start_cluster, submit_transfer

NEEDS_IDLE_CORES = True
LOOKUP_COUNT, TIMEOUT, ONE_WAY_DELAY, PROXY_PORT = 250, 5, 0.02, BASE_PORT + 90


async def forward_bytes(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 20):
            await asyncio.sleep(ONE_WAY_DELAY)
            writer.write(data)


async def handle_connection(reader, writer):
    gateway_reader, gateway_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT)
    await asyncio.gather(forward_bytes(reader, gateway_writer), forward_bytes(gateway_reader, writer))


async def run_lookups(status, heights):
    await asyncio.start_server(handle_connection, "127.0.0.1", PROXY_PORT, backlog=LOOKUP_COUNT)
    genesis = attestlog.Genesis.load_file("cluster/genesis.json")
    servers = {"gateway_urls": [f"http://127.0.0.1:{PROXY_PORT}"], "gateway_token": status["token"]}
    ids = [uuid.UUID(create_id()) for _ in range(LOOKUP_COUNT)]
    async with await asyncio.to_thread(attestlog.AsyncClient, genesis, **servers, timeout=TIMEOUT) as client:
        await asyncio.sleep(5)
        await asyncio.to_thread(submit_transfer, 1)
        await client.read_account(1)
        await asyncio.sleep(2.5)
        start_time = time.monotonic()
        lookups = (client.look_up_outcomes([it], min_height=heights[index % 2]) for index, it in enumerate(ids))
        outcomes = [result[0] for result in await asyncio.gather(*lookups)]
        statuses = collections.Counter(str(outcome.status) for outcome in outcomes)
        print(f"{dict(statuses)} in {time.monotonic() - start_time:.2f} s")
        details = [outcome.detail for outcome in outcomes if str(outcome.status) != "expired"]
        return [f"{len(details)} of {LOOKUP_COUNT} lookups are not expired: {details[-1]}"] if details else []


def find_faults():
    logging.disable(logging.CRITICAL)
    with start_cluster("--stakes=4,3,3,3", "--id-window-after=2s", "--id-window-before=2s") as status:
        heights = [submit_transfer(1)["height"] for _ in range(2)]
        return asyncio.run(run_lookups(status, heights[:1] * 2 if IS_CONTROL else heights))


if __name__ == "__main__":
    run_case(find_faults)
