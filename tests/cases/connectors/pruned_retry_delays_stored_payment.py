"""The retry of a pruned id must not delay a concurrent payment of the same client whose id is 3 s old.

The verifiers have pruned the first payment, and the observer is paused, so its retry stays pending. The other call
submits an operation that was created 3 s earlier. With --control, that operation is new.
"""

import asyncio
import os
import signal
import time

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import (
    enable_retention,
    run_command,
    run_json,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)

NEEDS_IDLE_CORES = True


async def measure_payments(client, pruned_transfer):
    async def measure_payment(transfer):
        start_time = time.monotonic()
        assert (await client.submit_operation(transfer)).status == "committed"
        return time.monotonic() - start_time

    transfers = [attestlog.create_transfer(1, 2, 1) for _ in range(20)]
    await asyncio.sleep(0 if IS_CONTROL else 3)
    tasks = [asyncio.create_task(measure_payment(transfer)) for transfer in transfers[:10]]
    retry = asyncio.create_task(client.submit_operation(pruned_transfer))
    tasks += [asyncio.create_task(measure_payment(transfer)) for transfer in transfers[10:]]
    durations = await asyncio.gather(*tasks)
    retry.cancel()
    return durations


def find_faults():
    with start_cluster("--id-window-after=6s", "--id-window-before=1s") as status:
        names = [node["name"] for node in status["nodes"] if node["name"] != "observer-0"]
        enable_retention(names)
        genesis = attestlog.Genesis.load_file("cluster/genesis.json")
        client = attestlog.AsyncClient(genesis, gateway_urls=[status["gateway_url"]], gateway_token=status["token"])
        transfer = attestlog.create_transfer(1, 2, 1)
        asyncio.run(client.submit_operation(transfer))
        wait_for_pruning(status, names, submit_transfer(1)["height"])
        run_command("cluster", "down", "--grace-period=1s")
        run_command("cluster", "up")
        nodes = run_json("cluster", "status")["nodes"]
        process_id = next(node["pid"] for node in nodes if node["name"] == "observer-0")
        os.kill(process_id, signal.SIGSTOP)
        try:
            durations = asyncio.run(measure_payments(client, transfer))
        finally:
            os.kill(process_id, signal.SIGCONT)
    slow_count = sum(duration > 5 for duration in durations)
    return [f"{slow_count} of {len(durations)} payments took up to {max(durations):.1f} s"] if slow_count else []


if __name__ == "__main__":
    run_case(find_faults)
