"""A node that was catching up when it went out of reach must not serve the blocks that a restore has replaced.

Trigger: verifier-4 replays a backlog, and holds the later blocks in memory. It is paused, the others are restored and
recovered `--without` it, and it resumes. With `--control` it has caught up before the pause.
"""

import signal

from absent_node_support import STAKES, list_forked_nodes, restore_other_nodes, wait_for_growth
from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster
from replaced_log_support import AMOUNT, PAYEE, read_balance

NODE = "verifier-4"


def pay_while_node_lags(cluster):
    """Returns the result of a payment that the backup lacks."""
    cluster.run_command("cluster", "down")
    # The low rate makes a small backlog last as long as a large one.
    rate = "" if IS_CONTROL else "serve_bytes_per_second = 2000\n"
    cluster.write_settings(cluster.list_nodes(), f'[tuning]\nterm = "200ms"\n{rate}')
    cluster.run_command("cluster", "up")
    assert cluster.can_commit(30)
    cluster.stop_nodes([NODE])
    cluster.run_command("bench", "--rate=2000", "--duration=3s")
    cluster.start_nodes([NODE])
    wait_for_growth(cluster, NODE, "view", 2)
    wait_for_growth(cluster, "observer-0", "height", 3)
    cluster.run_command("backup", "observer-0", "--output=backup")
    lost_payment = cluster.submit_transfer(AMOUNT, debit="5", credit=str(PAYEE))
    assert lost_payment["status"] == "committed", lost_payment
    cluster.run_command("bench", "--rate=500", "--duration=6s")
    return lost_payment


def find_faults():
    with start_cluster(STAKES, verifiers=5) as cluster:
        others = [name for name in cluster.list_nodes() if name != NODE]
        lost_payment = pay_while_node_lags(cluster)
        cluster.send_signal([NODE], signal.SIGSTOP)
        try:
            cluster.send_signal([*others, "gateway"])
            wait_until(lambda: not any(cluster.get_status(name) for name in others), 30, "a killed node answers")
            cluster.write_settings(others, "")
            cluster.wipe_nodes(others)
            restore_other_nodes(cluster, NODE)
        finally:
            cluster.send_signal([NODE], signal.SIGCONT)
        if poll_until(lambda: NODE in list_forked_nodes(cluster), 30):
            return []
        balances = [read_balance(cluster, name) for name in (NODE, "verifier-0")]
        status = cluster.send_request(NODE, f"/v1/transfers/{lost_payment['id']}")[1].get("status")
        if balances[0] in (None, balances[1]) and status != "committed":
            return []
        print(cluster.describe_nodes())
        return [f"{NODE} reports no fork, has the balances {balances}, and calls the dropped payment {status}"]


if __name__ == "__main__":
    run_case(find_faults)
