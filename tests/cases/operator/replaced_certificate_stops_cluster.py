"""After a node with a replaced log is emptied, the restored cluster must resume with its own payments.

Trigger: after a restore, verifier-3 (stake 2 of 9) runs for up to 5 s on its earlier disk, which is ahead of the new
log. The operator empties it, as docs/protocol.md says, restarts every node, and runs `recover` if the log has stopped.
With `--control` it is empty from the start.
"""

from case_support import poll_until, run_case
from operator_support import start_cluster
from replaced_log_support import list_problem_kinds, read_balance, restore_without_node

RETURNING_NODE = "verifier-3"


def find_faults():
    with start_cluster("--stakes=3,2,2,2") as cluster:
        _, expected_balance = restore_without_node(cluster, RETURNING_NODE)
        verifiers = [name for name in cluster.list_nodes("verifier") if name != RETURNING_NODE]
        cluster.run_command("cluster", "start", RETURNING_NODE, check=False)
        poll_until(lambda: all("fork" in list_problem_kinds(cluster, name) for name in cluster.list_nodes()), 5)
        cluster.run_command("cluster", "down", "--grace-period=2s")
        cluster.wipe_nodes([RETURNING_NODE])
        cluster.start_nodes([*cluster.list_nodes(), "gateway"])
        errors = []
        if not cluster.can_commit(10):
            for name in verifiers:
                cluster.stop_nodes([name])
                result = cluster.run_command("recover", name, "--accept-risk", check=False)
                cluster.start_nodes([name])
                if result.returncode:
                    errors.append(result.stderr.strip().splitlines()[-1])
                    break
            if not cluster.can_commit(5 if errors else 30):
                print(cluster.describe_nodes())
                return [f"no payment commits although no disk holds the replaced log; recover says: {errors}"]
        balance = poll_until(lambda: read_balance(cluster, "gateway"), 10)
        return [] if balance == expected_balance else [f"the balance is {balance} instead of {expected_balance}"]


if __name__ == "__main__":
    run_case(find_faults)
