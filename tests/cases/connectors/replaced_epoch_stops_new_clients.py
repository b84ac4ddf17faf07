"""Clients that start after a restore must use the new log, also if the lost blocks include an epoch change.

The trigger is one honest observer that still runs with the replaced log and reaches no peer. --control stops it.
Every `epochs.bin` is deleted before the restore. So that no race decides, `compare` asks every node for its epochs
before the gateway starts, and the package reaches the observer through a proxy that hides its stale head.
"""

import logging
import uuid
from pathlib import Path

import attestlog
import isolated_observer_support as support
from case_support import create_id, poll_until, run_case
from connectors_support import run_command, send_request, submit_transfer

NEEDS_IDLE_CORES = True

cut_peer_links = support.cut_peer_links


def change_epoch_before_lost_payment(amount):
    if amount == support.LOST_AMOUNT:
        run_command("epoch", "propose", "--stake=verifier-0=3", "--output=proposal.json")
        run_command("epoch", "approve", "proposal.json", "--output=approval.json")
        run_command("epoch", "submit", "proposal.json", "approval.json")
    return submit_transfer(amount)


def list_epoch_proof_files():
    """An epoch proof names the members, and a recovery proof does not."""
    return [str(path) for path in Path("cluster").rglob("epochs.bin") if b"verifier-0" in path.read_bytes()]


def delete_epoch_files():
    assert list_epoch_proof_files()
    for path in list(Path("cluster").rglob("epochs.bin")):
        path.unlink()


def cut_links_and_delete_epoch_files():
    cut_peer_links()
    delete_epoch_files()


def find_faults():
    logging.getLogger("attestlog").setLevel(logging.ERROR)
    support.submit_transfer, support.cut_peer_links = change_epoch_before_lost_payment, cut_links_and_delete_epoch_files
    with support.start_restored_cluster() as (status, lost_payment):
        genesis, token, faults = attestlog.Genesis.load_file("cluster/genesis.json"), status["token"], []
        with support.start_head_hiding_proxy(support.get_url(status, support.OBSERVER)) as proxy_url:
            urls = [proxy_url, *(support.get_url(status, f"verifier-{index}") for index in range(4))]
            client = attestlog.Client(genesis, node_urls=urls, node_token=token)
            [outcome] = client.look_up_outcomes([uuid.UUID(lost_payment["id"])])
        if outcome.status is attestlog.Status.COMMITTED or not client.checkpoint.startswith("0:"):
            faults.append(f"a new package calls the dropped payment {outcome.status}, at {client.checkpoint}")
        run_command("compare", check=False)
        if paths := list_epoch_proof_files():
            faults.append(f"the dropped epoch is stored in {paths}")
        if (result := run_command("balance", "2", check=False)).returncode:
            faults.append(f"`balance` failed: {result.stderr.splitlines()[-1][:110]}")
        run_command("cluster", "start", "gateway", check=False)
        poll_until(lambda: send_request(status["gateway_url"], "/health/ready", token)[0] != 200, 4)
        body = {"transfers": [{"id": create_id(), "debit": "3", "credit": "4", "amount": "7"}]}
        status_code, reply = send_request(status["gateway_url"], "/v1/transfers", token, body)
        if status_code != 200 or reply["results"][0]["status"] != "committed":
            faults.append(f"a payment through a new gateway got {status_code}: {str(reply.get('detail', reply))[:90]}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
