"""Closed-loop HTTP clients that compete with payments. Each runs until its event loop cancels it."""

import asyncio
import json
import random
import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from faulty_cluster import IS_FULL_SCALE

RETRY_DELAY_SECONDS = 0.2
PROCESS_COUNT = 4


class HttpConnection:
    """Leaves replies unparsed, so that one process can keep a server busy."""

    def __init__(self, streams, token, counts):
        self.reader, self.writer = streams
        self.token, self.counts = token, counts

    async def send_request(self, path, body=None):
        """Returns the reply's body, and repeats a request that is refused."""
        data = b"" if body is None else json.dumps(body).encode()
        head = f"{'POST' if data else 'GET'} {path} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {self.token}\r\n"
        while True:
            self.writer.write(f"{head}content-length: {len(data)}\r\n\r\n".encode() + data)
            headers = await self.reader.readuntil(b"\r\n\r\n")
            reply = await self.reader.readexactly(int(re.search(rb"content-length: (\d+)", headers)[1]))
            if (status_code := int(headers[9:12])) == 200:
                return reply
            assert status_code in (429, 503), reply
            self.counts["refusals"] += 1
            await asyncio.sleep(RETRY_DELAY_SECONDS)


async def read_page(connection, position, query):
    """Returns the position of the next page."""
    page = await connection.send_request(f"/v1/log?from={position}&{query}")
    next_position = int(re.search(rb'"next":(\d+)', page[-100:])[1])
    assert next_position == position or f'"position":{position},'.encode() in page[:1000], page[:1000]
    connection.counts["entries"] += next_position - position
    return next_position


async def read_old_pages(connection, log_length):
    while True:
        await read_page(connection, random.randrange(max(1, log_length - 10_000)), "limit=10000")


async def follow_log(connection, log_length):
    position = log_length
    while True:
        position = await read_page(connection, position, "wait_ms=5000")


async def resend_payments(connection, entries, batch_size):
    """Resends batches of `entries`, each until none of it is `pending`."""
    while True:
        pending = random.sample(entries, batch_size)
        while pending:
            fields = ["id", "debit", "credit", "amount", "reference", "code"]
            body = {"transfers": [{field: entry[field] for field in fields} for entry in pending]}
            pairs = zip(
                pending, json.loads(await connection.send_request("/v1/transfers", body))["results"], strict=True
            )
            pending = []
            for entry, result in pairs:
                connection.counts["pending" if result["status"] == "pending" else "entries"] += 1
                if result["status"] == "pending":
                    pending.append(entry)
                else:
                    assert (result["status"], result["position"]) == (entry["status"], entry["position"]), result


async def run_clients(address, token, seconds, client_count, client, arguments):
    counts, (host, port) = Counter(), address.rsplit(":", 1)
    streams = [await asyncio.open_connection(host, port, limit=1 << 22) for _ in range(client_count)]
    clients = asyncio.gather(*(client(HttpConnection(pair, token, counts), *arguments) for pair in streams))
    done, _ = await asyncio.wait([clients], timeout=seconds)
    # A slow machine gets the time for a first answer.
    while not done and not IS_FULL_SCALE and not counts["entries"]:
        done, _ = await asyncio.wait([clients], timeout=0.1)
    if done:
        clients.result()
    for _, writer in streams:
        writer.close()
    return counts


def run_process(*arguments):
    return asyncio.run(run_clients(*arguments))


def run_read_load(address, token, seconds, client_count, client, *arguments):
    """Runs `client(connection, *arguments)` on `client_count` connections, and returns their counts."""
    process_arguments = (address, token, seconds, client_count // PROCESS_COUNT, client, arguments)
    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        futures = [pool.submit(run_process, *process_arguments) for _ in range(PROCESS_COUNT)]
        return sum((future.result() for future in futures), Counter())
