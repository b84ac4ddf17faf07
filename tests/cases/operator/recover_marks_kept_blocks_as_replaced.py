"""Blocks that the log keeps must not count as replaced because a first `recover` did not consult their holder.

Trigger: the verifiers are restored, and verifier-0 is recovered `--without` sequencer-0. That machine returns before
any verifier starts, so the operator repeats `recover` with it, and no block is replaced. observer-0, which alone keeps
the whole log, returns after the others have pruned its final height. `--control` leaves out the first `recover`.
"""

import shutil
import signal
import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

OBSERVER, SEQUENCER = "observer-0", "sequencer-0"


def find_faults():
    with create_cluster(4, 1, 1, SHORT_WINDOW_OPTIONS) as cluster:
        others = [name for name in cluster.nodes if name != OBSERVER]
        for name in others:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        early_payment = cluster.commit_transfer()
        cluster.run_command("backup", "verifier-0", "--output=backup")
        time.sleep(1)
        payment = cluster.commit_transfer(5, 6, amount="777")
        time.sleep(2)
        cluster.stop_process(OBSERVER)
        time.sleep(1)
        cluster.stop_all(signal.SIGKILL)
        for name in cluster.verifiers:
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.run_command("restore", name, "--input=backup")
        options = ["--accept-risk", "--last-view=60", f"--without={OBSERVER}"]
        if not IS_CONTROL:
            cluster.run_command("recover", "verifier-0", *options, f"--without={SEQUENCER}")
        for name in cluster.verifiers:
            cluster.run_command("recover", name, *options)
        for name in [SEQUENCER, *cluster.verifiers, "gateway"]:
            cluster.start_process(name)
        cluster.wait_until_ready([*others, "gateway"])
        cluster.commit_transfer()
        wait_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 5, "the log lost the payment")
        cluster.wait_until_pruned(others, payment["height"] + 30)
        # The restart empties the caches of recent blocks, as a longer outage would.
        cluster.stop_all()
        for name in [*others, "gateway"]:
            cluster.start_process(name)
        cluster.wait_until_ready([*others, "gateway"])
        cluster.start_process(OBSERVER)
        if poll_until(lambda: cluster.get_transfer_status(early_payment["id"]) == "committed", 20):
            return []
        print(cluster.get_status(OBSERVER).get("problems"))
        return [
            f"no block was replaced, but a payment on {OBSERVER} is {cluster.get_transfer_status(early_payment['id'])}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
