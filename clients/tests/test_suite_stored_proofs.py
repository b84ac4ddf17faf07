"""Stored receipts in the Rust, Python and Java clients, across changes of the epoch."""

import pytest
from attestlog import create_transfer
from drivers import ClientError
from proof_checks import raise_limit


def fetch_trust(connect):
    client = connect()
    client.read_balance(1)
    return client.get_trust()


def test_receipt_is_valid_until_a_key_changes(cluster, connect):
    client = connect()
    [outcome] = client.submit(create_transfer(1, 2, 3))
    stored_proofs, _ = client.get_trust()
    raise_limit(cluster)
    proofs, checkpoint = fetch_trust(connect)
    for trust in [(proofs, checkpoint), (stored_proofs, checkpoint)]:
        assert connect(trust=trust).verify_receipt(outcome.receipt) == outcome.position

    cluster.run_command("cluster", "rekey", "verifier-3")
    verifier = connect(trust=fetch_trust(connect))
    with pytest.raises(ClientError, match=r"^unconfirmed: "):
        verifier.verify_receipt(outcome.receipt)
