"""One call with an id in the future must not keep the other calls of a client with a signer from committing.

The client makes concurrent calls whose ids are 3 s old, as when a backend sends stored operations. One other call has
an id from a clock that is an hour ahead. With --control, that id is like the others.
"""

import asyncio

from case_support import IS_CONTROL, run_case
from clients_support import create_client, generate_id, load_signer, start_cluster

ROUND_COUNT = 3
TRANSFER_COUNT = 100
TIMEOUT_SECONDS = 8


async def submit_round(client, is_control):
    """Returns the outcomes of the transfers with valid ids."""
    from attestlog import create_transfer

    offsets = [-3] * TRANSFER_COUNT
    offsets.insert(TRANSFER_COUNT // 2, -3 if is_control else 3600)
    operations = [create_transfer(1, 2, 1)._replace(id=generate_id(offset)) for offset in offsets]
    outcomes = await asyncio.gather(*map(client.submit_operation, operations))
    del outcomes[TRANSFER_COUNT // 2]
    return outcomes


def find_faults(is_control):
    from attestlog import AsyncClient

    outcomes = []
    with start_cluster() as status:
        for _ in range(ROUND_COUNT):
            client = create_client(status, AsyncClient, signer=load_signer(), timeout=TIMEOUT_SECONDS)
            outcomes += asyncio.run(submit_round(client, is_control))
    if pending := [outcome for outcome in outcomes if outcome.status != "committed"]:
        print(f"detail of a pending transfer: {pending[0].detail}")
        return [f"{len(pending)} of {len(outcomes)} transfers with valid ids were PENDING after {TIMEOUT_SECONDS} s"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
