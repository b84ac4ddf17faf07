"""A running gateway must keep paying when an observer returns with a disk that a restore has replaced.

The trigger is that the lost blocks include a change of one stake. With --control they include no epoch change.
The observer has its own directory, as on another machine, and reaches every peer.
"""

import shutil
import time
from pathlib import Path

from case_support import IS_CONTROL, create_id, run_case
from connectors_support import run_command, send_request, start_cluster, start_command, submit_transfer

NEEDS_IDLE_CORES = True

OBSERVER = "observer-0"


def submit_payment(status):
    """Returns the status of a new transfer, or the error's detail."""
    body = {"transfers": [{"id": create_id(), "debit": "3", "credit": "4", "amount": "7"}]}
    status_code, reply = send_request(status["gateway_url"], "/v1/transfers", status["token"], body)
    return reply["results"][0]["status"] if status_code == 200 else f"{status_code}: {reply['detail'][:110]}"


def restore_without_observer(status):
    run_command("cluster", "down", "--grace-period=1s")
    shutil.copytree("cluster", "site", ignore=shutil.ignore_patterns("verifier-*", "sequencer-*", "*.pid"))
    shutil.rmtree(Path("cluster/data", OBSERVER))
    Path("cluster/epochs.bin").unlink(missing_ok=True)
    names = [node["name"] for node in status["nodes"] if node["name"] != OBSERVER]
    for name in names:
        shutil.rmtree(Path("cluster/data", name))
        run_command("restore", name, "--input=backup")
    run_command("recover", "--accept-risk", f"--without={OBSERVER}")
    for name in [*names, "gateway"]:
        run_command("cluster", "start", name)


def find_faults():
    with start_cluster("--stakes=4,3,3,3") as status:
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        if not IS_CONTROL:
            run_command("epoch", "propose", "--stake=verifier-0=3", "--output=proposal.json")
            run_command("epoch", "approve", "proposal.json", "--output=approval.json")
            run_command("epoch", "submit", "proposal.json", "approval.json")
        submit_transfer(500)
        time.sleep(1)
        restore_without_observer(status)
        time.sleep(5)
        assert submit_payment(status) == "committed"
        with start_command("node", "--name", OBSERVER, directory="site") as observer:
            time.sleep(8)
            results = {"after the observer returned": submit_payment(status)}
            print("exit status of the observer:", observer.poll())
        run_command("cluster", "stop", "gateway", "--grace-period=1s")
        run_command("cluster", "start", "gateway", check=False)
        time.sleep(2)
        results["after the observer stopped and the gateway restarted"] = submit_payment(status)
        return [f"a payment {when} got {result}" for when, result in results.items() if result != "committed"]


if __name__ == "__main__":
    run_case(find_faults)
