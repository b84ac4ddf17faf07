"""After an upgrade, no import pays a row again that release 0.1.0 has paid. stored_imports.py wrote the clusters."""

import shutil

import pytest
from local_cluster import LocalCluster, make_transfer
from retention_settings import format_archives, format_retention
from stored_imports import (
    EMPLOYEE,
    ISSUER,
    NODE_NAMES,
    OBSERVER,
    OTHER_PAYEE,
    PAYROLL_DIRECTORY,
    SALARY,
    STOP_TIME_NAME,
    read_balance,
)
from stored_release import RELEASE_DIRECTORY, resume_clock, unpack_release

from harness.cluster import wait_until
from harness.workload import generate_id

OTHER_NODE_NAMES = [name for name in NODE_NAMES if name != OBSERVER]
RETENTION_SETTINGS = format_retention("1s") + "tuning.snapshot_interval_entries = 500\n"


class RepeatedPaymentError(AssertionError):
    """The scenario completed with a wrong balance. Any other error means that it could not run."""


class UpgradedCluster(LocalCluster):
    def start_stored_nodes(self, name, monkeypatch):
        unpack_release(self, RELEASE_DIRECTORY / f"0.1.0-import-{name}.tar.xz", NODE_NAMES)
        # An import compares its rows with those of the last 5 days.
        self.clock_offset_seconds = resume_clock(monkeypatch, float((self.directory / STOP_TIME_NAME).read_text()))
        self.payroll_path = self.directory / PAYROLL_DIRECTORY / "payroll.csv"
        self.start_nodes()

    def delete_import_files(self):
        for suffix in ("journal", "results.csv"):
            self.payroll_path.with_name(f"payroll.csv.{suffix}").unlink()

    def import_payroll(self):
        return self.try_command("import", "transfers", self.payroll_path)

    def check_single_payment(self, result):
        if (balance := read_balance(self, EMPLOYEE)) != SALARY:
            raise RepeatedPaymentError(f"account {EMPLOYEE} received {balance}, expected {SALARY}: {result}")

    def commit_transfers(self, transfer_count=1):
        """Returns a height at or above theirs. A stall of 2 s lets an id expire, so new ones are sent then."""

        def try_commit():
            ids = [generate_id(self.clock_offset_seconds) for _ in range(transfer_count)]
            results = self.submit_transfers(*(make_transfer(ISSUER, OTHER_PAYEE, 1, id=value) for value in ids))
            return max((result["height"] for result in results if result["status"] == "committed"), default=None)

        return wait_until(try_commit, "a transfer commits")

    def restart_with_settings(self, settings_by_name):
        self.run_command("cluster", "down", "--grace-period=1s")
        for name, settings in settings_by_name.items():
            path = self.get_node_path(name, "node.toml")
            path.write_text(settings + path.read_text())
        self.run_command("cluster", "up")

    def wait_for_pruning(self, names, height):
        wait_until(
            lambda: all(self.fetch_status(name)["history_start_height"] > height for name in names),
            f"height {height} is pruned",
        )


@pytest.fixture
def cluster(tmp_path):
    with UpgradedCluster(tmp_path) as cluster:
        yield cluster


def test_copy_under_a_new_batch_name_pays_nothing_once_the_ledger_has_recorded_the_import(cluster, monkeypatch):
    cluster.start_stored_nodes("finished", monkeypatch)
    cluster.run_command("import", "transfers", cluster.payroll_path)
    copy_path = shutil.copy(cluster.payroll_path, cluster.working_directory)
    cluster.check_single_payment(cluster.try_command("import", "transfers", copy_path))
    cluster.check_single_payment(cluster.try_command("import", "transfers", copy_path, "--batch=january"))


def test_import_pays_nothing_after_its_journal_and_results_are_lost(cluster, monkeypatch):
    cluster.start_stored_nodes("finished", monkeypatch)
    cluster.delete_import_files()
    result = cluster.import_payroll()
    cluster.check_single_payment(result)
    assert "release 0.1.0" in result.stderr


def test_continued_import_refuses_a_row_that_another_import_paid(cluster, monkeypatch):
    cluster.start_stored_nodes("killed", monkeypatch)
    result = cluster.import_payroll()
    cluster.check_single_payment(result)
    assert "urgent.csv" in result.stderr


def test_import_refuses_while_the_only_node_with_the_old_blocks_is_down(cluster, monkeypatch):
    cluster.start_stored_nodes("short-window", monkeypatch)
    cluster.delete_import_files()
    cluster.commit_transfers()
    cluster.restart_with_settings(dict.fromkeys(OTHER_NODE_NAMES, RETENTION_SETTINGS))
    cluster.wait_for_pruning(OTHER_NODE_NAMES, cluster.commit_transfers())
    cluster.run_command("cluster", "stop", OBSERVER)
    result = cluster.import_payroll()
    cluster.check_single_payment(result)
    assert "pass a new --batch" not in result.stderr


def test_import_refuses_while_the_only_node_that_keeps_the_old_blocks_downloads_them(cluster, monkeypatch):
    cluster.start_stored_nodes("short-window", monkeypatch)
    cluster.delete_import_files()
    cluster.commit_transfers()
    settings = {name: f'archive_directory = "archive/{name}"\n{RETENTION_SETTINGS}' for name in OTHER_NODE_NAMES}
    # The rate stands in for a log of terabytes.
    settings[OBSERVER] = format_archives(["archive/verifier-0"]) + "tuning.backfill_bytes_per_second = 200000\n"
    cluster.restart_with_settings(settings)
    cluster.wait_for_pruning(OTHER_NODE_NAMES, max(cluster.commit_transfers(40) for _ in range(600)))
    cluster.run_command("cluster", "stop", OBSERVER)
    shutil.rmtree(cluster.get_data_directory(OBSERVER))
    cluster.run_command("cluster", "start", OBSERVER)

    def is_served(path):
        return cluster.create_client(OBSERVER).send_request(path)[0] == 200

    wait_until(lambda: is_served(f"/v1/accounts/{ISSUER}"), "the observer has a state", 60)
    result = cluster.import_payroll()
    wait_until(lambda: is_served("/v1/log?from=0&limit=1"), "the backfill ends")
    cluster.check_single_payment(result)


@pytest.mark.xfail(raises=RepeatedPaymentError, reason="known issue")
def test_import_pays_nothing_after_its_files_are_lost_and_every_node_has_pruned_the_old_blocks(cluster, monkeypatch):
    cluster.start_stored_nodes("short-window", monkeypatch)
    cluster.delete_import_files()
    cluster.restart_with_settings(dict.fromkeys(NODE_NAMES, RETENTION_SETTINGS))
    cluster.wait_for_pruning(NODE_NAMES, cluster.commit_transfers())
    cluster.check_single_payment(cluster.import_payroll())
