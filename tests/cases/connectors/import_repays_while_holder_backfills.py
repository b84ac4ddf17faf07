"""An import must refuse while the only node that can tell whether 0.1.0 paid its rows is downloading those blocks.

The payroll's journal and results are lost, as in import_repays_while_holder_is_down. The other nodes have moved the
blocks to their archives. The trigger is that the import runs during the backfill of the observer, whose disk was
replaced. With --control, it runs after the backfill.
"""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, create_id, find_binary, run_case, run_program, wait_until
from connectors_support import SHORT_ID_WINDOW, run_command, run_json, send_request, wait_for_pruning

REQUIREMENTS = ["release-0.1.0"]
HOLDER = "observer-0"
IMPORT_ARGUMENTS = ["import", "transfers", "payroll.csv"]


def run_previous_release(*arguments):
    run_program([find_binary("ATTESTLOG_BIN_69484EF"), *arguments, "--dir=cluster"])


def prepend_settings(name, text):
    path = Path("cluster/nodes", name, "node.toml")
    path.write_text(text + path.read_text())


def run_scenario():
    topology = ["--verifiers=4", "--sequencers=2", "--observers=1", "--accounts=20"]
    run_previous_release("cluster", "up", *topology, f"--base-port={BASE_PORT}", *SHORT_ID_WINDOW)
    Path("payroll.csv").write_text("debit,credit,amount\n1,2,5000\n")
    run_previous_release(*IMPORT_ARGUMENTS)
    run_previous_release("cluster", "down")
    os.remove("payroll.csv.journal")
    os.remove("payroll.csv.results.csv")
    status = run_json("cluster", "up")
    token, holder_url = status["token"], status["nodes"][-1]["url"]
    names = [node["name"] for node in status["nodes"] if node["name"] != HOLDER]
    run_command("transfer", "--debit=5", "--credit=6", "--amount=1")
    run_command("cluster", "down", "--grace-period=1s")
    for name in names:
        settings = f'retention = "1s"\narchive_directory = "archive/{name}"\n'
        prepend_settings(name, settings + "tuning.snapshot_interval_entries = 500\n")
    # Stands in for a log of terabytes.
    prepend_settings(HOLDER, "tuning.backfill_bytes_per_second = 200000\n")
    run_command("cluster", "up")
    for _ in range(600):
        transfers = [{"id": create_id(), "debit": "5", "credit": "6", "amount": "1"} for _ in range(40)]
        reply = send_request(status["gateway_url"], "/v1/transfers", token, {"transfers": transfers})[1]
    wait_for_pruning(status, names, reply["results"][0]["height"])
    run_command("cluster", "stop", HOLDER)
    shutil.rmtree(Path("cluster/data", HOLDER))
    run_command("cluster", "start", HOLDER)

    def is_backfilled():
        return send_request(holder_url, "/v1/log?from=0&limit=1", token)[0] == 200

    wait_until(lambda: send_request(holder_url, "/v1/accounts/1", token)[0] == 200, 60, "the observer has a state")
    if IS_CONTROL:
        wait_until(is_backfilled, 120, "the backfill ends")
    result = run_command(*IMPORT_ARGUMENTS, check=False)
    print(f"second import: status {result.returncode}: {result.stderr.strip()[:300]}")
    wait_until(is_backfilled, 120, "the backfill ends")
    paid_amount = int(run_json("balance", 2)["balance"]) - 1_000_000
    return [] if paid_amount == 5000 else [f"account 2 received {paid_amount}, expected 5000"]


def find_faults():
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        try:
            return run_scenario()
        finally:
            run_command("cluster", "down", "--grace-period=1s", check=False)


if __name__ == "__main__":
    run_case(find_faults)
