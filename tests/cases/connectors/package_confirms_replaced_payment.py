"""A default lookup by a client that is created after a restore must not report a dropped payment as committed.

The client has the URLs of every verifier and of one honest observer, which still runs with the replaced log and
reaches no peer. It is asked directly, and through a proxy that hides its stale head. --control stops that observer.
"""

import logging
import time
import uuid

import attestlog
from case_support import run_case
from isolated_observer_support import OBSERVER, get_url, start_head_hiding_proxy, start_restored_cluster


def find_faults():
    logging.getLogger("attestlog").setLevel(logging.ERROR)
    with (
        start_restored_cluster() as (status, lost_payment),
        start_head_hiding_proxy(get_url(status, OBSERVER)) as proxy_url,
    ):
        genesis, faults = attestlog.Genesis.load_file("cluster/genesis.json"), []
        verifier_urls = [get_url(status, f"verifier-{index}") for index in range(4)]
        new_head = attestlog.Client(genesis, node_urls=verifier_urls, node_token=status["token"]).read_head()
        for url, options in [
            (get_url(status, OBSERVER), {}),
            (get_url(status, OBSERVER), {"min_height": new_head.height}),
            (proxy_url, {}),
        ]:
            # The id must expire first, and on a busy machine the other servers may miss their second.
            deadline = time.monotonic() + 30
            while True:
                client = attestlog.Client(
                    genesis, node_urls=[url, *verifier_urls], node_token=status["token"], **options
                )
                [outcome] = client.look_up_outcomes([uuid.UUID(lost_payment["id"])])
                if outcome.status is attestlog.Status.EXPIRED or time.monotonic() > deadline:
                    break
                time.sleep(0.2)
            if outcome.status is not attestlog.Status.EXPIRED:
                faults.append(
                    f"a new client of {url} with the options {options} says {outcome.status}, expected expired"
                )
        return faults


if __name__ == "__main__":
    run_case(find_faults)
