"""An observer that returns with a replaced log must stop serving it, and must not keep the gateway from paying.

Trigger: after a restore, observer-0 starts on its earlier disk, which is ahead of the new log. With `--control` it
starts on an empty disk.
"""

from case_support import poll_until, run_case
from operator_support import start_cluster
from replaced_log_support import list_problem_kinds, read_balance, restore_without_node

RETURNING_NODE = "observer-0"


def find_faults():
    with start_cluster("--stakes=3,2,2,2") as cluster:
        _, expected_balance = restore_without_node(cluster, RETURNING_NODE)
        cluster.run_command("cluster", "start", RETURNING_NODE, check=False)
        faults = []
        if poll_until(lambda: read_balance(cluster, RETURNING_NODE) not in (None, expected_balance), 8):
            for query in ["", "?fresh=true"]:
                _, account = cluster.send_request(RETURNING_NODE, f"/v1/accounts/6{query}")
                if account.get("balance") not in (None, expected_balance):
                    faults.append(
                        f"{RETURNING_NODE} answers /v1/accounts/6{query} with {account['balance']} "
                        f"instead of {expected_balance}"
                    )
        # The documented response to `log_changed`.
        cluster.run_command("cluster", "stop", "gateway", "--grace-period=1s")
        cluster.start_nodes(["gateway"])
        poll_until(lambda: "log_changed" in list_problem_kinds(cluster, "gateway"), 5)
        if not cluster.can_commit(10):
            faults.append(f"the restarted gateway refuses payments with {list_problem_kinds(cluster, 'gateway')}")
        print(cluster.describe_nodes())
        return faults


if __name__ == "__main__":
    run_case(find_faults)
