"""A node that is restored from a backup of a replaced log must not serve its blocks, or count as a holder of the new
ones.

Trigger: a disaster recovery uses the first of two backups. Later, two verifiers are restored from the second one, each
after the previous one is ready. `--control` restores them from the first.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import Load, start_cluster

RESTORED_NODES = ["verifier-3", "verifier-2"]
MAX_ATTEMPT_COUNT = 10


def find_faults():
    with start_cluster("--id-window-after=4s", "--id-window-before=1s") as cluster:
        cluster.write_settings(cluster.list_nodes(), "[tuning]\nmax_replay_entries = 5000\n")
        cluster.submit_transfer()
        cluster.run_command("backup", "observer-0", "--output=first")
        replaced = cluster.submit_transfer(500)
        time.sleep(8)
        cluster.run_command("backup", "observer-0", "--output=second")
        cluster.restore_cluster("first")
        payment = wait_until(
            lambda: (result := cluster.submit_transfer(700))["status"] == "committed" and result, 30, "no payment"
        )
        with Load(cluster):
            time.sleep(15)
        # The first replayed block, which exposes the fork, races with the start of the state sync.
        for name in RESTORED_NODES:
            for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
                cluster.stop_nodes([name])
                cluster.wipe_nodes([name])
                if (
                    cluster.run_command(
                        "restore", name, "--input", "first" if IS_CONTROL else "second", check=IS_CONTROL
                    ).returncode
                    != 0
                ):
                    return []
                cluster.run_command("cluster", "start", name, check=IS_CONTROL)
                poll_until(
                    lambda: (
                        (status := cluster.get_status(name)).get("ready") or "conflict" in str(status.get("problem"))
                    ),
                    8,
                )
                if cluster.get_status(name).get("ready"):
                    print(f"{name} is ready after restore number {attempt}")
                    break
            else:
                if "conflict" not in str(problem := cluster.get_status(name).get("problem")):
                    return [f"{name} is neither ready nor reports a fork: {problem}"]
                break
        time.sleep(8)
        print(cluster.describe_nodes())
        print("compare exited with", cluster.run_command("compare", check=False).returncode)
        faults = []
        for name in [RESTORED_NODES[0], "gateway"]:

            def read_statuses(it):
                return {cluster.send_request(name, f"/v1/transfers/{it['id']}")[1].get("status") for _ in range(20)}

            if "committed" in read_statuses(replaced):
                faults.append(f"{name} reports the replaced payment of height {replaced['height']} as committed")
            if statuses := read_statuses(payment) & {"pending", "expired"}:
                faults.append(f"{name} reports the acknowledged payment of height {payment['height']} as {statuses}")
        for result, amount in [(replaced, 500), (payment, 700)]:
            statuses = {cluster.submit_transfer(amount, id=result["id"])["status"] for _ in range(10)}
            print(f"resending the payment of {amount}: {statuses}")
        if not cluster.can_commit(10):
            faults.append("the log has stopped")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
