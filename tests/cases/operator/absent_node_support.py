"""Restores a cluster while one node is out of reach, as `recover --without` documents."""

import signal
import time

from case_support import IS_CONTROL, wait_until
from replaced_log_support import list_problem_kinds

STAKES = "--stakes=3,3,3,2,1"


def restore_around_node(cluster, absent_name, *, is_paused=False, is_ahead=False, settings=""):
    """Returns the result of a payment that the restore loses.

    `absent_name` keeps the replaced log, and is paused or stopped. With `--control` it is stopped and emptied.
    """
    names = cluster.list_nodes()
    others = [name for name in names if name != absent_name]
    cluster.run_command("cluster", "down")
    # 12 s of such terms have as many views as 2 minutes of default ones.
    cluster.write_settings(names, '[tuning]\nterm = "200ms"\n')
    cluster.run_command("cluster", "up")
    assert cluster.can_commit(30)
    cluster.run_command("backup", "verifier-0", "--output=backup")
    lost_payment = cluster.submit_transfer(777, debit="5", credit="6")
    assert lost_payment["status"] == "committed", lost_payment
    if is_ahead:
        cluster.run_command("bench", "--rate=1000", "--duration=12s")
    else:
        time.sleep(12)
    cluster.send_signal([absent_name], signal.SIGSTOP if is_paused and not IS_CONTROL else signal.SIGKILL)
    cluster.send_signal([*others, "gateway"])
    wait_until(lambda: not any(cluster.get_status(name) for name in others), 10, "a killed node answers")
    cluster.write_settings(names, settings)
    cluster.wipe_nodes(names if IS_CONTROL else others)
    restore_other_nodes(cluster, absent_name)
    return lost_payment


def restore_other_nodes(cluster, absent_name):
    """Restores every node but `absent_name` from `backup`, and resumes the log. They must be stopped and empty."""
    others = [name for name in cluster.list_nodes() if name != absent_name]
    verifiers = [name for name in others if name.startswith("verifier")]
    for name in others:
        cluster.run_command("restore", name, "--input=backup")
    cluster.start_nodes([name for name in others if name not in verifiers])
    for name in verifiers:
        cluster.run_command("recover", name, "--accept-risk", "--without", absent_name)
    cluster.start_nodes([*verifiers, "gateway"])
    assert cluster.can_commit(60)
    cluster.wait_until_ready(others)


def get_status_number(cluster, name, field):
    """Returns 0 if `name` does not answer, or omits `field`."""
    return cluster.get_status(name).get(field) or 0


def wait_for_growth(cluster, name, field, increment):
    """Returns the first value of `field` in the status of `name`, plus `increment`, once `field` is above that."""
    first = wait_until(lambda: get_status_number(cluster, name, field), 60, f"{name} states no {field}")
    wait_until(lambda: get_status_number(cluster, name, field) > first + increment, 120, f"the {field} does not grow")
    return first + increment


def list_forked_nodes(cluster):
    return [name for name in cluster.list_nodes() if "fork" in list_problem_kinds(cluster, name)]


def check_restart_without_node(cluster, absent_name):
    """Empties `absent_name`, restarts every node, and returns the faults that remain."""
    cluster.run_command("cluster", "down", "--grace-period=1s")
    cluster.wipe_nodes([absent_name])
    cluster.start_nodes([*cluster.list_nodes(), "gateway"])
    if cluster.can_commit(12):
        return []
    print(f"after the restart:\n{cluster.describe_nodes()}")
    cluster.stop_nodes(["verifier-0"])
    result = cluster.run_command("recover", "verifier-0", "--accept-risk", check=False)
    return [
        f"no payment commits after {absent_name} is emptied and every node restarts; "
        f"recover exits with {result.returncode}: {(result.stderr or result.stdout).strip()[-500:]}"
    ]
