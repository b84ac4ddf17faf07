"""Sends every kind of operation through the gateway of an `OperatorCluster` while a procedure runs."""

import http.client
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from operation_requests import ACCOUNT_IDS, make_operation

from harness.cluster import wait_until

ISSUER = "1"
TOKEN_FILE = "teller.token"


def create_token(cluster):
    """Issues a token with every scope for operations, and sends `tokens.toml` to the gateway."""
    scopes = "submit,read,issue,accounts,freeze,limits"
    cluster.run_script(f"attestlog token create teller --scopes {scopes} --dir coordinator > {TOKEN_FILE}")
    cluster.send_tokens("gateway")
    wait_until(lambda: cluster.send_request("gateway", "/v1/status", TOKEN_FILE)[0] == 200, "the token is accepted")


def list_wallet_groups(account):
    """Returns linked groups that open `account`, use every kind of operation on it, and empty it."""
    holds = [make_operation("hold", debit=account, credit=ISSUER, amount=10, timeout_seconds=900) for _ in range(2)]
    return [
        [
            make_operation("open_account", account=account, currency="KES", linked=True, idempotency_key=account),
            make_operation("transfer", debit=ISSUER, credit=account, amount=100),
        ],
        [make_operation("set_limits", account=account, min_balance="0", max_balance="1000")],
        *([hold] for hold in holds),
        [make_operation("capture", hold_id=holds[0]["id"])],
        [make_operation("void", hold_id=holds[1]["id"])],
        [make_operation("freeze", account=account, idempotency_key=f"freeze-{account}")],
        [make_operation("unfreeze", account=account)],
        [make_operation("transfer", debit=account, credit=ISSUER, amount=1000, up_to=True)],
    ]


def commit_operations(cluster, operations):
    """Retries as a backend does. Returns the last result."""

    def try_submit():
        try:
            code, text = cluster.send_request("gateway", "/v1/operations", TOKEN_FILE, {"operations": operations})
        except (OSError, http.client.HTTPException):
            return None
        assert code in (None, 200, 503), text
        results = json.loads(text)["results"] if code == 200 else []
        return all(result["status"] != "pending" for result in results) and results

    results = wait_until(try_submit, f"{operations} have final results", 60)
    assert all(result["status"] == "committed" for result in results), (operations, results)
    return results[-1]


def run_wallet_cycle(cluster):
    results = [commit_operations(cluster, group) for group in list_wallet_groups(str(next(ACCOUNT_IDS)))]
    # Any lost or repeated operation changes what is left in the wallet.
    assert results[-1]["amount"] == "90"


@contextmanager
def send_every_operation(cluster):
    """Fails unless every operation commits once: before the context, during it and after it."""
    if not (cluster.directory / TOKEN_FILE).exists():
        create_token(cluster)
    run_wallet_cycle(cluster)
    stop_event = threading.Event()

    def run_cycles():
        while not stop_event.is_set():
            run_wallet_cycle(cluster)

    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(run_cycles)
        try:
            yield
        finally:
            stop_event.set()
        load.result()
    run_wallet_cycle(cluster)
