"""Writes tests/releases/0.1.0-import-*.tar.xz: stopped clusters, and the files that `import` of release 0.1.0 wrote.

    ATTESTLOG_BIN=BINARY_OF_69484ef PYTHONPATH=. .venv/bin/python tests/stored_imports.py

It has the keys and needs of stored_release.py.
"""

import tempfile
from pathlib import Path

from local_cluster import LocalCluster
from stored_release import get_past_time, initialize_directory, pack_release, use_past_clock

OBSERVER = "observer-0"
NODE_NAMES = [*(f"verifier-{index}" for index in range(4)), "sequencer-0", "sequencer-1", OBSERVER]
# In the cluster directory. The file has the time of the stop, in seconds.
PAYROLL_DIRECTORY, STOP_TIME_NAME = "payroll", "stop-time"
ISSUER, OTHER_PAYEE, EMPLOYEE = "1", "254700000001", "254700000002"
SALARY = 5000
HEADER, SALARY_ROW = "debit,credit,amount\n", f"{ISSUER},{EMPLOYEE},{SALARY}\n"


def read_balance(cluster, account):
    return int(cluster.run_json("balance", account)["balance"])


def import_payroll(cluster, path):
    path.write_text(HEADER + SALARY_ROW)
    cluster.run_command("import", "transfers", path)


def kill_payroll_and_import_its_last_row(cluster, path):
    opening_balance, journal_path = read_balance(cluster, OTHER_PAYEE), path.with_name(f"{path.name}.journal")
    path.write_text(HEADER + f"{ISSUER},{OTHER_PAYEE},1\n" * 100_000 + SALARY_ROW)
    process = cluster.start_command("import", "transfers", path)
    # The journal has a heading, and gets a line for each envelope once the previous one is final.
    while not journal_path.exists() or journal_path.read_bytes().count(b"\n") < 3:
        assert process.poll() is None
    process.kill()
    process.wait()
    assert read_balance(cluster, OTHER_PAYEE) > opening_balance and read_balance(cluster, EMPLOYEE) == 0
    import_payroll(cluster, path.with_name("urgent.csv"))


def write_import(name, run_import, *options):
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory)) as cluster:
        initialize_directory(cluster, *options, node_names=NODE_NAMES)
        (cluster.directory / PAYROLL_DIRECTORY).mkdir()
        cluster.start_nodes()
        run_import(cluster, cluster.directory / PAYROLL_DIRECTORY / "payroll.csv")
        assert read_balance(cluster, EMPLOYEE) == SALARY
        cluster.run_command("cluster", "down")
        (cluster.directory / STOP_TIME_NAME).write_text(str(get_past_time()))
        pack_release(cluster, f"0.1.0-import-{name}", PAYROLL_DIRECTORY, STOP_TIME_NAME)


if __name__ == "__main__":
    use_past_clock()
    write_import("finished", import_payroll)
    write_import("short-window", import_payroll, "--id-window-after=2s", "--id-window-before=1s")
    write_import("killed", kill_payroll_and_import_its_last_row, "--id-window-after=5s")
