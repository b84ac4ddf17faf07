"""A running package's payments must get their outcome after a restore.

The trigger is that the lost blocks replaced the keys of over two thirds of the stake. --control replaces one key.
"""

import logging

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, start_cluster, submit_transfer

IS_EXPECTED_TO_FAIL = True


def find_faults():
    logging.getLogger("attestlog").setLevel(logging.ERROR)
    with start_cluster("--stakes=4,3,3,3") as status:
        genesis = attestlog.Genesis.load_file("cluster/genesis.json")
        client = attestlog.Client(genesis, gateway_urls=[status["gateway_url"]], gateway_token=status["token"])
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        for index in range(1 if IS_CONTROL else 3):
            run_command("cluster", "rekey", f"verifier-{index}")
        submit_transfer(500)
        client.read_head(timeout=120)
        restore_cluster(status)
        submit_transfer(7)
        outcome = client.submit_operation(attestlog.create_transfer(3, 4, 11), timeout=5)
        return [] if outcome.status is attestlog.Status.COMMITTED else [f"a new payment is {outcome.status}"]


if __name__ == "__main__":
    run_case(find_faults)
