"""A committed id must not get the final status `unknown` while an observer is downloading its block again.

The other nodes have moved the block to an archive. The trigger is that the observer's disk is replaced, and the
gateway is asked during its backfill. With --control, it is asked after the backfill.
"""

import shutil
from pathlib import Path

import attestlog
from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import SHORT_ID_WINDOW, run_command, send_request, start_cluster, wait_for_pruning
from retention_settings import format_archives, format_retention


def prepend_settings(name, text):
    path = Path("cluster/nodes", name, "node.toml")
    path.write_text(text + path.read_text())


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        token, observer_url = status["token"], status["nodes"][-1]["url"]
        names = [node["name"] for node in status["nodes"][:-1]]
        run_command("cluster", "down", "--grace-period=1s")
        for name in names:
            settings = format_retention("1s", ["archive"], is_writer=name == names[0])
            prepend_settings(name, settings + "tuning.snapshot_interval_entries = 500\n")
        # Stands in for a log of terabytes.
        prepend_settings("observer-0", format_archives(["archive"]) + "tuning.backfill_bytes_per_second = 200000\n")
        run_command("cluster", "up")
        client = attestlog.Client(
            attestlog.Genesis.load_file("cluster/genesis.json"),
            gateway_urls=[status["gateway_url"]],
            gateway_token=token,
        )
        payment_id = client.submit_operation(attestlog.create_transfer(1, 2, 500)).id
        # Nodes keep their last 512 blocks in memory.
        while client.verified_height < 900:
            client.submit_operations([attestlog.create_transfer(3, 4, 1) for _ in range(40)])
        wait_for_pruning(status, names, 900)
        run_command("cluster", "stop", "observer-0")
        shutil.rmtree("cluster/data/observer-0")
        run_command("cluster", "start", "observer-0")

        def is_backfilled():
            return send_request(observer_url, "/v1/log?from=0&limit=1", token)[0] == 200

        wait_until(
            lambda: send_request(observer_url, "/v1/accounts/1", token)[0] == 200, 60, "the observer has a state"
        )
        if IS_CONTROL:
            wait_until(is_backfilled, 120, "the backfill ends")
        statuses = []

        def is_committed():
            reply = send_request(status["gateway_url"], f"/v1/transfers/{payment_id}", token)
            statuses.append(reply[1]["status"])
            return statuses[-1] == "committed"

        wait_until(is_committed, 120, "the payment is found")
        return [f"the lookups gave {list(dict.fromkeys(statuses))}"] if "unknown" in statuses else []


if __name__ == "__main__":
    run_case(find_faults)
