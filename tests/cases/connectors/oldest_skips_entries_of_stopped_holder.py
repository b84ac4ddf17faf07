"""`--from oldest` must start at the first entry that a node still holds, or wait or fail.

Only the observer keeps the whole log. The trigger is that it is restarting when the feed first runs.
`--control` leaves it running.
"""

from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    read_positions,
    run_command,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)

OBSERVER = "observer-0"


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"] if node["name"] != OBSERVER]
        enable_retention(names)
        heights = [submit_transfer(1)["height"] for _ in range(5)]
        wait_for_pruning(status, names, heights[-1])
        submit_transfer(1)
        if not IS_CONTROL:
            run_command("cluster", "stop", OBSERVER)
        arguments = ["feed", "--from=oldest", "--output=feed.jsonl", "--once"]
        result = run_command(*arguments, check=False)
        print(f"first run: status {result.returncode}, standard error {result.stderr.strip()!r}")
        run_command("cluster", "up")
        run_command(*arguments)
        positions = read_positions("feed.jsonl")
    return [] if positions == list(range(6)) else [f"the feed has the positions {positions}, expected 0 to 5"]


if __name__ == "__main__":
    run_case(find_faults)
