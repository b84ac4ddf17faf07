"""Holds, limits, keys and origins in every tool that reads the log."""

import csv
import json
import subprocess

import pyarrow.parquet
import pytest
from history_model import remove_balance
from local_cluster import make_transfer, start_cluster

from harness.cluster import HarnessError, wait_until
from harness.workload import generate_id

SIZE_OPTIONS = ["--sequencers=1", "--verifiers=4"]


def make_operation(kind, **fields):
    return {"kind": kind, "id": generate_id(), **fields}


def make_hold(amount, timeout_seconds=3600):
    return {"kind": "hold", **make_transfer(1, 2, amount), "timeout_seconds": timeout_seconds}


def submit_operations(cluster, *operations):
    """They form one linked group, so that they share a block."""
    group = [operation | {"linked": operation is not operations[-1]} for operation in operations]
    results = cluster.fetch_json("/v1/operations", {"operations": group})["results"]
    assert [result["status"] for result in results] == ["committed"] * len(operations)


def read_entries(cluster):
    return [json.loads(line) for line in cluster.run_command("feed", "--once").splitlines()]


def export_rows(cluster, *arguments):
    cluster.run_command("export", *arguments, "--output=export.csv")
    return list(csv.DictReader((cluster.working_directory / "export.csv").read_text().splitlines()))


def format_value(value):
    return "" if value is None else str(value).lower() if isinstance(value, bool) else str(value)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Account 1 pays 2 a capture of 200, and keeps a hold of 7. Account 3 pays 4 all of its 1,000,050."""
    with start_cluster(tmp_path_factory.mktemp("operations"), *SIZE_OPTIONS, "--accounts=5") as cluster:
        captured, voided = make_hold(250), make_hold(30)
        submit_operations(
            cluster,
            captured,
            voided,
            make_hold(7),
            make_hold(11, timeout_seconds=1),
            make_operation("set_limits", account="3", min_balance="-50", max_balance="2000000"),
        )
        submit_operations(
            cluster,
            {"kind": "transfer", **make_transfer(3, 4, 5_000_000, up_to=True, idempotency_key="sweep")},
            make_operation("capture", hold_id=captured["id"], amount="200"),
            make_operation("void", hold_id=voided["id"]),
            make_operation("set_limits", account="3", min_balance="-60"),
            make_operation("freeze", account="5", direction="debit"),
        )
        wait_until(lambda: any(entry["kind"] == "expire_hold" for entry in read_entries(cluster)), "the hold expires")
        yield cluster


def test_entries_show_what_moved(cluster):
    entries = {entry["kind"]: entry for entry in read_entries(cluster)}
    names = ["debit", "credit", "amount", "requested_amount", "released_amount", "currency"]
    for kind, expected in {
        "capture": ["1", "2", "200", "200", "50", "XTS"],
        "void": ["1", "2", "30", None, "30", "XTS"],
        "expire_hold": ["1", "2", "11", None, "11", "XTS"],
        "transfer": ["3", "4", "1000050", "5000000", None, "XTS"],
    }.items():
        assert [entries[kind].get(name) for name in names] == expected, kind
    assert len(entries["transfer"]["idempotency_key_hash"]) == 32 and len(entries["transfer"]["origin"]) == 16
    assert (entries["set_limits"]["previous_min_balance"], entries["freeze"]["direction"]) == ("-50", "debit")


def test_every_output_has_the_same_columns(cluster, postgres_server):
    entries, rows = read_entries(cluster), export_rows(cluster, "transfers")
    assert cluster.fetch_json("/v1/log?from=0&limit=100")["entries"] == entries
    assert all(entry.keys() <= rows[0].keys() for entry in entries)
    assert rows == [{name: format_value(entry.get(name)) for name in rows[0]} for entry in entries]

    names = [name for name in rows[0] if name not in ("timestamp", "linked")]
    expected = [",".join(row[name] for name in names) for row in rows]
    cluster.run_command("export", "transfers", "--output=log.parquet")
    table = pyarrow.parquet.read_table(cluster.working_directory / "log.parquet")
    assert [",".join(format_value(row[name]) for name in names) for row in table.to_pylist()] == expected
    cluster.run_command("sink", "--once", "--database", postgres_server.url)
    assert postgres_server.run_query(f"SELECT {', '.join(names)} FROM attestlog_entries ORDER BY position") == expected


def test_history_and_receipts_cover_entries_that_name_no_account(cluster):
    entries = [entry for entry in read_entries(cluster) if entry["credit"] == "2"]
    assert {entry["kind"] for entry in entries} == {"hold", "capture", "void", "expire_hold"}
    assert [row["id"] for row in export_rows(cluster, "transfers", "--account=2")] == [entry["id"] for entry in entries]
    history = cluster.run_json("history", 2)["entries"]
    assert [remove_balance(entry) | {"currency": "XTS"} for entry in history] == entries
    for entry in entries:
        receipt = json.dumps(cluster.fetch_json(f"/v1/transfers/{entry['id']}"))
        command = [cluster.binary, "verify", "receipt", "-", "--genesis", cluster.directory / "genesis.json", "--json"]
        facts = json.loads(subprocess.check_output(command, input=receipt, text=True))
        assert entry.items() <= (facts | {"currency": "XTS"}).items()
    assert cluster.run_json("audit", "--replay")["valid"]


def test_balances_and_statements_at_past_heights(cluster):
    names = ["balance", "held", "available", "min_balance", "max_balance", "frozen_direction"]
    rows = export_rows(cluster, "balances")
    assert [[rows[index][name] for name in names] for index in (0, 2, 4)] == [
        ["999800", "7", "999793", "0", "", ""],
        ["-50", "0", "-50", "-60", "", ""],
        ["1000000", "0", "1000000", "0", "", "debit"],
    ]
    height = next(entry["height"] for entry in read_entries(cluster) if entry["kind"] == "set_limits")
    past_rows = export_rows(cluster, "balances", "--height", height)
    assert (past_rows[0]["held"], past_rows[2]["min_balance"], past_rows[2]["max_balance"]) == ("298", "-50", "2000000")
    turnovers = [(row["debits"], row["credits"]) for row in export_rows(cluster, "statement")]
    assert turnovers == [("200", "0"), ("0", "200"), ("1000050", "0"), ("0", "1000050"), ("0", "0")]


def test_exported_limits_and_freezes_start_an_equal_ledger_but_holds_are_refused(cluster, tmp_path):
    cluster.run_command("export", "balances", "--output", tmp_path / "held.csv")
    cluster.run_command("export", "balances", "--account=2,3,4,5", "--output", tmp_path / "old.csv")
    with pytest.raises(HarnessError, match="line 2, column held"), start_cluster(tmp_path, "--accounts-file=held.csv"):
        pass
    with start_cluster(tmp_path, *SIZE_OPTIONS, "--accounts-file=old.csv") as new_cluster:
        for options in ([], ["--height=0"]):
            new_cluster.run_command("export", "balances", *options, "--output=new.csv")
            assert (tmp_path / "new.csv").read_text() == (tmp_path / "old.csv").read_text()
