"""After a restore that drops most keys, a client with the earlier `epochs.bin` and the new checkpoint must pay.

With --control the client has no `epochs.bin`.
"""

import logging
import shutil

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, run_json, start_cluster, submit_transfer


def find_faults():
    logging.getLogger("attestlog").setLevel(logging.ERROR)
    with start_cluster("--stakes=4,3,3,3") as status:
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        run_command("cluster", "rekey", "verifier-0", "verifier-1", "verifier-2")
        for name in ["genesis.json"] if IS_CONTROL else ["genesis.json", "epochs.bin"]:
            shutil.copy(f"cluster/{name}", name)
        restore_cluster(status)
        client = attestlog.Client(
            attestlog.Genesis.load_file("genesis.json"),
            gateway_urls=[status["gateway_url"]],
            gateway_token=status["token"],
            checkpoint=run_json("epoch", "status")["checkpoint"],
        )
        outcome = client.submit_operation(attestlog.create_transfer(3, 4, 11), timeout=30)
        return [] if outcome.status is attestlog.Status.COMMITTED else [f"a new payment is {outcome.status}"]


if __name__ == "__main__":
    run_case(find_faults)
