"""One token's block reads through `POST /v1/query` must not fail another token's lookups and histories.

`--control` reads pages of `/v1/log` on the same number of connections.
"""

import asyncio
import collections
import contextlib
import resource
import struct
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from guards_support import create_transfer, start_cluster

NEEDS_IDLE_CORES = True
CONNECTION_COUNT = 2500
PROBE_COUNT = 10
QUERY_BLOCKS = 4


async def repeat_request(url, request, status_counts):
    while True:
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(request)
            status_counts[(await reader.readline())[9:12].decode()] += 1
        await asyncio.sleep(1)


async def probe_during_load(cluster, request, paths, token):
    """Returns the status codes of `PROBE_COUNT` requests for each of `paths`."""
    url, status_counts, probes = urllib.parse.urlsplit(cluster.gateway_url), collections.Counter(), []
    tasks = [asyncio.create_task(repeat_request(url, request, status_counts)) for _ in range(CONNECTION_COUNT)]
    with ThreadPoolExecutor(PROBE_COUNT * len(paths)) as executor:
        for _ in range(PROBE_COUNT):
            await asyncio.sleep(1)
            probes += [asyncio.wrap_future(executor.submit(cluster.send_request, path, None, token)) for path in paths]
        replies = await asyncio.gather(*probes)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    print("status codes of the first token:", dict(status_counts))
    return [status_code for status_code, _ in replies]


def find_faults():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (CONNECTION_COUNT + 1000, hard_limit))
    with start_cluster() as cluster:
        first_token, second_token = cluster.create_token("fraud", "read"), cluster.create_token("app", "read")
        for _ in range(80):
            transfers = [create_transfer() for _ in range(5000)]
            cluster.send_request("/v1/transfers", {"transfers": transfers})
        body = b"" if IS_CONTROL else struct.pack("<QBQII", 0, QUERY_BLOCKS, 1, 8 << 20, 0)
        target = "GET /v1/log?limit=10000" if IS_CONTROL else "POST /v1/query"
        head = f"{target} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {first_token}\r\n"
        head += f"Content-Length: {len(body)}\r\n\r\n"
        paths = [f"/v1/transfers/{transfers[0]['id']}", "/v1/accounts/5/history"]
        status_codes = asyncio.run(probe_during_load(cluster, head.encode() + body, paths, second_token))
    print("status codes of the second token:", dict(collections.Counter(status_codes)))
    failure_count = len(status_codes) - status_codes.count(200)
    return (
        [f"{failure_count} of {len(status_codes)} lookups and histories of another token failed"]
        if failure_count
        else []
    )


if __name__ == "__main__":
    run_case(find_faults)
