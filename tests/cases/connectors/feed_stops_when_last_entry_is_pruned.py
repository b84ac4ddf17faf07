"""The feed must continue while a node holds its next entries.

The feed follows the log throughout. The trigger is that retention prunes the block of its last line during a quiet
period, before a restart. `--control` restarts it at once.
"""

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    read_positions,
    run_command,
    start_cluster,
    start_command,
    submit_transfer,
    wait_for_pruning,
)


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"]]
        enable_retention(names)
        with start_command("feed", "--output=feed.jsonl") as feed:
            height = submit_transfer(1)["height"]
            wait_until(lambda: read_positions("feed.jsonl"), 30, "the feed has the entry")
            if not IS_CONTROL:
                wait_for_pruning(status, names, height)
            feed.terminate()
            feed.wait(30)
        # A restart drops the nodes' caches of recent blocks.
        run_command("cluster", "down", "--grace-period=1s")
        run_command("cluster", "up")
        submit_transfer(2)
        result = run_command("feed", "--output=feed.jsonl", "--once", check=False)
        positions = read_positions("feed.jsonl")
    return [] if positions == [0, 1] else [f"the feed stopped at {positions}: {result.stderr.strip()}"]


if __name__ == "__main__":
    run_case(find_faults)
