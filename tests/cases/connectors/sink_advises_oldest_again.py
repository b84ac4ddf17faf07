"""`sink --from oldest` into a newly created server must start, or name a remedy other than `--from oldest`.

The trigger is an earlier `--from oldest` run into a since deleted server at the same address, whose first position
retention has pruned. With --control the earlier server has another port.
"""

import os
import shutil
import tempfile

from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    run_command,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)
from sink_restarts_from_now_after_failover import PORTS, run_postgres, start_server

REQUIREMENTS = ["root", "postgres"]


def run_sink_into_new_server(name, start="oldest"):
    with tempfile.TemporaryDirectory() as directory:
        if os.geteuid() == 0:
            shutil.chown(directory, "postgres")
        run_postgres(directory, "initdb", "-Atrust", "-Upostgres", "-N", name)
        start_server(directory, name)
        try:
            url = f"postgresql://postgres@127.0.0.1:{PORTS[name]}/postgres"
            return run_command("sink", "--once", f"--from={start}", f"--database={url}", check=False)
        finally:
            run_postgres(directory, "pg_ctl", "stop", "-D", name, "-mimmediate", check=False)


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW, accounts="--accounts=1000") as status:
        height = submit_transfer(1)["height"]
        assert run_sink_into_new_server("standby" if IS_CONTROL else "primary").returncode == 0
        names = [node["name"] for node in status["nodes"]]
        enable_retention(names)
        run_command("bench", "--rate=1000", "--duration=8s")
        wait_for_pruning(status, names, height)
        faults = []
        result = run_sink_into_new_server("primary")
        error = result.stderr.strip().rpartition("\n")[2]
        if result.returncode and "delete sink-starts" not in error:
            faults.append(f"`sink --from oldest` failed with: {error}")
        run_command("cluster", "down")
        result = run_sink_into_new_server("primary", "now")
        if "delete sink-starts" in result.stderr:
            faults.append(f"an outage gave the advice for a pruned start: {result.stderr.splitlines()[-1]}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
