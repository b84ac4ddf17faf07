"""Exports are reproducible from every source, and DuckDB gets their totals."""

import hashlib
import json

import duckdb
from local_cluster import make_transfer

MAX_U64 = 2**64 - 1
ACCOUNTS = f"""id,currency,balance,kind
{MAX_U64},KES,0,issuer
{2**63},KES,0,wallet
7,UGX,{MAX_U64},wallet
8,UGX,{MAX_U64 - 5},wallet
9,UGX,-40,issuer
"""
TRANSFERS = [(MAX_U64, 2**63, MAX_U64), (7, 8, 5), (7, 8, 2**63), (7, 9, 2**63)]


def start_cluster_with_extreme_values(start_local_cluster, tmp_path):
    (tmp_path / "accounts.csv").write_text(ACCOUNTS)
    cluster = start_local_cluster("--accounts-file=accounts.csv")
    results = cluster.submit_transfers(*(make_transfer(*transfer) for transfer in TRANSFERS))
    assert [result["status"] for result in results] == ["committed", "committed", "rejected", "committed"]
    return cluster


def test_duckdb_gets_the_same_values_and_totals_from_parquet(start_local_cluster, tmp_path):
    cluster = start_cluster_with_extreme_values(start_local_cluster, tmp_path)

    def export_and_query(table, selection):
        path = tmp_path / f"{table}.parquet"
        summary = cluster.run_json("export", table, "--output", path)
        assert json.loads(path.with_suffix(".parquet.json").read_text()) == summary
        assert summary.pop("sha256") == hashlib.sha256(path.read_bytes()).hexdigest()
        [(metadata,)] = duckdb.sql(f"SELECT value FROM parquet_kv_metadata('{path}')").fetchall()
        assert json.loads(metadata) == summary
        return summary["totals"], duckdb.sql(f"FROM '{path}' SELECT {selection}").fetchall()

    totals, rows = export_and_query("transfers", "currency, status, count(*), sum(amount) GROUP BY ALL ORDER BY ALL")
    assert rows == [("KES", "committed", 1, MAX_U64), ("UGX", "committed", 2, 5 + 2**63), ("UGX", "rejected", 1, 2**63)]
    for currency, status, count, amount in rows:
        assert (totals[currency][f"{status}_count"], totals[currency][f"{status}_amount"]) == (count, str(amount))
    assert export_and_query("transfers", "reason WHERE status = 'rejected'")[1] == [("overflow",)]

    _, rows = export_and_query("balances", "id, balance")
    assert rows == [(MAX_U64, -MAX_U64), (2**63, MAX_U64), (7, 2**63 - 6), (8, MAX_U64), (9, 2**63 - 40)]
    totals, rows = export_and_query("balances", "currency, sum(balance) GROUP BY ALL")
    assert dict(rows) == {"KES": 0, "UGX": 2 * MAX_U64 - 45}
    assert dict(rows) == {currency: int(total["balance"]) for currency, total in totals.items()}

    names = ["opening_balance", "debits", "credits", "closing_balance"]
    totals, rows = export_and_query("statement", f"currency, {','.join(f'sum({name})' for name in names)} GROUP BY ALL")
    assert sorted(rows) == [(currency, *(int(total[name]) for name in names)) for currency, total in totals.items()]
    assert totals["KES"]["debits"] == str(MAX_U64)


def test_every_source_gives_the_same_bytes_for_a_past_height(start_local_cluster, tmp_path):
    cluster = start_cluster_with_extreme_values(start_local_cluster, tmp_path)
    height = cluster.run_json("freeze", 8)["height"]
    for command in ["unfreeze 8", "open-account 10 --currency UGX", "transfer --debit 8 --credit 10 --amount 3"]:
        cluster.run_command(*command.split())
    status = cluster.run_json("cluster", "status")

    def export_tables(*source):
        return [
            cluster.run_json("export", table, option, height, "--output", f"table.{extension}", *source)
            for table, option in [("transfers", "--to"), ("balances", "--height"), ("statement", "--to")]
            for extension in ["csv", "parquet"]
        ]

    expected = export_tables()
    assert [summary["row_count"] for summary in expected] == [5] * 6
    assert export_tables("--url", status["nodes"][0]["url"]) == expected
    assert export_tables("--node", "verifier-1") == expected
    cluster.run_command("cluster", "down")
    assert export_tables() == expected
    assert "above the final height" in cluster.run_failing_command(
        "export", "balances", "--height", 10**9, "--output=future.csv"
    )
    assert not (tmp_path / "future.csv").exists()
