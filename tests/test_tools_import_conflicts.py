"""An import refuses rows that a concurrent batch has paid, and values that may be split, rounded or truncated."""

import signal
import subprocess

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, start_cluster
from test_tools_import_batches import Payroll

from harness.cluster import wait_until

FILLER_ROW_COUNT = 200_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    # An import sends one envelope for each block, so the filler rows take 10 s or more on any machine.
    options = [*SMALL_CLUSTER_OPTIONS, "--block-interval=100ms"]
    with start_cluster(tmp_path_factory.mktemp("import"), *options) as started_cluster:
        yield started_cluster


def test_ambiguous_values_are_refused_and_their_unambiguous_forms_accepted(cluster, tmp_path):
    payroll = Payroll(cluster, tmp_path)
    for text, options, expected_error in [
        ("2,750\n", [], "thousands separator"),
        ("2,750.00\n", [], "thousands separator"),
        ("2,750\n", ["--expect-total=XTS=2"], None),
        ('2,"750"\n', [], None),
        ('"2",750\n', [], None),
        ("2, 750\n", [], None),
        ("2000,750\n", [], None),
        ("2,7500\n", [], None),
        ('2,"2,54712E+11"\n', [], "scientific notation"),
        ("2,12E3\n", [], None),
        ("2,INV-1", [], "may be truncated"),
        ('2,"INV-1"', [], None),
    ]:
        payroll.path.write_text(f"debit,credit,amount,reference\n{payroll.payer},2,{text}")
        result = cluster.try_command("import", "transfers", payroll.path, "--batch=values", "--dry-run", *options)
        assert (expected_error in result.stderr) if expected_error else result.returncode == 0, (text, result)


def test_batch_that_began_with_an_ambiguous_value_continues(cluster, tmp_path):
    payroll = Payroll(cluster, tmp_path)
    payroll.path.write_text(f"debit,credit,amount,reference\n{payroll.payer},2,2,750\n")
    payroll.run_import("--batch=confirmed", "--expect-total=XTS=2")
    assert payroll.run_import("--batch=confirmed")["resumed_count"] == 1
    assert "thousands separator" in payroll.run_refused_import("--batch=unconfirmed", "--pay-again")


def test_running_import_stops_before_a_row_that_another_batch_has_paid(cluster, tmp_path):
    payroll = Payroll(cluster, tmp_path)
    payroll.write_rows(payroll.path, *[(2, 1)] * FILLER_ROW_COUNT, (3, 500_000))
    process = cluster.start_command("import", "transfers", payroll.path, "--batch=paused", stderr=subprocess.PIPE)
    wait_until(payroll.read_paid_amount, "the first rows are paid")
    process.send_signal(signal.SIGSTOP)
    try:
        payroll.run_import("--batch=urgent", "--pay-again", path=payroll.write_rows(tmp_path / "one.csv", (3, 500_000)))
    finally:
        process.send_signal(signal.SIGCONT)
    assert b"already paid 1 of" in process.communicate(timeout=120)[1] and process.returncode == 1
    assert payroll.read_paid_amount() < 500_000 + FILLER_ROW_COUNT
