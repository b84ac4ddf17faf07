"""The commands about an account's past equal an independent model, from the cluster and from a backup."""

import csv
import json

import pytest
from history_model import REFERENCES, create_model, fetch_page, parse_row, read_history
from local_cluster import make_transfer, start_cluster
from retention_settings import format_retention
from test_archive_commands import SHORT_ID_WINDOW, pay_account

from harness.cluster import GATEWAY, wait_until

SOURCES = [[], ["--archive=backup"]]
# The first scan of an archive covers 256 blocks.
MIN_HEIGHT = 300


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("past"), "--sequencers=1", "--verifiers=1", "--accounts=10") as cluster:
        cluster.model = model = create_model(cluster, seed=2, account_count=2)
        cluster.account = next(iter(model.accounts))
        while len(model.sent_requests) < MIN_HEIGHT:
            model.run_step()
        # A past time needs a later block.
        pay_account(cluster, 2)
        cluster.run_command("backup", "verifier-0", "--output=backup")
        entries = read_history(cluster, GATEWAY, cluster.account, limit=1000)
        cluster.outcomes = select_outcomes(entries)
        assert list(map(parse_row, cluster.outcomes[1:])) == model.accounts[cluster.account].rows
        yield cluster


def select_outcomes(entries):
    """A client that sends an envelope twice may add a duplicate at any time."""
    return [entry for entry in entries if entry["status"] in ("committed", "rejected")]


def read_outcomes(cluster, *options):
    entries, position = [], []
    while True:
        page = cluster.run_json("history", cluster.account, *options, *position)
        entries += page["entries"]
        if page["next"] is None:
            return select_outcomes(entries)
        position = ["--from", page["next"]]


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize(("order", "step"), [("asc", 1), ("desc", -1)])
def test_history_has_balances_in_both_orders(cluster, source, order, step):
    outcomes, options = cluster.outcomes, ["--order", order, *source]
    for limit in (120, 1000):
        assert read_outcomes(cluster, "--limit", limit, *options) == outcomes[::step]
    period = ["--from-time", outcomes[20]["timestamp"], "--to-time", outcomes[-20]["timestamp"]]
    expected = [entry for entry in outcomes[20:-20] if parse_row(entry).reference == REFERENCES[0]]
    assert read_outcomes(cluster, "--limit=40", "--reference", REFERENCES[0], *period, *options) == expected[::step]


@pytest.mark.parametrize("source", SOURCES)
def test_past_balance_equals_the_gateways(cluster, source):
    entry = cluster.outcomes[100]
    report = cluster.run_json("balance", cluster.account, "--at", entry["timestamp"], *source)
    assert report == fetch_page(cluster, GATEWAY, f"/v1/accounts/{cluster.account}", at=entry["timestamp"])
    assert report["balance"] == entry["balance_after"]
    assert "did not exist" in cluster.run_failing_command("balance", 11, "--at", entry["timestamp"], *source)


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("is_from_genesis", [False, True])
def test_statement_lines_lead_from_the_opening_to_the_closing_balance(cluster, source, is_from_genesis):
    outcomes = cluster.outcomes[:-20]
    start_height = 0 if is_from_genesis else outcomes[20]["height"]
    options = [f"--from=height:{start_height}", "--to", outcomes[-1]["timestamp"], "--account", cluster.account]
    summary = cluster.run_json("export", "statement", "--lines", "--output=lines.csv", *options, *source)
    assert summary["totals"] == cluster.run_json("export", "statement", "--output=totals.csv", *options)["totals"]
    expected = [
        [entry["id"], entry["credit"], f"-{entry['amount']}", entry["balance_after"]]
        if entry["debit"] == cluster.account
        else [entry["id"], entry["debit"], entry["amount"], entry["balance_after"]]
        for entry in outcomes
        if entry["height"] > start_height
        and entry["status"] == "committed"
        and entry["kind"] in ("transfer", "capture")
    ]
    with open(cluster.working_directory / "lines.csv") as file:
        rows = [
            [row[name] for name in ("id", "counterparty", "amount", "balance_after")] for row in csv.DictReader(file)
        ]
    assert rows == expected and len(rows) > 50


def test_statement_lines_need_one_existing_account(cluster):
    command = ["export", "statement", "--lines", "--output=lines.csv"]
    assert "exactly one --account" in cluster.run_failing_command(*command, "--account=1,2")
    assert "account 11 does not exist" in cluster.run_failing_command(*command, "--account=11")


def test_commands_name_pruning_as_the_cause_and_read_what_is_retained(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=10", *SHORT_ID_WINDOW) as cluster:
        payment = pay_account(cluster, 2)[1]
        time = cluster.read_block(payment["height"])["timestamp"]

        def restart_with(settings):
            cluster.run_command("cluster", "down")
            for name in cluster.node_names:
                cluster.get_node_path(name, "node.toml").write_text(settings)
            cluster.run_command("cluster", "up")

        def look_up_pruned_payment():
            cluster.submit_transfers(*(make_transfer(5, 6, 1) for _ in range(100)))
            result = cluster.try_command("lookup", payment["id"], "--json")
            return json.loads(result.stdout or "{}").get("reason") == "history_pruned" and result

        restart_with(format_retention("1s") + "tuning.snapshot_interval_entries = 100\n")
        result = wait_until(look_up_pruned_payment, "every node has pruned the payment", 180)
        assert result.returncode == 1 and "--archive" in result.stderr
        # Nothing more is pruned.
        restart_with(format_retention("1h"))
        error = cluster.run_failing_command("cutoff", time)
        assert "retention has pruned" in error and "later final block" not in error

        height = pay_account(cluster, 3)[1]["height"]
        pay_account(cluster, 4)
        export = ["export", "balances", "--height", height, "--output=balances.csv"]
        assert cluster.run_json(*export, "--node=verifier-0") == cluster.run_json(*export)
