"""Concurrent lookups of expired ids must share their check for a restore, as those of logged ids do.

The cluster is healthy, and the process has the usual limit of 1,024 descriptors. The trigger is expired ids.
With --control they are committed.
"""

import asyncio
import collections
import logging
import os
import resource
import uuid

import attestlog
from case_support import IS_CONTROL, create_id, run_case
from connectors_support import start_cluster

LOOKUP_COUNT, DESCRIPTOR_LIMIT, MAX_DESCRIPTOR_COUNT = 2000, 1024, 200


async def run_lookups(status):
    genesis = attestlog.Genesis.load_file("cluster/genesis.json")
    servers = {"gateway_urls": [status["gateway_url"]], "gateway_token": status["token"]}
    async with attestlog.AsyncClient(genesis, **servers) as client:
        outcomes = await client.submit_operations([attestlog.create_transfer(1, 2, 1) for _ in range(LOOKUP_COUNT)])
        ids = [outcome.id if IS_CONTROL else uuid.UUID(create_id()) for outcome in outcomes]
        await asyncio.sleep(8)
        results = await asyncio.gather(*(client.look_up_outcomes([it]) for it in ids))
        statuses = collections.Counter(str(result[0].status) for result in results)
        assert IS_CONTROL or statuses["expired"], statuses
        try:
            descriptor_count = len(os.listdir("/proc/self/fd"))
        except OSError as error:
            return [f"after the lookups the application cannot open a file: {error}"]
        print(f"{descriptor_count} descriptors are open")
        return [f"the lookups left {descriptor_count} descriptors open"] * (descriptor_count > MAX_DESCRIPTOR_COUNT)


def find_faults():
    logging.disable(logging.CRITICAL)
    with start_cluster("--stakes=4,3,3,3", "--id-window-after=4s", "--id-window-before=4s") as status:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, limits[1]))
        try:
            return asyncio.run(run_lookups(status))
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)


if __name__ == "__main__":
    run_case(find_faults)
