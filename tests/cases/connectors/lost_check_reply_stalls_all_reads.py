"""One connection that loses its packets must delay only the reads that use it.

A proxy before the gateway discards the replies of one connection, from the first, second or third request on. The
others work.
The application reads a balance every 100 ms, with a timeout of 2 s. With `--control` the proxy discards nothing.
"""

import asyncio
import logging
import time

import attestlog
from case_support import BASE_PORT, IS_CONTROL, run_case
from connectors_support import start_cluster

NEEDS_IDLE_CORES = True
PROXY_PORT, READ_COUNT = BASE_PORT + 90, 80


async def run_reads(status, lost_request_number):
    request_paths, is_armed, proxy_port = [], False, PROXY_PORT + lost_request_number

    async def relay_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT)
        is_lost = False

        async def relay_requests():
            nonlocal is_lost
            while data := await client_reader.read(65536):
                if is_armed and data.startswith(b"POST"):
                    request_paths.append(data.split()[1].decode())
                    is_lost |= len(request_paths) == lost_request_number and not IS_CONTROL
                server_writer.write(data)

        async def relay_replies():
            while data := await server_reader.read(65536):
                if not is_lost:
                    client_writer.write(data)

        await asyncio.gather(relay_requests(), relay_replies(), return_exceptions=True)

    await asyncio.start_server(relay_connection, "127.0.0.1", proxy_port)
    servers = {"gateway_urls": [f"http://127.0.0.1:{proxy_port}"], "gateway_token": status["token"]}
    async with attestlog.AsyncClient(attestlog.Genesis.load_file("cluster/genesis.json"), **servers) as client:
        await client.read_account(1)
        await asyncio.sleep(3)
        is_armed, start_time = True, time.monotonic()

        async def read_account(index):
            await asyncio.sleep(index / 10)
            try:
                await client.read_account(1, timeout=2)
            except attestlog.UnavailableError:
                return time.monotonic() - start_time

        failure_times = list(filter(None, await asyncio.gather(*map(read_account, range(READ_COUNT)))))
    print(f"{len(failure_times)} of {READ_COUNT} reads failed")
    if len(failure_times) <= 1:
        return []
    return [f"one lost reply failed {len(failure_times)} of {READ_COUNT} reads, until {max(failure_times):.1f} s"]


def find_faults():
    logging.disable(logging.CRITICAL)
    with start_cluster("--stakes=4,3,3,3") as status:
        return [fault for number in (1, 2, 3) for fault in asyncio.run(run_reads(status, number))]


if __name__ == "__main__":
    run_case(find_faults)
