"""A token that sends small payments through a gateway must not wait behind another token's large requests.

No process or link has a fault. The token `wallet` sends 1,000 transfers a second in small requests. The token `batch`
keeps 28 requests of 8,192 transfers in flight, within its share of 250,000 operations. With --control, the same large
requests go to a second gateway, so the nodes and the machine carry the same load.

Blocks hold 16,384 operations every 200 ms, so that the cluster is full while the processors are not. With
--default-settings, the cluster has 28 verifiers and no tuning.
"""

import asyncio
import contextlib
import json
import os
import random
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request

from case_support import BASE_PORT, BINARY, IS_CONTROL, run_case, run_program

NEEDS_IDLE_CORES = True
SECOND_GATEWAY_PORT = BASE_PORT + 99
USES_DEFAULTS = "--default-settings" in sys.argv
CLUSTER_OPTIONS = ["--verifiers=28"] if USES_DEFAULTS else ["--verifiers=4"]
NODE_SETTINGS = 'worker_threads = 1\ntuning.max_block_operations = 16384\ntuning.min_block_spacing = "200ms"\n'
PAYMENTS_PER_SECOND = 1000
DURATION_SECONDS = 15
LARGE_REQUEST_COUNT = 28


def run_command(*arguments, check=True):
    return run_program([BINARY, *arguments, "--dir=cluster"], check).stdout.strip()


def read_processor_ticks():
    """Returns the idle and the total ticks of the processors that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    with open("/proc/stat") as file:
        rows = [list(map(int, line.split()[1:9])) for line in file if line.split()[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def create_template(transfer_count):
    """Returns a request body in which `@` stands for the first 24 characters of each id."""
    transfers = [
        {"id": f"@{index:012x}", "debit": index + 1, "credit": index + 2, "amount": 1}
        for index in range(transfer_count)
    ]
    return json.dumps({"transfers": transfers}, separators=(",", ":")).encode()


async def submit_transfers(port, token, template, idle_connections):
    """Returns the latency, and the number of committed transfers."""
    start_time, digits = time.monotonic(), f"{int(time.time() * 1000):012x}"
    prefix = f"{digits[:8]}-{digits[8:]}-7{random.getrandbits(12):03x}-{0x8000 | random.getrandbits(14):04x}-"
    body = template.replace(b"@", prefix.encode())
    reader, writer = idle_connections.pop() if idle_connections else await asyncio.open_connection("127.0.0.1", port)
    writer.write(
        (
            f"POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode()
        + body
    )
    header = (await reader.readuntil(b"\r\n\r\n")).lower()
    reply = await reader.readexactly(int(header.split(b"content-length:")[1].split()[0]))
    if header.split()[1] not in (b"200", b"429"):
        raise RuntimeError(f"unexpected reply: {reply[:200]}")
    idle_connections.append((reader, writer))
    return time.monotonic() - start_time, reply.count(b'"committed"')


async def run_load(wallet_token, batch_token):
    start_time, large_results, large_template = time.monotonic(), [], create_template(8192)

    async def send_large_requests():
        port, connections = SECOND_GATEWAY_PORT if IS_CONTROL else BASE_PORT, []
        while time.monotonic() < start_time + DURATION_SECONDS:
            large_results.append(await submit_transfers(port, batch_token, large_template, connections))

    senders = [asyncio.create_task(send_large_requests()) for _ in range(LARGE_REQUEST_COUNT)]
    payments, connections, small_template = [], [], create_template(1)
    for index in range(PAYMENTS_PER_SECOND * DURATION_SECONDS):
        if (delay := start_time + index / PAYMENTS_PER_SECOND - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        payments.append(asyncio.create_task(submit_transfers(BASE_PORT, wallet_token, small_template, connections)))
    await asyncio.gather(*senders)
    return await asyncio.gather(*payments), large_results


@contextlib.contextmanager
def start_second_gateway():
    shutil.copytree("cluster", "second", ignore=shutil.ignore_patterns("data", "nodes", "*.pid", "*.log"))
    with open("second/gateway/gateway.toml", "a") as file:
        file.write(f'listen = "127.0.0.1:{SECOND_GATEWAY_PORT}"\n')
    process = subprocess.Popen([BINARY, "gateway", "--dir=second"], stderr=subprocess.DEVNULL)
    try:
        for _ in range(200):
            with contextlib.suppress(OSError):
                urllib.request.urlopen(f"http://127.0.0.1:{SECOND_GATEWAY_PORT}/health/ready", timeout=2).close()
                break
            time.sleep(0.1)
        else:
            raise RuntimeError("the second gateway is not ready")
        yield
    finally:
        process.kill()
        process.wait()


def find_faults():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        try:
            run_command("cluster", "up", f"--base-port={BASE_PORT}", *CLUSTER_OPTIONS)
            if not USES_DEFAULTS:
                run_command("cluster", "down")
                for name in os.listdir("cluster/nodes"):
                    with open(f"cluster/nodes/{name}/node.toml", "w") as file:
                        file.write(NODE_SETTINGS)
                run_command("cluster", "up")
            tokens = [run_command("token", "create", name, "--scopes=submit") for name in ("wallet", "batch")]
            with start_second_gateway():
                time.sleep(0.5)
                start_ticks = read_processor_ticks()
                payments, large_results = asyncio.run(run_load(*tokens))
                idle_ticks, total_ticks = (
                    end - start for start, end in zip(start_ticks, read_processor_ticks(), strict=False)
                )
                print(f"the processors were idle for {idle_ticks / total_ticks:.0%} of the run")
        finally:
            run_command("cluster", "down", check=False)
    for name, results in (("wallet", payments), ("batch", large_results)):
        latencies = sorted(latency for latency, _ in results)
        print(
            f"{name}: {len(results)} requests, {sum(count for _, count in results)} transfers committed, "
            f"median {latencies[len(latencies) // 2]:.2f} s, maximum {latencies[-1]:.2f} s"
        )
    late_count = sum(latency > 5 or count == 0 for latency, count in payments)
    uncommitted_count = sum(count == 0 for _, count in payments)
    if late_count:
        return [f"{late_count} of {len(payments)} small payments took over 5 s, and {uncommitted_count} did not commit"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
