"""Concurrent reads of the head and of unknown accounts must not use up the file descriptors of their process.

The cluster is healthy, and the process has the usual limit of 1,024 descriptors. With --control, it reads accounts
that exist.
"""

import asyncio

from case_support import IS_CONTROL, run_case
from reads_after_pause_exhaust_descriptors import READ_COUNT, find_open_errors, start_limited_client


async def run_reads(client):
    def start_read(index):
        if IS_CONTROL:
            return client.read_account(1 + index)
        return client.read_head() if index % 2 else client.read_account(10**6 + index)

    return await find_open_errors(asyncio.gather(*map(start_read, range(READ_COUNT)), return_exceptions=True))


def find_faults():
    with start_limited_client(timeout=5) as client:
        return asyncio.run(run_reads(client))


if __name__ == "__main__":
    run_case(find_faults)
