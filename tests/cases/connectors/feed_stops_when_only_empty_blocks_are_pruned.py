"""A feed must continue while every node holds its next entries. The sink shares this code.

The trigger is that the feed is stopped during a period without entries that is longer than the retention, so that only
empty blocks after its cursor are pruned. With --control it runs during that period.
"""

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    read_positions,
    run_command,
    run_json,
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
            submit_transfer(1)
            wait_until(lambda: read_positions("feed.jsonl"), 30, "the feed has the entry")
            if not IS_CONTROL:
                feed.terminate()
                feed.wait(30)
            wait_for_pruning(status, names, run_json("balance", "1")["height"] + 2)
            feed.terminate()
            feed.wait(30)
        # A restart drops the nodes' caches of recent blocks.
        run_command("cluster", "down", "--grace-period=1s")
        run_command("cluster", "up")
        submit_transfer(2)
        result = run_command("feed", "--output=feed.jsonl", "--once", check=False)
        positions = read_positions("feed.jsonl")
        assert run_command("feed", "--from=1", "--once").stdout, "a node holds position 1"
    return [] if positions == [0, 1] else [f"the feed stopped at {positions}: {result.stderr.strip()}"]


if __name__ == "__main__":
    run_case(find_faults)
