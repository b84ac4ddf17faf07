"""A package's follower must stop after a restore that drops entries before its position, or deliver their replacements.

The trigger is that the follower began at the end of the log and has delivered no entry yet. With --control, it has
delivered one.
"""

import asyncio
import contextlib

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, start_cluster, submit_transfer


async def follow_across_restore(status):
    genesis = attestlog.Genesis.load_file("cluster/genesis.json")
    client = attestlog.AsyncClient(genesis, gateway_urls=[status["gateway_url"]], gateway_token=status["token"])
    submit_transfer(1)
    run_command("backup", "verifier-0", "--output=backup")
    last_position = [submit_transfer(1) for _ in range(3)][-1]["position"]
    follower = client.follow_log(last_position if IS_CONTROL else last_position + 1)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(anext(follower), 2)
    restore_cluster(status)
    new_positions = [submit_transfer(500)["position"] for _ in range(5)]
    try:
        position = (await asyncio.wait_for(anext(follower), 40)).position
    except attestlog.LogDivergedError:
        return []
    skipped_positions = new_positions[: new_positions.index(position)]
    return [f"it skipped the payments at {skipped_positions}, made while it ran"] if skipped_positions else []


def find_faults():
    with start_cluster() as status:
        return asyncio.run(follow_across_restore(status))


if __name__ == "__main__":
    run_case(find_faults)
