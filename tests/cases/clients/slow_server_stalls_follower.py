"""One faulty server must not keep a follower from the entries that the honest servers of its client hold.

A proxy in front of the gateway answers each poll after 2 s, with one valid block. The client also has the URLs of all
nodes. With --control, the proxy changes nothing.
"""

import asyncio
import struct
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, start_cluster, start_proxy

BLOCKS_QUERY_TAG = 4
TIMEOUT_SECONDS = 30


def find_faults(is_control):
    from attestlog import AsyncClient, create_transfer

    def handle_request(method, path, headers, body):
        # The body is min_height u64, the tag, from_height u64, max_bytes u32 and wait_ms u32.
        if path == "/v1/query" and body[8] == BLOCKS_QUERY_TAG and not is_control:
            time.sleep(2)
            body = body[:17] + struct.pack("<I", 1) + body[21:]
        return forward_request(status["gateway_url"], method, path, headers, body)

    async def read_second_entry(client):
        follower = client.follow_log(0)
        await anext(follower)
        return await asyncio.wait_for(anext(follower), TIMEOUT_SECONDS + 15)

    with start_cluster() as status, start_proxy(handle_request) as proxy_url:
        payer = create_client(status)
        payer.submit_operation(create_transfer(1, 2, 1))
        time.sleep(8)  # An idle log gets five blocks a second.
        payer.submit_operation(create_transfer(1, 2, 2))
        nodes = {"node_urls": [node["url"] for node in status["nodes"]], "node_token": status["token"]}
        client = create_client(status, AsyncClient, gateway_urls=[proxy_url], timeout=TIMEOUT_SECONDS, **nodes)
        try:
            asyncio.run(read_second_entry(client))
        except TimeoutError:
            return [f"the follower returned neither a final entry nor an error within {TIMEOUT_SECONDS + 15} s"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
