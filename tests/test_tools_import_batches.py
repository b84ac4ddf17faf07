"""A new batch name pays the same rows again, and nothing else does."""

import itertools
import json
import shutil
import struct
import subprocess

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from retention_settings import format_retention
from test_tools_import import read_rows

from harness.cluster import wait_until
from harness.crypto import hash_tagged
from harness.workload import generate_id

PAYERS = itertools.count(10)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("import"), *SMALL_CLUSTER_OPTIONS) as started_cluster:
        yield started_cluster


class Payroll:
    """A file whose payer no other test uses."""

    def __init__(self, cluster, directory):
        directory.mkdir(exist_ok=True)
        self.cluster, self.payer, self.path = cluster, next(PAYERS), directory / "salary.csv"
        self.journal, self.results = directory / "salary.csv.journal", directory / "salary.csv.results.csv"
        self.write_rows(self.path, (2, 100), (3, 20), (3, 20))

    def write_rows(self, path, *rows):
        path.parent.mkdir(exist_ok=True)
        path.write_text("debit,credit,amount\n" + "".join(f"{self.payer},{row[0]},{row[1]}\n" for row in rows))
        return path

    def run_import(self, *options, path=None):
        return self.cluster.run_json("import", "transfers", path or self.path, *options)

    def run_refused_import(self, *options, path=None):
        return self.cluster.run_failing_command("import", "transfers", path or self.path, *options)

    def run_failing_dry_run(self, *options, path=None):
        result = self.cluster.try_command("import", "transfers", path or self.path, "--dry-run", "--json", *options)
        assert result.returncode == 1, result
        return json.loads(result.stdout)

    def read_paid_amount(self):
        return 1_000_000 - int(self.cluster.run_json("balance", self.payer)["balance"])

    def write_released_journal(self, ids):
        """Writes the journal of release 0.1.0 for the initial rows."""
        placeholder_id = bytes(6) + b"\x70\x00\x80" + bytes(7)
        rows = [(2, 100), (3, 20), (3, 20)]
        operations = b"".join(placeholder_id + struct.pack("<3Q20x", self.payer, *row) for row in rows)
        cluster_id = self.cluster.fetch_status("verifier-0")["cluster_id"]
        digest = hash_tagged("import", operations).hex()
        values = [{"cluster_id": cluster_id, "rows_digest": digest, "row_count": 3}]
        texts = [json.dumps(value) for value in values + [{"ids": [pair]} for pair in enumerate(ids)]]
        self.journal.write_text("".join(f"{hash_tagged('import-line', t.encode()).hex()} {t}\n" for t in texts))


@pytest.fixture
def payroll(cluster, tmp_path):
    return Payroll(cluster, tmp_path)


@pytest.mark.parametrize("change", ["symlink", "moved", "resaved", "deleted", "emptied", "no-line-break", "torn"])
def test_copy_or_damaged_journal_pays_nothing_again(payroll, tmp_path_factory, change):
    payroll.run_import()
    path, journal_bytes = tmp_path_factory.mktemp("elsewhere") / "copy.csv", payroll.journal.read_bytes()
    if change == "symlink":
        path.symlink_to(payroll.path)
    elif change == "moved":
        payroll.path.rename(path)
        shutil.rmtree(payroll.path.parent)
    elif change == "resaved":
        rows = [f"{amount};{payroll.payer};{credit}\r\n" for credit, amount in [(3, 20), (2, 100), (3, 20)]]
        path.write_text("Amount;Debit;Credit\r\n" + "".join(rows))
    else:
        path = payroll.path
        payroll.results.unlink()
        payroll.journal.unlink()
        if change != "deleted":
            payroll.journal.write_bytes(journal_bytes[: {"emptied": 0, "no-line-break": -1, "torn": -40}[change]])
    report = payroll.run_import(path=path)
    assert payroll.read_paid_amount() == 140
    assert (report["sent_count"], report["statuses"]) == (0, {"committed": 3})


def test_edited_copy_and_results_file_are_refused(payroll, tmp_path):
    payroll.run_import()
    copy = payroll.write_rows(tmp_path / "other" / "copy.csv", (4, 7), (3, 20))
    assert "already paid 1 of these 2 rows" in payroll.run_refused_import(path=copy)
    assert "results file" in payroll.run_refused_import(path=payroll.results)
    assert payroll.read_paid_amount() == 140
    assert payroll.run_import(path=payroll.write_rows(copy, (4, 7)))["sent_count"] == 1
    assert payroll.read_paid_amount() == 147


def test_identical_file_is_paid_again_only_under_a_new_name(payroll, tmp_path):
    payroll.run_import()
    first_results = payroll.results.read_text()
    result = payroll.cluster.try_command("import", "transfers", payroll.path)
    assert result.returncode == 0 and "nothing was sent" in result.stdout and "--batch" in result.stderr

    assert "already paid 3 of these 3 rows" in payroll.run_refused_import("--batch=Feb")
    assert payroll.run_import("--batch=Feb", "--pay-again")["sent_count"] == 3
    assert (tmp_path / "salary.csv.results.1.csv").read_text() == first_results != payroll.results.read_text()
    assert payroll.run_import("--batch= feb", "--pay-again")["sent_count"] == 0
    copy = payroll.write_rows(tmp_path / "copy.csv", (2, 101))
    assert "rows changed" in payroll.run_refused_import("--batch=feb", path=copy)
    payroll.run_import("--batch=march", path=copy)
    assert "same rows were imported" in payroll.run_refused_import(path=copy)
    assert payroll.cluster.try_command("import", "transfers", copy, "--batch=").returncode == 2
    assert payroll.read_paid_amount() == 2 * 140 + 101


def test_concurrent_imports_pay_each_row_once(payroll, tmp_path):
    same_paths = [payroll.write_rows(tmp_path / str(n) / "a.csv", (2, 1000), (3, 1000)) for n in range(3)]
    edited_paths = [payroll.write_rows(tmp_path / str(n) / "b.csv", (2, 10), (3 + n, 1)) for n in range(3)]
    processes = [payroll.cluster.start_command("import", "transfers", path) for path in same_paths + edited_paths]
    exit_codes = [process.wait() for process in processes]
    assert payroll.read_paid_amount() == 2011
    assert (exit_codes[:3], sorted(exit_codes[3:])) == ([0, 0, 0], [0, 1, 1])


def test_dry_run_sends_nothing_and_its_totals_guard_the_import(payroll, tmp_path):
    def count_entries():
        return payroll.cluster.run_json("export", "transfers", "--output=log.csv")["row_count"]

    entry_count = count_entries()
    report = payroll.run_import("--dry-run")
    assert report["row_count"] == 3
    assert [(total["currency"], total["amount"]) for total in report["totals"]] == [("XTS", "140")]
    for option in ["--expect-rows=4", "--expect-total=XTS=141", "--expect-total=KES=140"]:
        assert option.split("=")[0] in payroll.run_refused_import(option)
    expectations = ["--expect-rows=3", "--expect-total=XTS=140", f"--expect-checksum={report['checksum']}"]
    payroll.write_rows(payroll.path, (2, 100), (3, 20), (4, 20))
    assert "checksum" in payroll.run_refused_import(*expectations)
    assert (count_entries(), list(tmp_path.iterdir())) == (entry_count, [payroll.path])

    payroll.write_rows(payroll.path, (2, 100), (3, 20), (3, 20))
    payroll.path.write_text(payroll.path.read_text().rstrip())
    assert payroll.run_import(*expectations)["totals"][0]["committed_amount"] == "140"
    assert payroll.cluster.run_json("export", "balances", "--output=balances.csv")["totals"].keys() == {"XTS"}


def test_retry_sends_only_the_rejected_rows(payroll, tmp_path):
    payer = payroll.payer
    payroll.path.write_text(f"debit,credit,amount,linked\n{payer},2,100,0\n{payer},3,20,1\n{payer},500,3,0\n")
    options = ["--batch=retried", "--retry-rejected"]
    assert "there is none" in payroll.run_refused_import(*options)
    for arguments in [options[:1], options]:
        assert "2 of 3 rows were rejected" in payroll.run_refused_import(*arguments)
    payroll.cluster.run_command("open-account", 500, "--currency=XTS")
    assert "2 of 3 rows were rejected" in payroll.run_refused_import(options[0])
    assert payroll.run_import(*options, "--dry-run")["totals"][0]["outstanding_amount"] == "23"
    assert payroll.read_paid_amount() == 100

    assert [payroll.run_import(*options)["sent_count"] for _ in range(2)] == [2, 0]
    assert [row["attempt"] for row in read_rows(payroll.results)] == ["1", "3", "3"]
    assert read_rows(tmp_path / "salary.csv.results.1.csv")[2]["reason"] == "unknown_account"
    assert payroll.read_paid_amount() == 123


def test_rejected_row_that_another_file_paid_is_not_retried(payroll, tmp_path):
    payroll.write_rows(payroll.path, (2, 100), (501, 3))
    payroll.run_refused_import("--batch=corrected")
    payroll.cluster.run_command("open-account", 501, "--currency=XTS")
    payroll.run_import(path=payroll.write_rows(tmp_path / "correction.csv", (501, 3)))
    assert "already paid 1" in payroll.run_refused_import("--batch=corrected", "--retry-rejected")
    assert payroll.read_paid_amount() == 103


def test_journal_of_release_0_1_0_is_honoured(payroll, tmp_path):
    paid_transfer = make_transfer(payroll.payer, 2, 100)
    payroll.cluster.submit_transfers(paid_transfer)
    payroll.write_released_journal([paid_transfer["id"], generate_id()])
    journal_bytes = payroll.journal.read_bytes()
    (tmp_path / "link.csv").symlink_to(payroll.path)
    assert "pass its journal as --journal" in payroll.run_refused_import(path=tmp_path / "link.csv")
    for length in [0, -40]:
        payroll.journal.write_bytes(journal_bytes[:length])
        assert "empty or truncated" in payroll.run_refused_import()

    payroll.journal.write_bytes(journal_bytes[:-1])
    assert [payroll.run_import()["sent_count"] for _ in range(2)] == [2, 0]
    payroll.journal.write_bytes(b"".join(journal_bytes.splitlines(keepends=True)[:2]))
    assert "journal changed" in payroll.run_refused_import()
    payroll.journal.unlink()
    assert "same rows were imported" in payroll.run_refused_import()
    assert payroll.read_paid_amount() == 140


def test_results_of_release_0_1_0_are_honoured_without_the_journal(payroll):
    transfer = make_transfer(payroll.payer, 2, 100)
    payroll.cluster.submit_transfers(transfer)
    header = "row,line,id,debit,credit,amount,status,reason,position,height"
    payroll.results.write_text(f"{header}\n0,2,{transfer['id']},{payroll.payer},2,100,committed,,1,1\n")
    assert "already paid 1 of these 3 rows" in (error := payroll.run_refused_import()) and "on line 2" in error
    assert payroll.read_paid_amount() == 100


def test_rerun_keeps_results_and_pays_nothing_when_the_log_cannot_answer(start_local_cluster, tmp_path):
    cluster = start_local_cluster("--accounts=100", "--id-window-after=5s")
    payroll = Payroll(cluster, tmp_path)
    payroll.run_import()
    results = payroll.results.read_text()
    cluster.run_command("cluster", "down")
    payroll.run_refused_import("--timeout=1s")
    assert payroll.results.read_text() == results

    for name in cluster.node_names:
        path = cluster.get_node_path(name, "node.toml")
        path.write_text(format_retention("1s") + "tuning.snapshot_interval_entries = 1000\n" + path.read_text())
    cluster.run_command("cluster", "up")

    def is_pruned():
        cluster.submit_transfers(*[make_transfer(1, 2, 1) for _ in range(1000)])
        command = cluster.build_command("import", "transfers", payroll.path)
        return "Its blocks are pruned" in subprocess.run(command, capture_output=True, text=True).stderr

    wait_until(is_pruned, "the nodes have pruned the import")
    copy = payroll.write_rows(tmp_path / "other" / "copy.csv", (2, 100))
    assert "cannot establish" in payroll.run_refused_import(path=copy)
    assert (payroll.results.read_text(), payroll.read_paid_amount()) == (results, 140)
    assert "cannot establish" in payroll.run_refused_import("--batch=new", path=copy)
    assert payroll.run_import("--batch=new", "--pay-again", path=copy)["sent_count"] == 1
