"""Restores a cluster without one node, whose disk then holds a replaced log that is ahead of the current one."""

from case_support import IS_CONTROL, wait_until

PAYEE, AMOUNT = 6, 500_000


def read_balance(cluster, name):
    """Returns None if `name` serves no balance."""
    return cluster.send_request(name, f"/v1/accounts/{PAYEE}", timeout=2)[1].get("balance")


def list_problem_kinds(cluster, name):
    return [problem["kind"] for problem in cluster.get_status(name).get("problems", [])]


def restore_without_node(cluster, absent_name, tuning=""):
    """Restores every disk from a backup, and pays AMOUNT to PAYEE in the new log. Returns that result and the balance.

    `absent_name` is stopped afterwards, and has its disk from before the restore, or with `--control` an empty one.
    """
    names, verifiers = cluster.list_nodes(), cluster.list_nodes("verifier")
    cluster.run_command("cluster", "down")
    # 12 s of such terms have as many views as 2 minutes of default ones.
    cluster.write_settings(names, '[tuning]\nterm = "200ms"\n')
    cluster.run_command("cluster", "up")
    assert cluster.can_commit(30)
    cluster.run_command("backup", "observer-0", "--output=backup")
    cluster.run_command("bench", "--rate=1000", "--duration=12s")
    cluster.run_command("cluster", "down")
    cluster.write_settings(names, f"[tuning]\n{tuning}")
    data_directory = cluster.path / "data" / absent_name
    old_disk = data_directory.rename(cluster.root / "old-disk")
    cluster.wipe_nodes(names)
    for name in names:
        cluster.run_command("restore", name, "--input=backup")
    cluster.start_nodes([name for name in names if name not in verifiers])
    for name in verifiers:
        cluster.run_command("recover", name, "--accept-risk")
    cluster.start_nodes([*verifiers, "gateway"])
    assert cluster.can_commit(60)
    cluster.wait_until_ready(names)
    cluster.stop_nodes([absent_name])
    cluster.wipe_nodes([absent_name])
    if not IS_CONTROL:
        old_disk.rename(data_directory)
        # As on a machine that was off during the restore.
        (cluster.path / "nodes" / absent_name / "journal.watermark").unlink(missing_ok=True)
    payment = cluster.submit_transfer(AMOUNT, debit="5", credit=str(PAYEE))
    assert payment["status"] == "committed", payment
    balance = wait_until(lambda: read_balance(cluster, "gateway"), 30, "the gateway serves no balance")
    running_names = [name for name in names if name != absent_name]
    wait_until(lambda: all(read_balance(cluster, name) == balance for name in running_names), 30, "a node lags")
    return payment, balance
