"""A model of a few accounts that shares no code with the ledger, random operations on them, and the comparison."""

import itertools
import random
from dataclasses import dataclass, field
from urllib.parse import urlencode

from operation_requests import make_operation, open_wallet, submit_operations

from harness.cluster import wait_until

FRESH = {"fresh": "true"}
ISSUER = "900000"
REFERENCES = [f"INV-{number}" for number in range(3)]


@dataclass
class Row:
    id: str
    position: int
    status: str
    reference: str
    balance_after: int


@dataclass
class Account:
    balance: int = 0
    held: int = 0
    rows: list = field(default_factory=list)


class LedgerModel:
    """Predicts each result before it is sent. Only positions and the ids of keyed requests come from the cluster."""

    def __init__(self, cluster, issuer, seed, account_count):
        self.cluster, self.random = cluster, random.Random(seed)
        self.accounts = {open_wallet(cluster, issuer): Account() for _ in range(account_count)}
        self.holds, self.sent_requests = [], []
        for account in self.accounts:
            self.submit(
                make_operation("transfer", debit=issuer, credit=account, amount=1000), "committed", {account: 1000}
            )

    def submit(self, operation, expected_status, changes, key=None):
        operation["reference"] = self.random.choice(REFERENCES)
        [result] = submit_operations(self.cluster, operation, key=key)
        assert result["status"] == expected_status, (operation, result)
        for account, change in changes.items():
            state = self.accounts[account]
            state.balance += change
            state.rows.append(
                Row(result["id"], result["position"], expected_status, operation["reference"], state.balance)
            )
        self.sent_requests.append((operation, key, result))
        return result

    def run_step(self):
        debit, credit = self.random.sample(sorted(self.accounts), 2)
        available = self.accounts[debit].balance - self.accounts[debit].held
        amount = self.random.randint(1, 700)
        fields, is_covered = {"debit": debit, "credit": credit, "amount": amount}, amount <= available
        status = "committed" if is_covered else "rejected"
        kind = self.random.choice(["transfer", "keyed", "sweep", "hold", "resolution", "retry"])
        if kind == "retry":
            self.repeat_request(self.random.choice(self.sent_requests))
        elif kind == "resolution" and self.holds:
            self.resolve_hold()
        elif kind == "hold":
            result = self.submit(make_operation("hold", timeout_seconds=3600, **fields), status, {debit: 0, credit: 0})
            self.holds += [(result["id"], debit, credit, amount)] * is_covered
            self.accounts[debit].held += amount * is_covered
        elif kind == "sweep" and available > 0:
            moved = min(amount, available)
            self.submit(make_operation("transfer", up_to=True, **fields), "committed", {debit: -moved, credit: moved})
        else:
            moved, key = amount * is_covered, f"key-{len(self.sent_requests)}" if kind == "keyed" else None
            self.submit(make_operation("transfer", **fields), status, {debit: -moved, credit: moved}, key)

    def resolve_hold(self):
        hold_id, debit, credit, amount = self.holds.pop(self.random.randrange(len(self.holds)))
        moved = self.random.choice([0, self.random.randint(1, amount)])
        operation = (
            make_operation("capture", hold_id=hold_id, amount=moved)
            if moved
            else make_operation("void", hold_id=hold_id)
        )
        self.submit(operation, "committed", {debit: -moved, credit: moved})
        self.accounts[debit].held -= amount

    def repeat_request(self, request):
        """A keyed retry has a new id, so it adds a `duplicate_key` entry. Neither kind of retry moves money."""
        operation, key, first_result = request
        retry = operation | ({"id": make_operation("transfer")["id"]} if key else {})
        [result] = submit_operations(self.cluster, retry, key=key)
        assert [result[name] for name in ("id", "status", "position")] == [
            first_result[name] for name in ("id", "status", "position")
        ]


def fetch_page(cluster, server, path, **parameters):
    """Repeats the request while the server is catching up, indexing or overloaded."""

    def try_fetch():
        status_code, reply = cluster.send_request(f"{path}?{urlencode(parameters | FRESH)}", server=server)
        assert status_code in (200, 429, 503), reply
        return status_code == 200 and reply

    return wait_until(try_fetch, f"{server} answers {path} with {parameters}")


def read_history(cluster, server, account, **parameters):
    entries, position = [], {}
    while True:
        page = fetch_page(cluster, server, f"/v1/accounts/{account}/history", **parameters, **position)
        entries += page["entries"]
        if page["next"] is None:
            return entries
        assert len(page["entries"]) == parameters["limit"]
        position = {"from": page["next"]}


def remove_balance(entry):
    """Returns the fields that an entry of a history shares with the log's."""
    return {name: value for name, value in entry.items() if name != "balance_after"}


def parse_row(entry):
    reference = bytes.fromhex(entry["reference"]).rstrip(b"\0").decode()
    return Row(entry["id"], entry["position"], entry["status"], reference, int(entry["balance_after"]))


def check_account(cluster, model, server, account):
    entries = read_history(cluster, server, account, limit=model.random.randint(5, 15))
    outcomes = [entry for entry in entries if entry["status"] in ("committed", "rejected")]
    assert (outcomes[0]["kind"], outcomes[0]["balance_after"]) == ("open_account", "0")
    assert list(map(parse_row, outcomes[1:])) == model.accounts[account].rows
    for previous, entry in itertools.pairwise(entries):
        assert entry in outcomes or entry["balance_after"] == previous["balance_after"]

    # A client that sends an envelope twice may add a duplicate at any time.
    last = {"from": entries[-1]["position"]}
    path, limit = f"/v1/accounts/{account}/history", model.random.randint(1, 20)
    assert fetch_page(cluster, server, path, order="desc", limit=limit, **last)["entries"] == entries[::-1][:limit]
    middle = model.random.choice(outcomes)
    earlier = [entry for entry in entries if entry["timestamp"] < middle["timestamp"]]
    assert read_history(cluster, server, account, order="desc", limit=4, to_time=middle["timestamp"]) == earlier[::-1]
    reference = model.random.choice(REFERENCES)
    selected = read_history(cluster, server, account, limit=3, reference=reference, to_time=middle["timestamp"])
    assert selected == [entry for entry in earlier if parse_row(entry).reference == reference]

    if earlier:
        past = fetch_page(cluster, server, f"/v1/accounts/{account}", at=earlier[-1]["timestamp"])
        expected = {name: earlier[-1][name] for name in ("height", "timestamp")}
        assert past == expected | {"id": account, "currency": "XTS", "balance": earlier[-1]["balance_after"]}
    return {entry["status"] for entry in entries}


def check_accounts(cluster, model, servers):
    return {
        status
        for server in servers
        for account in model.accounts
        for status in check_account(cluster, model, server, account)
    }


def create_model(cluster, seed, account_count=4):
    cluster.run_command("open-account", ISSUER, "--currency=XTS", "--issuer")
    return LedgerModel(cluster, ISSUER, seed, account_count)
