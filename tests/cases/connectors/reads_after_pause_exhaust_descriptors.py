"""Concurrent balance reads must share their check for a restore, as lookups do.

The cluster is healthy, and the process has the usual limit of 1,024 descriptors. The trigger is 3 s without a call
before the reads. With --control there is no pause.
"""

import asyncio
import contextlib
import logging
import os
import resource

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import start_cluster

READ_COUNT, DESCRIPTOR_LIMIT = 2000, 1024


@contextlib.contextmanager
def start_limited_client(timeout):
    """Yields a client of every server of a new cluster, while this process has `DESCRIPTOR_LIMIT` descriptors."""
    logging.disable(logging.CRITICAL)
    with start_cluster(accounts=f"--accounts={READ_COUNT}") as status:
        servers = {"gateway_urls": [status["gateway_url"]], "gateway_token": status["token"]}
        servers |= {"node_urls": [node["url"] for node in status["nodes"]], "node_token": status["token"]}
        client = attestlog.AsyncClient(attestlog.Genesis.load_file("cluster/genesis.json"), timeout=timeout, **servers)
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, hard_limit))
        try:
            yield client
        finally:
            # The idle connections stay open, and `cluster down` needs descriptors too.
            resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


async def find_open_errors(reads):
    """Opens a file repeatedly until the future `reads` is done, and returns the distinct errors."""
    errors = set()
    while not reads.done():
        await asyncio.sleep(0.005)
        try:
            os.close(os.open(os.devnull, os.O_RDONLY))
        except OSError as error:
            errors.add(f"during {READ_COUNT} reads the application cannot open a file: {error}")
    await reads
    return list(errors)


async def read_balances(client):
    await client.read_account(1)
    await asyncio.sleep(0 if IS_CONTROL else 3)
    return await find_open_errors(asyncio.gather(*(client.read_account(1 + index) for index in range(READ_COUNT))))


def find_faults():
    with start_limited_client(timeout=60) as client:
        return asyncio.run(read_balances(client))


if __name__ == "__main__":
    run_case(find_faults)
