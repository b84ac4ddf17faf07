"""A follower of the client packages must resume from its cursor while the nodes hold every undelivered entry.

The log has no entry for one retention period, so the nodes prune the block of the last delivered entry. A new follower
then resumes from the stored cursor. With --control, the nodes have no retention.
"""

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import (
    SHORT_ID_WINDOW,
    enable_retention,
    run_command,
    start_cluster,
    submit_transfer,
    wait_for_pruning,
)


def find_faults():
    with start_cluster(*SHORT_ID_WINDOW) as status:
        names = [node["name"] for node in status["nodes"]]
        if not IS_CONTROL:
            enable_retention(names)
        client = attestlog.Client(
            attestlog.Genesis.load_file("cluster/genesis.json"),
            gateway_urls=[status["gateway_url"]],
            gateway_token=status["token"],
            timeout=5,
        )
        height = submit_transfer(1)["height"]
        follower = client.follow_log(0)
        next(follower)
        if not IS_CONTROL:
            wait_for_pruning(status, names, height)
        # A restart drops the nodes' caches of recent blocks.
        run_command("cluster", "down", "--grace-period=1s")
        run_command("cluster", "up")
        expected_position = submit_transfer(2)["position"]
        resumed = client.follow_log(cursor=attestlog.Cursor.deserialize(follower.cursor.serialize()))
        if next(client.follow_log(expected_position)).position != expected_position:
            raise RuntimeError(f"the nodes do not serve position {expected_position}")
        try:
            position = next(resumed).position
        except attestlog.UnavailableError as error:
            return [f"the nodes hold the next position, {expected_position}, but the resumed follower fails: {error}"]
        return [] if position == expected_position else [f"got position {position}, expected {expected_position}"]


if __name__ == "__main__":
    run_case(find_faults)
