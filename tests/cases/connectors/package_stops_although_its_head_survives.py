"""A running package and its follower must continue after a recovery that keeps every block that they have verified.

The restore drops a later payment of another client. With --control the cluster only restarts.
"""

import logging

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, start_cluster, submit_transfer


def find_faults():
    logging.getLogger("attestlog").setLevel(logging.ERROR)
    with start_cluster("--stakes=4,3,3,3") as status:
        genesis = attestlog.Genesis.load_file("cluster/genesis.json")
        client = attestlog.Client(
            genesis, gateway_urls=[status["gateway_url"]], gateway_token=status["token"], timeout=60
        )
        first = client.submit_operation(attestlog.create_transfer(1, 2, 1))
        follower = client.follow_log(first.entry.position)
        next(follower)
        expected_balance = client.read_account(2).balance + 7
        run_command("backup", "verifier-0", "--output=backup")
        if IS_CONTROL:
            run_command("cluster", "down")
            run_command("cluster", "up")
        else:
            submit_transfer(500)
            restore_cluster(status)
        try:
            second = client.submit_operation(attestlog.create_transfer(1, 2, 7))
            client.renew_receipt(first.receipt)
            checks = {
                "the new payment is not committed": second.status is attestlog.Status.COMMITTED,
                "the balance is wrong": client.read_account(2).balance == expected_balance,
                "the follower delivers another entry": next(follower).position == first.entry.position + 1,
            }
        except (attestlog.LogDivergedError, attestlog.UnavailableError, attestlog.VerificationError) as error:
            return [f"the client raised {error!r}"]
        return [fault for fault, holds in checks.items() if not holds]


if __name__ == "__main__":
    run_case(find_faults)
