"""A call that the gateway refuses for a missing permission must not fail the calls that share its request.

The gateway's key loses `freeze`, as docs/payments.md describes. One client then makes concurrent calls: one freeze,
and plain transfers. With --control, nothing submits a freeze.
"""

import asyncio
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, create_token, run_command, start_cluster

GATEWAY_SIGNER_INDEX = 1
ROUND_COUNT = 3
TRANSFER_COUNT = 100
TIMEOUT_SECONDS = 8


async def submit_round(client, is_control):
    """Returns the outcomes of the transfers."""
    from attestlog import create_freeze, create_transfer

    operations = [create_transfer(1, 2, 1) for _ in range(TRANSFER_COUNT)]
    operations.insert(TRANSFER_COUNT // 2, create_transfer(1, 2, 1) if is_control else create_freeze(900))
    outcomes = await asyncio.gather(*map(client.submit_operation, operations))
    del outcomes[TRANSFER_COUNT // 2]
    return outcomes


def find_faults(is_control):
    from attestlog import AsyncClient

    outcomes = []
    with start_cluster() as status:
        token = create_token("backend", "read,submit,freeze")
        run_command("signer", "set-permissions", GATEWAY_SIGNER_INDEX, "--permissions=transfer,debit-issuer,limits")
        time.sleep(2)
        for _ in range(ROUND_COUNT):
            client = create_client(status, AsyncClient, gateway_token=token, timeout=TIMEOUT_SECONDS)
            outcomes += asyncio.run(submit_round(client, is_control))
    if pending := [outcome for outcome in outcomes if outcome.status != "committed"]:
        print(f"detail of a pending transfer: {pending[0].detail}")
        return [f"{len(pending)} of {len(outcomes)} plain transfers were PENDING after {TIMEOUT_SECONDS} s"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
