"""A Python client that is used again after `close()` must still raise LogDivergedError for its dropped payment.

`close()` ends each `with` block, and keeps the verified height. With --control, the client is not closed.
The child of a `fork` must raise it too.
"""

import os

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, start_cluster, submit_transfer


def find_faults():
    with start_cluster() as status:
        genesis = attestlog.Genesis.load_file("cluster/genesis.json")
        client = attestlog.Client(genesis, gateway_urls=[status["gateway_url"]], gateway_token=status["token"])
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        client.submit_operation(attestlog.create_transfer(1, 2, 500))
        expected_balance = client.read_account(2).balance
        if not IS_CONTROL:
            client.close()
        restore_cluster(status)
        if not (process_id := os.fork()):
            try:
                client.read_account(2)
            except attestlog.LogDivergedError:
                os._exit(0)
            finally:
                os._exit(1)
        faults = ["the child of a fork got no LogDivergedError"] * (os.waitpid(process_id, 0)[1] != 0)
        try:
            balance = client.read_account(2).balance
        except attestlog.LogDivergedError:
            return faults
        return [f"one client read the balance {expected_balance} and then {balance}, without an error", *faults]


if __name__ == "__main__":
    run_case(find_faults)
