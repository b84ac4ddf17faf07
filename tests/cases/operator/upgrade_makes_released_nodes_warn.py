"""A rolling upgrade must not fill the logs of the nodes that still run 0.2.0 with warnings.

Trigger: verifier-0 restarts with the new binary, whose messages that release cannot decode. With `--control` it
restarts with 0.2.0.
"""

from case_support import BINARY, IS_CONTROL, find_binary, poll_until, run_case
from operator_support import start_cluster

IS_EXPECTED_TO_FAIL = True
REQUIREMENTS = ["release-0.2.0"]
RELEASED_BINARY = find_binary("ATTESTLOG_BIN_CF09303")
MAX_WARNING_COUNT = 5


def find_faults():
    with start_cluster(binary=RELEASED_BINARY, sequencers=1, observers=0) as cluster:
        cluster.stop_nodes(["verifier-0"])
        cluster.run_command("cluster", "start", "verifier-0", binary=RELEASED_BINARY if IS_CONTROL else BINARY)
        path = cluster.path / "nodes/sequencer-0/output.log"
        if poll_until(lambda: path.read_text().count("dropped a frame") > MAX_WARNING_COUNT, 30):
            return [f"sequencer-0 has logged over {MAX_WARNING_COUNT} warnings about dropped frames"]
        return []


if __name__ == "__main__":
    run_case(find_faults)
