"""Requests to a gateway for every kind of operation."""

import http.client
import itertools
import json
import struct
import uuid
from contextlib import closing

from harness.cluster import GATEWAY, wait_until
from harness.workload import generate_id

# Above 2^53, so that a double would round them.
ACCOUNT_IDS = itertools.count(2**53 + 1, 2)


def make_operation(kind, **fields):
    return {"kind": kind, "id": generate_id(), **fields}


def encode_transfer():
    """Returns the canonical encoding of a transfer of 1 from account 1 to account 2."""
    return uuid.UUID(generate_id()).bytes + struct.pack("<3Q16xHBB", 1, 2, 1, 0, 0, 0)


def send_operations(cluster, *operations, key=None, token=None, server=GATEWAY, route="operations", query=""):
    """Returns the status code and the reply."""
    headers = {"Authorization": f"Bearer {token or cluster.token}"} | ({} if key is None else {"Idempotency-Key": key})
    with closing(http.client.HTTPConnection(cluster.get_http_address(server), timeout=60)) as connection:
        connection.request("POST", f"/v1/{route}{query}", json.dumps({route: operations}).encode(), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def submit_operations(cluster, *operations, **options):
    """Repeats the request as a backend does, until it has final results."""

    def try_submit():
        status_code, reply = send_operations(cluster, *operations, **options)
        assert status_code in (200, 429, 503), reply
        results = reply.get("results", [])
        return all(result["status"] != "pending" for result in results) and results

    return wait_until(try_submit, "the operations have final results")


def submit_for_codes(cluster, *operations, **options):
    """Returns the reason or else the status of each result."""
    return [result.get("reason", result["status"]) for result in submit_operations(cluster, *operations, **options)]


def open_wallet(cluster, issuer, balance=0):
    account = str(next(ACCOUNT_IDS))
    operations = [make_operation("open_account", account=account, currency="XTS", linked=balance > 0)]
    operations += [make_operation("transfer", debit=issuer, credit=account, amount=balance)] * (balance > 0)
    assert set(submit_for_codes(cluster, *operations)) == {"committed"}
    return account


def read_account(cluster, account, *fields, server=GATEWAY):
    reply = cluster.fetch_json(f"/v1/accounts/{account}?fresh=true", server=server)
    return tuple(reply[field] for field in fields)
