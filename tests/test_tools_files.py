"""What the tools' files say about money, and who can read them."""

import csv
import json
import resource
import signal
import subprocess

import pyarrow.compute
import pyarrow.parquet
import pytest
from local_cluster import make_transfer, start_cluster

from harness.cluster import wait_until

ACCOUNTS = """id,currency,balance,kind
1,KES,-20000,issuer
2,KES,20000,wallet
3,KES,0,wallet
4,USD,-500,issuer
5,USD,500,wallet
"""
# The command, and the currency of its entry.
HISTORY = [
    ('transfer --debit 2 --credit 3 --amount 12900 --reference =1+1,"a"', "KES"),
    ("transfer --debit 5 --credit 4 --amount 100", "USD"),
    ("transfer --debit 5 --credit 2 --amount 7", "USD"),
    ("transfer --debit 3 --credit 99 --amount 8", "KES"),
    # Account 6 is opened only afterwards.
    ("transfer --debit 6 --credit 5 --amount 9", None),
    ("open-account 6 --currency USD", "USD"),
    ("transfer --debit 5 --credit 6 --amount 93", "USD"),
    ("transfer --debit 6 --credit 5 --amount 94", "USD"),
    ("freeze 6", "USD"),
]
TOTALS = {
    "KES": {"committed_count": 1, "committed_amount": "12900", "rejected_count": 1, "rejected_amount": "8"},
    "USD": {"committed_count": 2, "committed_amount": "193", "rejected_count": 2, "rejected_amount": "101"},
    "unknown": {"rejected_count": 1},
}
CURRENCIES = [currency for _, currency in HISTORY]
SIZE_OPTIONS = ["--sequencers=1", "--verifiers=4"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("files")
    (directory / "accounts.csv").write_text(ACCOUNTS)
    with start_cluster(directory, *SIZE_OPTIONS, "--accounts-file=accounts.csv") as cluster:
        for command, _ in HISTORY:
            cluster.try_command(*command.split())
        wait_until(
            lambda: cluster.run_json("audit", "--node=verifier-0")["end_position"] == len(HISTORY), "it is on disk"
        )
        yield cluster


def read_rows(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def test_every_source_exports_currencies_and_totals_for_each(cluster, tmp_path):
    path = tmp_path / "log.csv"
    for source in [
        [],
        ["--node=verifier-0"],
        ["--url", cluster.urls["verifier-1"]],
        ["--url", cluster.urls["gateway"]],
    ]:
        assert cluster.run_json("export", "transfers", "--output", path, *source)["totals"] == TOTALS, source
        assert [row["currency"] or None for row in read_rows(path)] == CURRENCIES, source
    assert bytes.fromhex(read_rows(path)[0]["reference"]).rstrip(b"\0") == b'=1+1,"a"'


def test_feed_log_pages_and_sink_have_the_currencies(cluster, postgres_server):
    entries = [json.loads(line) for line in cluster.run_command("feed", "--once").splitlines()]
    assert [entry["currency"] for entry in entries] == CURRENCIES
    for server in ["gateway", "verifier-0"]:
        assert cluster.fetch_json(f"/v1/log?min_height={entries[-1]['height']}", server=server)["entries"] == entries
    cluster.run_command("sink", "--database", postgres_server.url, "--once")
    rows = postgres_server.run_query("SELECT coalesce(currency, 'null') FROM attestlog_entries ORDER BY position")
    assert rows == [currency or "null" for currency in CURRENCIES]


def test_parquet_amounts_subtract_with_a_sign(cluster, tmp_path):
    cluster.run_command("export", "transfers", "--output", tmp_path / "log.parquet")
    amounts = pyarrow.parquet.read_table(tmp_path / "log.parquet")["amount"]
    assert pyarrow.types.is_decimal(amounts.type)
    assert amounts[2].as_py() - amounts[1].as_py() == -93
    assert pyarrow.compute.negate(amounts)[1].as_py() == -100


@pytest.mark.parametrize("command", ["export transfers --to", "export statement --from", "cutoff"])
def test_date_without_separators_is_refused(cluster, tmp_path, command):
    options = [] if command == "cutoff" else ["--output", tmp_path / "period.csv"]
    result = cluster.try_command(*command.split(), "20270131", *options)
    assert result.returncode and "ambiguous" in result.stderr
    cluster.run_command(*command.split(), "height:1", *options)


def test_exported_balances_start_an_equal_ledger(cluster, tmp_path):
    cluster.run_command("export", "balances", "--output", tmp_path / "old.csv")
    assert [row["frozen"] for row in read_rows(tmp_path / "old.csv")] == ["false"] * 5 + ["true"]
    with start_cluster(tmp_path, *SIZE_OPTIONS, "--accounts-file=old.csv") as new_cluster:
        new_cluster.run_command("export", "balances", "--output", "new.csv")
        assert new_cluster.submit_transfers(make_transfer(6, 5, 1))[0].get("reason") == "account_frozen"
    assert (tmp_path / "new.csv").read_text() == (tmp_path / "old.csv").read_text()


def test_files_are_private_and_never_become_more_readable(cluster, tmp_path):
    for name, mode in [("private.csv", 0o600), ("public.csv", 0o644), ("group.csv", 0o640), ("target.csv", 0o600)]:
        (tmp_path / name).touch()
        (tmp_path / name).chmod(mode)
    (tmp_path / "link.csv").symlink_to("target.csv")
    exports = [("transfers", "new.parquet"), ("statement", "private.csv"), ("balances", "public.csv")]
    commands = [["export", table, "--output", tmp_path / name] for table, name in exports]
    commands += [["export", "balances", "--output", tmp_path / name] for name in ["group.csv", "link.csv"]]
    for command in [*commands, ["feed", "--once", "--output", tmp_path / "feed.jsonl"]]:
        assert cluster.start_command(*command, umask=0, stdout=subprocess.DEVNULL).wait() == 0
    modes = {path.name: path.stat().st_mode & 0o777 for path in tmp_path.iterdir()}
    assert modes == dict.fromkeys(modes, 0o600) | {"group.csv": 0o640}
    assert (tmp_path / "link.csv").is_symlink() and len(read_rows(tmp_path / "target.csv")) == 6


@pytest.mark.parametrize("file_size_limit", [100, 300])
@pytest.mark.parametrize("action", [signal.SIG_DFL, signal.SIG_IGN], ids=["killed", "write-error"])
def test_failed_export_changes_nothing(cluster, tmp_path, file_size_limit, action):
    """The first limit stops the table, and the second only its summary."""

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, action)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (file_size_limit, file_size_limit))

    arguments = ["export", "transfers", "--output", tmp_path / "log.csv"]
    cluster.run_command(*arguments)
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert (
        cluster.start_command(*arguments, "--to=0", preexec_fn=limit_file_size, stderr=subprocess.DEVNULL).wait() != 0
    )
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def test_verify_accepts_real_documents_and_no_altered_one(cluster):
    def is_valid(kind, text):
        command = [cluster.binary, "verify", kind, "-", "--genesis", cluster.directory / "genesis.json"]
        return subprocess.run(command, input=text, text=True, capture_output=True).returncode == 0

    transfer_id = cluster.fetch_json("/v1/log")["entries"][0]["id"]
    for kind, document in [
        ("receipt", cluster.run_json("lookup", transfer_id)),
        ("receipt", cluster.fetch_json(f"/v1/transfers/{transfer_id}")),
        ("balance", cluster.run_json("balance", 3)),
        ("balance", cluster.fetch_json("/v1/accounts/3?proof=true")),
    ]:
        text, name = json.dumps(document, indent=2), "amount" if kind == "receipt" else "balance"
        assert is_valid(kind, text)
        for fields in [f'"{name}": "1", "{name}"', f'"{name.title()}": "1", "{name}"', f'"note": "USD", "{name}"']:
            assert not is_valid(kind, text.replace(f'"{name}"', fields)), fields
        assert not is_valid(kind, json.dumps(document | {"status": "conflict"}))
