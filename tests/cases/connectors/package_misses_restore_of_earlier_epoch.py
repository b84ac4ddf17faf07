"""After a restore that drops a client's verified block, reads must raise `LogDivergedError` and submissions continue.

The trigger is that the lost blocks include an epoch change, here a new key of one sequencer. With --control, the
backup is taken after that change, and before the client's payment. The Python client keeps running.
"""

import logging

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, run_json, start_cluster, submit_transfer


def find_faults():
    logging.getLogger("attestlog").setLevel(logging.ERROR)
    with start_cluster("--stakes=4,3,3,3") as status:
        genesis, faults = attestlog.Genesis.load_file("cluster/genesis.json"), []
        client = attestlog.Client(
            genesis, gateway_urls=[status["gateway_url"]], gateway_token=status["token"], timeout=30
        )
        submit_transfer(1)
        if not IS_CONTROL:
            run_command("backup", "verifier-0", "--output=backup")
        run_command("cluster", "rekey", "sequencer-1")
        if IS_CONTROL:
            run_command("backup", "verifier-0", "--output=backup")
        follower = client.follow_log(client.submit_operation(attestlog.create_transfer(1, 2, 500)).entry.position)
        next(follower)
        restore_cluster(status)
        for _ in range(8):
            submit_transfer(7)
        for name, read in [("read_account", lambda: client.read_account(2)), ("the follower", lambda: next(follower))]:
            try:
                faults.append(f"{name} returned {read()}")
            except attestlog.LogDivergedError:
                pass
            except attestlog.UnavailableError as error:
                faults.append(f"{name} raised {error!r}, expected LogDivergedError")
        outcome = client.submit_operation(attestlog.create_transfer(3, 4, 11))
        if outcome.status is not attestlog.Status.COMMITTED:
            balance = run_json("balance", "4")["balance"]
            faults.append(f"a new payment of 11 is {outcome.status} ({outcome.detail}), and the payee has {balance}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
