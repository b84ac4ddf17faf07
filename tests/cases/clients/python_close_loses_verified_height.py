"""A read must not fall below a receipt that the same Python client has returned, even with `min_height`.

`close()` runs while a payment is in progress, which its docstring allows. A proxy answers balance reads with an earlier
reply, as a lagging server would. With --control, `close()` runs after the payment.
"""

import asyncio

from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, start_cluster, start_proxy

ACCOUNTS_QUERY_TAG = 11


async def pay_and_read(client, is_control):
    from attestlog import UnavailableError, create_transfer

    await client.read_account(1, min_height=0)
    payment = asyncio.create_task(client.submit_operation(create_transfer(1, 2, 100)))
    await (payment if is_control else asyncio.sleep(0))
    client.close()
    height = (await payment).entry.height
    try:
        account = await client.read_account(1, min_height=0, timeout=2)
    except UnavailableError:
        return []
    return [
        f"after its receipt at height {height}, the client read the balance {account.balance} "
        f"at height {account.height}"
    ]


def find_faults(is_control):
    first_replies = {}

    def handle_request(method, path, headers, body):
        reply = forward_request(status["gateway_url"], method, path, headers, body)
        is_balance_read = path == "/v1/query" and body[8] == ACCOUNTS_QUERY_TAG
        return first_replies.setdefault(path, reply) if is_balance_read else reply

    with start_cluster() as status, start_proxy(handle_request) as proxy_url:
        from attestlog import AsyncClient

        return asyncio.run(pay_and_read(create_client(status, AsyncClient, gateway_urls=[proxy_url]), is_control))


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
