"""One node that returns with a replaced log must not make the running nodes discard their own final state.

Trigger: after a restore, verifier-3 starts on its earlier disk, more than `max_replay_entries` ahead of the new log.
With `--control` it starts on an empty disk.
"""

from case_support import poll_until, run_case
from operator_support import start_cluster
from replaced_log_support import list_problem_kinds, read_balance, restore_without_node

RETURNING_NODE = "verifier-3"


def find_faults():
    with start_cluster("--stakes=3,2,2,2") as cluster:
        payment, expected_balance = restore_without_node(cluster, RETURNING_NODE, "max_replay_entries = 5000\n")
        names = [name for name in cluster.list_nodes() if name != RETURNING_NODE]
        paths = {name: cluster.path / "nodes" / name / "output.log" for name in names}
        cluster.run_command("cluster", "start", RETURNING_NODE, check=False)

        def list_wrong_balances():
            balances = {name: read_balance(cluster, name) for name in names}
            return [
                f"{name} serves the balance {balance} instead of {expected_balance}, "
                f"with the problems {list_problem_kinds(cluster, name)}"
                for name, balance in balances.items()
                if balance not in (None, expected_balance)
            ]

        def list_panicked_nodes():
            return [name for name in names if "panicked" in paths[name].read_text()]

        poll_until(lambda: len(list_wrong_balances() + list_panicked_nodes()) >= len(names), 10)
        panicked_nodes = list_panicked_nodes()
        # As `Restart=always` of the systemd unit does.
        cluster.start_nodes(panicked_nodes)
        faults = poll_until(list_wrong_balances, 3) or []
        print(f"acknowledged after the restore: {payment}\n{cluster.describe_nodes()}")
        return faults + [f"{name} panicked" for name in panicked_nodes]


if __name__ == "__main__":
    run_case(find_faults)
