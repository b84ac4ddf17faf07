"""The retry of a key whose first block is pruned everywhere must be `unknown` in every client, not PENDING for ever.

With --control, the nodes have no `retention`.
"""

import pathlib
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, run_command, send_request, start_cluster
from retention_settings import format_retention

RETENTION_SETTINGS = format_retention("1s") + "tuning.snapshot_interval_entries = 100\n"
PRUNING_TIMEOUT_SECONDS = 90


def restart_cluster():
    run_command("cluster", "down")
    run_command("cluster", "up")


def prune_history(status, client, height):
    from attestlog import create_transfer

    for path in pathlib.Path("cluster/nodes").glob("*/node.toml"):
        path.write_text(RETENTION_SETTINGS + path.read_text())
    restart_cluster()
    deadline = time.monotonic() + PRUNING_TIMEOUT_SECONDS
    for node in status["nodes"]:
        while send_request(node["url"], "/v1/status", status["token"])[1].get("history_start_height", 0) <= height:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{node['name']} did not prune height {height}")
            client.submit_operations([create_transfer(5, 6, 1) for _ in range(20)])
            time.sleep(0.1)


def find_faults(is_control):
    from attestlog import create_transfer

    with start_cluster("--id-window-after=3s", "--id-window-before=1s") as status:
        client = create_client(status, timeout=4)
        height = client.submit_operation(create_transfer(1, 2, 100), idempotency_key="order-17").entry.height
        if not is_control:
            prune_history(status, client, height)
        restart_cluster()  # Empties the nodes' caches of blocks.
        body = {"transfers": [{"debit": "1", "credit": "2", "amount": "100"}]}
        reply = send_request(
            status["gateway_url"], "/v1/transfers", status["token"], body, {"Idempotency-Key": "order-17"}
        )
        outcomes = [client.submit_operation(create_transfer(1, 2, 100), idempotency_key="order-17") for _ in range(3)]
    expected = reply[1]["results"][0]["status"]
    if outcomes[-1].status != expected:
        return [f"the JSON API says {expected}, and the client {outcomes[-1].status} ({outcomes[-1].detail})"]
    return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
