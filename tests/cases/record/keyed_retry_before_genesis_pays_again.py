"""A repeated keyed request whose id is older than the genesis must be `unknown`, and must not pay again.

A cluster pays a request. A second cluster starts from its exported balances, and gets the identical request.
With --control the request has no idempotency key.
"""

import time

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster, describe_results

# Only shortens the wait. The default window of 60 s gives the same result.
ID_WINDOW_SECONDS = 5


def find_faults():
    window_option = f"--id-window-after={ID_WINDOW_SECONDS}s"
    with create_cluster(window_option) as first_cluster:
        first_cluster.start_all()
        key_fields = {} if IS_CONTROL else {"idempotency_key": "order-17"}
        request = [build_transfer(first_cluster.generate_id(), **key_fields)]
        print("first cluster:", describe_results(first_cluster.submit_operations(request)))
        expected_balance = first_cluster.read_balance(2)
        balances_path = first_cluster.directory / "balances.csv"
        first_cluster.run_command("export", "balances", "--output", balances_path)
        first_cluster.kill_processes(first_cluster.servers)
        with create_cluster(window_option, f"--accounts-file={balances_path}") as second_cluster:
            second_cluster.start_all()
            time.sleep(ID_WINDOW_SECONDS + 3)
            lookup = second_cluster.send_request("gateway", f"/v1/transfers/{request[0]['id']}")[1]
            results = describe_results(second_cluster.submit_operations(request))
            print("second cluster: lookup", describe_results([lookup]), "retry", results)
            balance = second_cluster.read_balance(2)
    if balance != expected_balance:
        return [f"the identical request paid again ({results}): balance {balance}, expected {expected_balance}"]
    return []


run_case(find_faults)
