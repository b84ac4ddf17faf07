"""An import pays each row once, however it is interrupted, and never guesses at a value."""

import csv
import json
import resource
import signal
import subprocess
import uuid

from test_tools_export import ACCOUNTS, TRANSFERS

from harness.cluster import wait_until
from harness.processes import is_process_stopped
from harness.workload import generate_id


def read_rows(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def export_outcomes(cluster):
    cluster.run_command("export", "transfers", "--output", "log.csv")
    rows = read_rows(cluster.working_directory / "log.csv")
    return [row for row in rows if row["status"] in ("committed", "rejected") and row["kind"] == "transfer"]


def test_interrupted_import_pays_each_row_once_and_in_order(start_local_cluster):
    cluster = start_local_cluster("--accounts=100", "--id-window-after=3s", "--block-interval=100ms")
    row_count = 30_000
    lines = [f"{row % 100 + 1},{(row + 1) % 100 + 1},1,{int(row % 3 < 2)},{row}\n" for row in range(row_count)]
    path = cluster.working_directory / "payroll.csv"
    path.write_text("debit,credit,amount,linked,code\n" + "".join(lines))
    journal, results = path.with_suffix(".csv.journal"), path.with_suffix(".csv.results.csv")

    def count_journal_lines():
        return journal.read_text().count("\n") if journal.exists() else 0

    def limit_journal_growth():
        """If the test is late, SIGXFSZ kills the import after 4 of its 15 envelopes, so each run has rows left."""
        max_bytes = (journal.stat().st_size if journal.exists() else 0) + 400_000
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, max_bytes))

    for _ in range(3):
        line_count = count_journal_lines()
        process = cluster.start_command("import", "transfers", path, preexec_fn=limit_journal_growth)
        wait_until(lambda line_count=line_count: count_journal_lines() > line_count + 1, "more rows are sent")
        process.kill()
        process.wait()

    # With no sequencer nothing more is logged, and the ids of the interrupted runs expire before the next run.
    cluster.kill_nodes("sequencer-0", "sequencer-1")
    assert "run the same command again" in cluster.run_failing_command("import", "transfers", path, "--timeout=2s")
    cluster.run_command("cluster", "up")
    probe_id = generate_id(1)

    def has_probe_expired():
        result = cluster.try_command("lookup", probe_id, "--json")
        # Overloaded verifiers refuse a lookup, or miss its timeout.
        assert result.stdout or "too few verifiers" in result.stderr, result.stderr
        return result.stdout and json.loads(result.stdout)["status"] == "expired"

    wait_until(has_probe_expired, "the earlier ids have expired")
    journal.unlink()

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
    cluster = start_local_cluster("--accounts=10", "--id-window-after=10s", "--block-interval=200ms")
    row_count = 40_000
    path = cluster.working_directory / "payment.csv"
    path.write_text("debit,credit,amount,linked\n" + "1,2,9,1\n1,3,1,0\n" * (row_count // 2))
    journal, results = path.with_suffix(".csv.journal"), path.with_suffix(".csv.results.csv")
    process = cluster.start_command("import", "transfers", path, "--timeout=5s", "--json", stdout=subprocess.PIPE)
    wait_until(lambda: journal.exists() and journal.read_text().count("\n") > 2, "the first envelope is committed")
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_process_stopped(process.pid), "the import has stopped")
    # An envelope in a signed block would be committed after the outage, and no id would expire.
    cluster.read_block(cluster.wait_for_head()["height"] + 3)
    cluster.kill_nodes("sequencer-0", "sequencer-1")
    process.send_signal(signal.SIGCONT)
    assert json.loads(process.communicate()[0])["statuses"].keys() == {"committed", "pending", "not_sent"}
    first_rows = read_rows(results)

    # This attempt ends after the window, but a stalled log proves nothing.
    cluster.run_failing_command("import", "transfers", path, "--timeout=7s")
    sent_rows = [(row["id"], row["status"]) for row in first_rows if row["id"]]
    for (first_id, first_status), row in zip(sent_rows, read_rows(results), strict=False):
        assert row["id"] == first_id and row["status"] in (first_status, "committed")
    last_id = json.loads(journal.read_text().splitlines()[-1].split(" ", 1)[1])["ids"][-1][1]
    assert last_id[:13] == first_rows[0]["id"][:13]

    cluster.run_command("cluster", "up")
    assert cluster.run_json("import", "transfers", path)["statuses"] == {"committed": row_count}
    final_rows = read_rows(results)
    assert final_rows[-1]["id"][:13] != last_id[:13]
    row_pairs = zip(first_rows, final_rows, strict=True)
    replaced_ids = [first["id"] for first, final in row_pairs if first["id"] not in ("", final["id"])]
    assert replaced_ids
    for start in range(0, len(replaced_ids), 1024):
        lookup = cluster.fetch_json("/v1/transfers/lookup", {"ids": replaced_ids[start : start + 1024]})
        assert {result["status"] for result in lookup["results"]} == {"expired"}
    assert cluster.run_json("balance", 1)["balance"] == str(1_000_000 - 5 * row_count)

    path.write_text("debit,credit,amount\n1,2,100\n1,3,2\n")
    assert "rows changed" in cluster.run_failing_command("import", "transfers", path)


def import_contents(cluster, kind, contents, *options):
    path = cluster.working_directory / f"{uuid.uuid4()}.csv"
    path.write_bytes(contents)
    return cluster.run_failing_command("import", kind, path, "--output=results.csv", *options)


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
        ("transfers", 'debit,credit,amount,note\n1,2,5,"A\n1,3,5,B\n1,4,5,"C"\n1,5,5,D\n', "line 2: text follows"),
        ("transfers", "debit,credit,amount,reference\n1,3,2,750,\n", "line 2: the row has 5 fields"),
        ("transfers", "debit,credit,amount\n1,2,5\n1,3,27", "may be truncated"),
        ("transfers", "debit,credit,amount,linked\n1,2,5,", "may be truncated"),
        ("transfers", "debit,credit,amount,currency\n1,2,5,USD\n", 'line 2, column currency: value "USD" differs'),
        ("transfers", "debit,credit,amount,fee,link\n1,2,5,1,1\n", '--ignore-column "fee,link"'),
        ("accounts", "id,currency,opening_balance,status\n50,KES,100,frozen\n", "unknown columns"),
        ("accounts", "id,currency,frozen\n50,KES,true\n", "attestlog freeze"),
        ("accounts", "id,currency\n50,KSH\n", "--allow-currency KSH"),
        ("accounts", "id,currency,balance\n50,KES,100\n", "fund it with a transfer"),
    ]:
        assert expected in import_contents(cluster, kind, text.encode(), "--ignore-column=note")
    assert "--allow-currency KSH" in cluster.run_failing_command("open-account", 50, "--currency=KSH")
    assert cluster.run_json("export", "transfers", "--output=log.csv")["row_count"] == 0
    cluster.run_command("open-account", 50, "--currency=KSH", "--allow-currency=KSH")

    for contents in [
        b"debit,credit,amount\n1,2,1500\n3,11,5\n",
        "\ufeffPayroll;;\r\n\r\nAmount;Debit;Credit\r\n1 500;1;2\r\n;;\r\n5;3;11\r\n".encode(),
        "debit\tcredit\tamount\tnote\n1\t2\t1500\tJanuary\n3\t11\t5\t\n".encode("utf-16"),
    ]:
        assert "1 of 2 rows were rejected" in import_contents(cluster, "transfers", contents, "--ignore-column=note")
        rows = read_rows(cluster.working_directory / "results.csv")
        assert [[row[name] for name in ("debit", "credit", "amount", "status", "reason")] for row in rows] == [
            ["1", "2", "1500", "committed", ""],
            ["3", "11", "5", "rejected", "unknown_account"],
        ]


def test_extreme_ids_and_amounts_are_paid_exactly(start_local_cluster, tmp_path):
    (tmp_path / "accounts.csv").write_text(ACCOUNTS)
    cluster = start_local_cluster("--accounts-file=accounts.csv")
    text = "debit,credit,amount\n" + "".join("{},{},{}\n".format(*transfer) for transfer in TRANSFERS)
    assert "1 of 4 rows were rejected" in import_contents(cluster, "transfers", text.encode())
    outcomes = export_outcomes(cluster)
    assert [tuple(int(row[name]) for name in ("debit", "credit", "amount")) for row in outcomes] == TRANSFERS
    assert [row["reason"] for row in outcomes] == ["", "", "overflow", ""]


def test_rejected_account_is_opened_once_the_cause_is_removed(start_local_cluster, tmp_path):
    cluster = start_local_cluster("--accounts=10")
    keygen = [cluster.binary, "keygen", "--dir", tmp_path / "signer", "--name", "operator", "--json"]
    public_key = json.loads(subprocess.check_output(keygen))["public_key"]
    cluster.run_command("signer", "add", public_key, "--permissions=transfer")
    (cluster.working_directory / "new.csv").write_text("id,currency,kind\n50,KES,wallet\n51,KES,issuer\n")
    command = ["import", "accounts", "new.csv", "--key", tmp_path / "signer/client/operator.key"]
    assert "1 of 2 rows were rejected" in cluster.run_failing_command(*command)

    cluster.run_command("signer", "set-permissions", public_key, "--permissions=transfer,administer")
    assert cluster.run_json(*command, "--dry-run")["rejections"] == []
    for options, expected_sent_count in [([], 1), (["--retry-rejected"], 0)]:
        report = cluster.run_json(*command, *options)
        assert (report["statuses"], report["sent_count"]) == ({"committed": 2}, expected_sent_count)
