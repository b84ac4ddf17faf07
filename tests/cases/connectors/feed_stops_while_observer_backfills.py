"""A feed must wait for entries that an observer is downloading again, and `--from oldest` must not skip them.

The other nodes have moved the first entries to an archive. The trigger is that the observer's disk is replaced, and
the feeds start during its backfill. With --control, they start after it.
"""

import shutil
import subprocess
import time
from pathlib import Path

import attestlog
from case_support import IS_CONTROL, poll_until, run_case, wait_until
from connectors_support import (
    SHORT_ID_WINDOW,
    read_positions,
    run_command,
    send_request,
    start_cluster,
    start_command,
    wait_for_pruning,
)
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
        with (
            start_command("feed", "--output=first.jsonl", stderr=subprocess.PIPE, text=True) as feed,
            start_command("feed", "--output=oldest.jsonl", "--from=oldest"),
        ):
            start_time = time.monotonic()
            wait_until(is_backfilled, 120, "the backfill ends")
            print(f"the observer served position 0 after {time.monotonic() - start_time:.1f} s")
            poll_until(lambda: feed.poll() is not None or read_positions("first.jsonl"), 10)
            faults = [f"the feed exited: {feed.stderr.read().strip()}"] if feed.poll() is not None else []
            client.submit_operation(attestlog.create_transfer(3, 4, 1))
            if position := wait_until(lambda: read_positions("oldest.jsonl"), 20, "the feed writes")[0]:
                faults.append(f"--from oldest began at position {position}, expected 0")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
