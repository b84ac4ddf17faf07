"""After a change of a verifier's key, a client package must still get the outcomes of earlier payments.

The payments are in 800 blocks, and a proxy adds a round trip of 20 ms to the gateway. With --control, no key changes.
"""

import time
from collections import Counter

import attestlog
from case_support import IS_CONTROL, run_case
from clients_support import create_client, forward_request, run_command, start_cluster, start_proxy

PAYMENT_COUNT = 800
LOOKUP_COUNT = 200
ROUND_TRIP_SECONDS = 0.02


def find_faults(is_control):
    with start_cluster() as status:
        direct_client, operations = create_client(status), []
        for _ in range(PAYMENT_COUNT):
            operations.append(attestlog.create_transfer(1, 2, 1))
            if direct_client.submit_operation(operations[-1]).status is not attestlog.Status.COMMITTED:
                raise RuntimeError("a payment of the setup did not commit")
        if not is_control:
            run_command("cluster", "rekey", "verifier-3")

        def delay_request(*request):
            time.sleep(ROUND_TRIP_SECONDS)
            return forward_request(status["gateway_url"], *request)

        faults = []
        with start_proxy(delay_request) as proxy_url:
            client = create_client(status, gateway_urls=[proxy_url])
            for call, count in [(client.look_up_outcomes, LOOKUP_COUNT)] * 2 + [
                (client.submit_operations, PAYMENT_COUNT)
            ]:
                start_time = time.monotonic()
                statuses = Counter(str(outcome.status) for outcome in call(operations[:count]))
                description = f"{call.__name__} returned {dict(statuses)} after {time.monotonic() - start_time:.1f} s"
                print(description)
                faults += [description] * (statuses != {"committed": count})
        return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
