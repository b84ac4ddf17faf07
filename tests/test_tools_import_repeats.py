"""No reason to run an import again pays a row twice, and a dry run says what the real run will do."""

import pytest
from environment import require_library
from local_cluster import SMALL_CLUSTER_OPTIONS, LocalCluster, make_transfer, start_cluster
from test_tools_import import read_rows
from test_tools_import_batches import Payroll

from harness.cluster import wait_until
from harness.workload import generate_id

DAY = 86_400
UNKNOWN_ACCOUNT = 404


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("import"), *SMALL_CLUSTER_OPTIONS) as started_cluster:
        yield started_cluster


@pytest.fixture
def payroll(cluster, tmp_path):
    return Payroll(cluster, tmp_path)


def interrupt_released_import(payroll, offset_seconds=0):
    """Leaves what release 0.1.0 leaves when it is killed after the first row."""
    transfer = make_transfer(payroll.payer, 2, 100, id=generate_id(offset_seconds))
    assert payroll.cluster.submit_transfers(transfer)[0]["status"] == "committed"
    payroll.write_released_journal([transfer["id"]])


def test_killed_import_of_release_0_1_0_is_not_repeated_under_a_name(payroll, tmp_path):
    interrupt_released_import(payroll)
    assert "omit --batch" in payroll.run_refused_import("--batch=upgraded")
    assert payroll.run_failing_dry_run("--batch=upgraded")["repeated_lines"] == [2]
    edited_copy = payroll.write_rows(tmp_path / "copy.csv", (4, 1), (2, 100))
    journal = payroll.journal.rename(tmp_path / "progress")
    for options in [[], ["--batch=upgraded"]]:
        assert "the first on line 3" in payroll.run_refused_import(*options, path=edited_copy)
    assert payroll.read_paid_amount() == 100

    assert payroll.run_import("--journal", journal)["sent_count"] == 2
    assert payroll.run_failing_dry_run("--batch=upgraded")["repeated_row_count"] == 3
    assert payroll.read_paid_amount() == 140


def test_new_name_repeats_recent_rows_only_with_consent(payroll):
    payroll.write_rows(payroll.path, (2, 100), (UNKNOWN_ACCOUNT, 7), (3, 20))
    payroll.run_refused_import("--batch=april")
    payroll.write_rows(payroll.path, (2, 100), (4, 7), (3, 20), (3, 20))
    assert "already paid 2 of these 4 rows" in payroll.run_refused_import("--batch=april-fixed")
    report = payroll.run_failing_dry_run("--batch=april-fixed")
    assert (report["repeated_row_count"], report["repeated_lines"]) == (2, [2, 4])
    assert payroll.run_import("--batch=april-fixed", "--pay-again", "--dry-run")["repeated_row_count"] == 2
    assert payroll.read_paid_amount() == 120
    assert payroll.run_import("--batch=april-fixed", "--pay-again")["sent_count"] == 4


def test_rejected_rows_are_corrected_under_the_same_name(payroll):
    def write_file(*rows):
        lines = "".join(f"{payroll.payer},{row}\n" for row in rows)
        payroll.path.write_text(f"debit,credit,amount,linked,reference\n{lines}")

    options, paid_rows = ["--batch=may", "--retry-rejected"], ["2,100,0,007", "3,20,0,A"]
    original_rows = [*paid_rows, "3,20,1,B", f"{UNKNOWN_ACCOUNT},1,0,FEE", "4,0,0,C"]
    write_file(*original_rows)
    assert "3 of 5 rows were rejected" in payroll.run_refused_import(options[0])
    payroll.results.unlink()

    corrected_rows = ["3,20,1,B", "5,1,0,FEE", "4,2000000,0,C"]
    write_file("2,110,0,007", "3,20,0,A", *corrected_rows)
    assert "lacks 1 that the batch has paid" in payroll.run_refused_import(*options)
    write_file(*paid_rows, *corrected_rows, "2,100,0,007")
    assert "4 unpaid rows" in payroll.run_refused_import(*options)
    write_file(*paid_rows, *corrected_rows)
    assert "pass --retry-rejected" in payroll.run_refused_import(options[0])
    assert payroll.run_failing_dry_run(*options)["rejections"] == [{"line": 6, "reason": "insufficient_funds"}]
    assert payroll.read_paid_amount() == 120
    assert "1 of 5 rows were rejected" in payroll.run_refused_import(*options)

    # A spreadsheet sorts the rows, and drops the zeros of a reference.
    write_file("4,9,0,C", "3,20,1,B", "5,1,0,FEE", "3,20,0,A", "2,100,0,7")
    processes = [payroll.cluster.start_command("import", "transfers", payroll.path, *options) for _ in range(3)]
    assert [process.wait() for process in processes] == [0, 0, 0]
    assert payroll.run_import(options[0])["statuses"] == {"committed": 5}
    assert [row["attempt"] for row in read_rows(payroll.results)] == ["3", "2", "2", "1", "1"]
    write_file(*original_rows)
    assert "lacks 3 that the batch has paid" in payroll.run_refused_import(*options)
    assert payroll.read_paid_amount() == 150


def test_retry_does_not_repeat_a_correction_under_another_name(payroll, tmp_path):
    payroll.write_rows(payroll.path, (2, 100), (502, 3))
    payroll.run_refused_import("--batch=june")
    payroll.cluster.run_command("open-account", 502, "--currency=XTS")
    payroll.run_import("--batch=june-rest", path=payroll.write_rows(tmp_path / "rest.csv", (502, 3)))
    assert "already paid 1" in payroll.run_refused_import("--batch=june", "--retry-rejected")
    assert payroll.read_paid_amount() == 103


def test_concurrent_imports_under_different_names_pay_once(payroll):
    processes = [
        payroll.cluster.start_command("import", "transfers", payroll.path, f"--batch=run-{n}") for n in range(4)
    ]
    assert sorted(process.wait() for process in processes) == [0, 1, 1, 1]
    assert payroll.read_paid_amount() == 140


def test_every_spelling_of_a_name_is_one_batch(payroll):
    payroll.run_import("--batch=Paie f\u00e9vrier")
    for name in [
        "Paie fe\u0301vrier",
        "Paie\u00a0f\u00e9vrier",
        "\ufeffPaie f\u00e9vrier",
        "\uff30aie  f\u00e9v\u200brier",
    ]:
        assert payroll.run_import(f"--batch={name}")["resumed_count"] == 3
    assert payroll.read_paid_amount() == 140


def test_dry_run_names_the_lines_that_the_real_run_rejects(payroll, tmp_path):
    cluster, payer = payroll.cluster, payroll.payer
    accounts = tmp_path / "accounts.csv"
    accounts.write_text("id,currency\n600,KES\n601,XTS\n602,XTS\n1,XTS\n603,XTS\n601,XTS\n")
    for options in [["--dry-run"], [], ["--dry-run"]]:
        assert "2 of 6 rows" in (error := cluster.run_failing_command("import", "accounts", accounts, *options))
        assert not options or "line 5 (account_exists), line 7 (account_exists)" in error
    cluster.run_command("freeze", 602)
    cluster.run_command("set-limits", 603, "--max-balance=5")
    cluster.run_command("hold", "--debit", payer, "--credit=2", "--amount=999000", "--timeout-seconds=600")
    rows = [
        (f"{payer},2,0,0", "zero_amount"),
        (f"{payer},{payer},1,0", "same_account"),
        (f"{payer},600,1,0", "currency_mismatch"),
        ("601,2,1,0", "insufficient_funds"),
        (f"{payer},{UNKNOWN_ACCOUNT},1,0", "unknown_account"),
        (f"{payer},602,1,0", "account_frozen"),
        (f"{payer},603,5,0", ""),
        (f"{payer},603,1,0", "balance_limit_exceeded"),
        (f"{payer},601,900,1", "linked_failed"),
        ("601,2,901,0", "insufficient_funds"),
        (f"{payer},601,995,0", ""),
        ("601,2,995,0", ""),
        (f"{payer},2,1,0", "insufficient_funds"),
    ]
    payroll.path.write_text("debit,credit,amount,linked\n" + "".join(f"{row}\n" for row, _ in rows))
    expected = [{"line": line, "reason": reason} for line, (_, reason) in enumerate(rows, 2) if reason]
    assert payroll.run_failing_dry_run()["rejections"] == expected
    assert "line 2 (zero_amount)" in payroll.run_refused_import("--dry-run")
    payroll.run_refused_import()
    assert [row["reason"] for row in read_rows(payroll.results)] == [reason for _, reason in rows]


def test_old_batches_are_repeated_by_a_new_name_unless_they_are_unfinished(tmp_path, monkeypatch):
    with LocalCluster(tmp_path) as cluster:
        finished, rejected, killed, released = (Payroll(cluster, tmp_path / str(index)) for index in range(4))
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", require_library("faketime/libfaketimeMT.so.1", "libfaketime"))
            environment.setenv("FAKETIME", f"{-6 * DAY}")
            environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            cluster.start_nodes(*SMALL_CLUSTER_OPTIONS, "--block-interval=100ms")
        finished.run_import("--batch=week-1")
        rejected.write_rows(rejected.path, (2, 100), (UNKNOWN_ACCOUNT, 7))
        rejected.run_refused_import("--batch=bonus")
        interrupt_released_import(released, -6 * DAY)
        killed.write_rows(killed.path, *[(2, 1)] * 100_000)
        process = cluster.start_command("import", "transfers", killed.path, "--batch=large")
        wait_until(killed.read_paid_amount, "the first rows are paid")
        process.kill()

        cluster.run_command("cluster", "down")
        for name in cluster.node_names:
            cluster.get_node_path(name, "clock.toml").unlink(missing_ok=True)
        cluster.run_command("cluster", "up")
        assert cluster.submit_transfers(make_transfer(1, 2, 1))[0]["status"] == "committed"

        assert finished.run_import("--batch=week-2")["sent_count"] == 3
        assert "already paid 1" in released.run_refused_import("--batch=upgraded")
        assert f"already paid {killed.read_paid_amount()} of" in killed.run_refused_import("--batch=large-2")
        killed.run_import("--batch=large")
        released.run_import()
        rejected.run_import(
            "--batch=bonus", "--retry-rejected", path=rejected.write_rows(rejected.path, (2, 100), (3, 7))
        )
        assert [payroll.read_paid_amount() for payroll in (finished, rejected, killed, released)] == [
            280,
            107,
            100_000,
            140,
        ]
