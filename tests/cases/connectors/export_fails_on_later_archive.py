"""`export transfers --archive` must read a period that the archive holds.

The trigger is an `archive_directory` that was configured after the first pruning, so the archive does not begin at
height 1. `--control` configures it from the start.
"""

from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    run_command,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)

NODE = "verifier-0"


def enable_archive():
    path = Path("cluster/nodes", NODE, "node.toml")
    path.write_text('archive_directory = "../archive"\n' + path.read_text())


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"]]
        if IS_CONTROL:
            enable_archive()
        enable_retention(names)
        if not IS_CONTROL:
            wait_for_pruning(status, names, 1)
            enable_archive()
            run_command("cluster", "stop", NODE)
            run_command("cluster", "up")
        heights = [submit_transfer(1)["height"] for _ in range(3)]
        wait_for_pruning(status, [NODE], heights[-1])
        period = [f"--from=height:{heights[0]}", f"--to=height:{heights[-1]}"]
        result = run_command("export", "transfers", "--archive=archive", *period, "--output=day.csv", check=False)
    return [f"the export of heights {heights} failed: {result.stderr.strip()}"] if result.returncode else []


if __name__ == "__main__":
    run_case(find_faults)
