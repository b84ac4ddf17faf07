"""Calls that get 503 for a missing permission must not use up the file descriptors of their process.

The process has the usual limit of 1,024 descriptors and 3,000 `set_limits` calls in progress, while the gateway's key
lacks `limits`. With --control, the gateway is stopped instead, so the same calls are retried until the same timeout.
"""

import asyncio
import os
import resource
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, create_token, run_command, start_cluster

GATEWAY_SIGNER_INDEX = 1
CALL_COUNT = 3000


async def count_failed_opens(client):
    """Returns how often the application could not open a file, its attempts, and the most descriptors that it saw."""
    from attestlog import create_set_limits

    tasks = [
        asyncio.create_task(client.submit_operation(create_set_limits(index % 900))) for index in range(CALL_COUNT)
    ]
    failure_count = attempt_count = max_descriptor_count = 0
    while not all(task.done() for task in tasks):
        await asyncio.sleep(0.02)
        attempt_count += 1
        try:
            max_descriptor_count = max(max_descriptor_count, len(os.listdir("/proc/self/fd")))
        except OSError:
            failure_count += 1
    return failure_count, attempt_count, max_descriptor_count


def find_faults():
    from attestlog import AsyncClient

    with start_cluster() as status:
        client = create_client(status, AsyncClient, gateway_token=create_token("backend", "read,limits"), timeout=10)
        if IS_CONTROL:
            run_command("cluster", "down")
        else:
            run_command("signer", "set-permissions", GATEWAY_SIGNER_INDEX, "--permissions=transfer,debit-issuer,freeze")
            time.sleep(1)
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
        failure_count, attempt_count, max_descriptor_count = asyncio.run(count_failed_opens(client))
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    print(f"up to {max_descriptor_count} descriptors")
    return [f"{failure_count} of the application's {attempt_count} opens failed with EMFILE"] if failure_count else []


if __name__ == "__main__":
    run_case(find_faults)
