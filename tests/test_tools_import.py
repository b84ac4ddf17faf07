"""An import pays each row once, however it is interrupted, and never guesses at a value."""

import csv
import uuid

from harness.cluster import wait_until


def read_rows(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def export_outcomes(cluster):
    cluster.run_command("export", "transfers", "--output", "log.csv")
    rows = read_rows(cluster.working_directory / "log.csv")
    return [row for row in rows if row["status"] in ("committed", "rejected")]


def test_interrupted_import_pays_each_row_once_and_in_order(start_local_cluster):
    cluster = start_local_cluster("--accounts=100", "--id-window-after=3s", "--block-interval=100ms")
    row_count = 30_000
    lines = [f"{row % 100 + 1},{(row + 1) % 100 + 1},1,{int(row % 3 < 2)},{row}\n" for row in range(row_count)]
    path = cluster.working_directory / "payroll.csv"
    path.write_text("debit,credit,amount,linked,code\n" + "".join(lines))
    journal, results = path.with_suffix(".csv.journal"), path.with_suffix(".csv.results.csv")

    def count_journal_lines():
        return journal.read_text().count("\n") if journal.exists() else 0

    for _ in range(3):
        line_count = count_journal_lines()
        process = cluster.start_command("import", "transfers", path)
        wait_until(lambda line_count=line_count: count_journal_lines() > line_count + 1, "more rows are sent")
        process.kill()
        process.wait()

    # With no sequencer, the next ids are recorded but never logged. They expire before the next run.
    sequencers = ["sequencer-0", "sequencer-1"]
    cluster.kill_nodes(*sequencers)
    assert "run the same command again" in cluster.run_failing_command("import", "transfers", path, "--timeout=2s")
    pending_id = next(row["id"] for row in read_rows(results) if row["status"] == "pending")
    cluster.run_command("cluster", "up")
    wait_until(lambda: cluster.run_json("lookup", pending_id)["status"] != "pending", "the pending id is decided")

    assert cluster.run_json("import", "transfers", path)["statuses"] == {"committed": row_count}
    first_results = results.read_text()
    assert cluster.run_json("import", "transfers", path)["resumed_count"] == row_count
    assert results.read_text() == first_results
    outcomes = export_outcomes(cluster)
    assert [int(row["code"]) for row in outcomes] == list(range(row_count))
    assert [(row["id"], row["position"]) for row in read_rows(results)] == [
        (row["id"], row["position"]) for row in outcomes
    ]


def test_rows_get_new_ids_only_after_proven_expiry(start_local_cluster):
    cluster = start_local_cluster("--accounts=10", "--id-window-after=3s")
    path = cluster.working_directory / "payment.csv"
    path.write_text("debit,credit,amount,linked\n1,2,100,1\n1,3,1,0\n")
    results = path.with_suffix(".csv.results.csv")
    cluster.kill_nodes("sequencer-0", "sequencer-1")
    attempts = []
    # The second attempt ends after the window, but a stalled log proves nothing.
    for timeout in ["500ms", "4s"]:
        assert "pending" in cluster.run_failing_command("import", "transfers", path, "--timeout", timeout)
        attempts.append([row["id"] for row in read_rows(results)])
    assert attempts[0] == attempts[1]

    cluster.run_command("cluster", "up")
    assert cluster.run_json("import", "transfers", path)["statuses"] == {"committed": 2}
    assert [cluster.run_json("lookup", old_id)["status"] for old_id in attempts[0]] == ["expired", "expired"]
    assert cluster.run_json("balance", 1)["balance"] == "999899"

    path.write_text("debit,credit,amount\n1,2,100\n1,3,2\n")
    assert "rows changed" in cluster.run_failing_command("import", "transfers", path)


def import_contents(cluster, kind, contents):
    path = cluster.working_directory / f"{uuid.uuid4()}.csv"
    path.write_bytes(contents)
    return cluster.run_failing_command("import", kind, path, "--output=results.csv")


def test_spreadsheet_files_give_the_same_rows_or_name_the_cause(start_local_cluster):
    cluster = start_local_cluster("--accounts=10")
    for kind, text, expected in [
        ("transfers", "debit,credit,amount\n1,2,5\n2.547E+11,2,5\n", "line 3, column debit"),
        ("transfers", "debit;credit;amount\n1;2;5\n1;2;1,234\n", "ambiguous"),
        ("transfers", "debit,credit,amount\n1,2,12.50\n", "ambiguous"),
        ("transfers", "debit,credit,amount\n1,2,-5\n", "line 2, column amount"),
        ("transfers", "debit,credit,amount,linked\n1,2,5,1\n", "no row follows"),
        ("transfers", "id,debit,credit,amount\n01a2f2a0-0000-7000-8000-000000000000,1,2,5\n", "assigns its own"),
        ("transfers", "debit,credit,amount,reference\n1,2,5,Müller\n", "printable ASCII"),
        ("accounts", "id,currency,balance\n50,KES,100\n", "fund it with a transfer"),
    ]:
        assert expected in import_contents(cluster, kind, text.encode())
    assert export_outcomes(cluster) == []

    for contents in [
        b"debit,credit,amount\n1,2,1500\n3,11,5\n",
        "\ufeffPayroll;;\r\n\r\nAmount;Debit;Credit\r\n1 500;1;2\r\n;;\r\n5;3;11\r\n".encode(),
        "debit\tcredit\tamount\tnote\n1\t2\t1500\tJanuary\n3\t11\t5\t\n".encode("utf-16"),
    ]:
        assert "1 of 2 rows were rejected" in import_contents(cluster, "transfers", contents)
        rows = read_rows(cluster.working_directory / "results.csv")
        assert [[row[name] for name in ("debit", "credit", "amount", "status", "reason")] for row in rows] == [
            ["1", "2", "1500", "committed", ""],
            ["3", "11", "5", "rejected", "unknown_account"],
        ]
