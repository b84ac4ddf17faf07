"""`renew` from a node that has pruned the height must not call the receipt of a dropped block still valid.

A restore has dropped the payment. Every node runs, and the observer holds the block that replaced it. The source
is a verifier with `retention`. With `--control` it is the observer.
"""

import json
from pathlib import Path

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    restore_cluster,
    run_command,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)

SOURCE = "observer-0" if IS_CONTROL else "verifier-0"


def find_faults():
    with start_cluster("--stakes=4,3,3,3", *SHORT_ID_WINDOW) as status:
        urls = {node["name"]: node["url"] for node in status["nodes"]}
        genesis = attestlog.Genesis.load_file("cluster/genesis.json")
        servers = {"gateway_urls": [status["gateway_url"]], "gateway_token": status["token"]}
        submit_transfer(1)
        run_command("backup", "verifier-0", "--output=backup")
        payer = attestlog.Client(genesis, **servers)
        # A stall of 2 s lets the id expire.
        while (outcome := payer.submit_operation(attestlog.create_transfer(1, 2, 500))).status == "expired":
            pass
        Path("receipts").write_text(outcome.receipt.hex())
        restore_cluster(status)
        names = [name for name in urls if name != "observer-0"]
        enable_retention(names)
        client = attestlog.Client(genesis, **servers)
        # Nodes keep their last 512 blocks in memory.
        while client.verified_height < outcome.entry.height + 700:
            client.submit_operations([attestlog.create_transfer(3, 4, 1) for _ in range(10)])
        wait_for_pruning(status, names, outcome.entry.height + 100)
        Path("token").touch(0o600)
        Path("token").write_text(status["token"])

        def renew_receipt(*options):
            arguments = ["renew", "receipt", "receipts", "--output=renewed", "--json", *options]
            return json.loads(run_command(*arguments, directory=None, check=False).stdout)

        assert renew_receipt("--dir=cluster")["invalid_count"] == 1
        sources = {
            "--node": ["--dir=cluster", f"--node={SOURCE}"],
            "--url": ["--genesis=cluster/genesis.json", "--token-file=token", f"--url={urls[SOURCE]}"],
        }
        return [
            f"`renew {name}` of {SOURCE} calls the receipt still valid, and `renew --dir` invalid"
            for name, options in sources.items()
            if renew_receipt(*options)["still_valid_count"]
        ]


if __name__ == "__main__":
    run_case(find_faults)
