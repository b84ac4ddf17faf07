"""Real nodes continue from the cluster directory of each past release."""

import json

import pytest
from history_model import remove_balance
from local_cluster import LocalCluster, make_transfer
from operation_requests import make_operation, submit_for_codes
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, unpack_release

BALANCES = {1: -5300, 254700000001: 3834, 254700000002: 1166, 254700000003: 300}
STORED_FILE_PATTERNS = ["manifest", "journal/*.journal", "segments/*.segment", "snapshots/*.snapshot", "history/*"]


def check_audit(cluster, end_position):
    for name in NODE_NAMES:
        audit = cluster.run_json("audit", "--node", name, "--replay")
        assert audit["valid"] and audit["replayed"] and audit["end_position"] == end_position, name


@pytest.mark.parametrize("version", ["0.1.0"])
def test_nodes_continue_from_a_stored_directory(tmp_path, version):
    entries = [json.loads(line) for line in (RELEASE_DIRECTORY / f"{version}.jsonl").read_text().splitlines()]
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / f"{version}.tar.xz")
        assert all(any(cluster.get_data_directory("observer-0").glob(pattern)) for pattern in STORED_FILE_PATTERNS)
        history_paths = list(cluster.directory.glob("data/observer-0/history/*"))
        check_audit(cluster, len(entries))
        submit_token = cluster.run_json("token", "create", "checkout", "--scopes=submit")["token"]
        cluster.start_nodes()
        # Only the first start changes the gateway's permissions.
        cluster.run_command("cluster", "up")

        rows = [entry | {"currency": "KES"} for entry in entries]
        *logged_rows, grant = map(json.loads, cluster.run_command("feed", "--once").splitlines())
        assert logged_rows == rows
        assert (grant["kind"], grant["status"]) == ("set_permissions", "committed")
        for entry in entries:
            outcome = cluster.fetch_json(f"/v1/transfers/{entry['id']}")
            assert (outcome["status"], outcome["position"]) == (entry["status"], entry["position"])
        for account, balance in BALANCES.items():
            assert cluster.run_json("balance", account)["balance"] == str(balance)
            expected_entries = [entry for entry in entries if str(account) in (entry["debit"], entry["credit"])]
            history = cluster.run_json("history", account)["entries"]
            assert list(map(remove_balance, history)) == expected_entries

        repeated_transfer = {name: entries[0][name] for name in ["id", "debit", "credit", "amount"]}
        [repeated] = cluster.submit_transfers(repeated_transfer)
        assert (repeated["status"], repeated["position"]) == ("committed", 0)
        issue = make_operation("transfer", debit=1, credit=254700000002, amount=5)
        assert submit_for_codes(cluster, issue, token=submit_token) == ["unauthorized"]
        limits = make_operation("set_limits", account=254700000002, max_balance=10**6)
        freeze = make_operation("freeze", account=254700000001, direction="debit")
        assert submit_for_codes(cluster, limits, freeze) == ["committed"] * 2
        paid, frozen = cluster.submit_transfers(make_transfer(1, 254700000002, 5), make_transfer(1, 254700000003, 5))
        assert (paid["status"], frozen["reason"]) == ("committed", "account_frozen")
        cluster.run_command("compare", "--height", frozen["height"] + 2)
        cluster.run_command("cluster", "down")
        check_audit(cluster, frozen["position"] + 1)

        # A node recovers from an unreadable snapshot, vote record or index by itself, which would hide a format change.
        for name in NODE_NAMES:
            output = cluster.read_output(name)
            assert "disk=Intact" in output and "ERROR" not in output and "cannot recover" not in output, output
        # The stored index names no block hash, so it must have been replaced.
        new_history_paths = set(cluster.directory.glob("data/observer-0/history/*"))
        assert new_history_paths and new_history_paths.isdisjoint(history_paths)
