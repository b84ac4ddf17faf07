"""History, past balances, keys, holds and statements, through a gateway and through nodes alone."""

import asyncio

import pytest
from attestlog import (
    AsyncClient,
    ProofVerifier,
    RequestError,
    VerificationError,
    create_capture,
    create_hold,
    create_transfer,
    generate_id,
)
from client_cluster import create_client
from history_model import REFERENCES, create_model

MISSING_ACCOUNT = 1 << 50


class BlockingAsyncClient:
    def __init__(self, client):
        self.client = client

    def __getattr__(self, name):
        return lambda *arguments, **options: asyncio.run(getattr(self.client, name)(*arguments, **options))


@pytest.fixture(params=["gateway", "nodes", "asyncio"])
def reader(request, cluster):
    if request.param == "asyncio":
        return BlockingAsyncClient(create_client(cluster, AsyncClient))
    return create_client(cluster, **{"node_urls" if request.param == "gateway" else "gateway_urls": []})


@pytest.fixture(scope="module")
def model(cluster):
    model = create_model(cluster, seed=3, account_count=2)
    for _ in range(40):
        model.run_step()
    return model


def read_outcomes(client, account, **options):
    """A client that sends an envelope twice may add a duplicate at any time."""
    page = client.read_history(account, limit=7, **options)
    items = page.entries
    while page.next_position is not None:
        page = client.read_history(account, limit=7, from_position=page.next_position, **options)
        items += page.entries
    return [item for item in items if item.entry.result.is_outcome and item.entry.first_position is None]


def test_history_and_past_balances_equal_the_model(reader, model):
    name, state = next(iter(model.accounts.items()))
    opening, *items = read_outcomes(reader, account := int(name))
    actual = [(str(entry.operation.id), entry.position, balance) for entry, balance in items]
    assert actual == [(row.id, row.position, row.balance_after) for row in state.rows]
    assert read_outcomes(reader, account, newest_first=True) == [*items[::-1], opening]
    period = {"from_time_us": items[3].entry.timestamp_us, "to_time_us": items[-3].entry.timestamp_us}
    expected = [item for item, row in zip(items[3:-3], state.rows[3:-3], strict=True) if row.reference == REFERENCES[0]]
    assert read_outcomes(reader, account, reference=REFERENCES[0], **period) == expected != []

    entry, balance = items[10]
    assert reader.read_past_balance(account, entry.timestamp_us) == ("XTS", balance, entry.height, entry.timestamp_us)
    with pytest.raises(RequestError, match="did not exist"):
        reader.read_past_balance(account, opening.entry.timestamp_us - 1)


def test_lookup_of_a_key_returns_the_first_outcomes(reader, cluster):
    client, key = create_client(cluster), str(generate_id())
    assert reader.look_up_key(key) == []
    paid = client.submit_operations([create_transfer(1, 2, 1) for _ in range(12)], idempotency_key=key)
    found, verifier = reader.look_up_key(key), ProofVerifier(cluster.client_genesis)
    assert [(item.id, item.status, item.entry) for item in found] == [
        (item.id, item.status, item.entry) for item in paid
    ]
    assert [verifier.verify_receipt(item.receipt) for item in found] == [item.entry for item in paid]
    for options in [{}, {"node_urls": []}, {"gateway_urls": []}]:
        with pytest.raises(RequestError, match="set it to default"):
            create_client(cluster, key_namespace="other", **options).look_up_key(key)


def test_hold_is_read_while_it_is_open(reader, cluster):
    client = create_client(cluster)
    outcome = client.submit_operation(create_hold(3, 4, 90, 600))
    hold, entry = reader.read_hold(outcome.id), outcome.entry
    assert (hold.id, hold.debit, hold.credit, hold.amount, hold.position) == (outcome.id, 3, 4, 90, entry.position)
    assert hold.expires_at_us // 1000 == entry.timestamp_us // 1000 + 600_000
    client.submit_operation(create_capture(outcome.id))
    assert reader.read_hold(outcome.id) is None


def test_statement_verifies_offline_for_its_subject_alone(cluster):
    client, verifier = create_client(cluster), ProofVerifier(cluster.client_genesis)
    hold_id = client.submit_operation(create_hold(5, 6, 70, 600)).id
    statements = {subject: client.read_statement(subject) for subject in (5, hold_id, MISSING_ACCOUNT)}
    assert (statements[5].account.held, statements[hold_id].hold.amount) == (70, 70)
    assert statements[MISSING_ACCOUNT].account is None
    assert asyncio.run(create_client(cluster, AsyncClient).read_statement(5)).account.available == 999_930
    for subject, statement in statements.items():
        assert verifier.verify_statement(statement.encoded, subject) == statement
        with pytest.raises(VerificationError, match="is about"):
            verifier.verify_statement(statement.encoded, 6)
        with pytest.raises(VerificationError):
            verifier.verify_statement(statement.encoded[:8] + bytes(8) + statement.encoded[16:], subject)
    with pytest.raises(ValueError, match="needs a gateway"):
        create_client(cluster, gateway_urls=[]).read_statement(5)


@pytest.mark.parametrize(
    ("method", "arguments", "options", "message"),
    [
        ("read_history", [1], {"limit": 0}, "limit"),
        ("read_history", [1], {"from_time_us": 2, "to_time_us": 1}, "after its end"),
        ("read_history", [1], {"from_position": -1}, "from_position"),
        ("read_history", [1], {"reference": b"short"}, "reference"),
        ("read_past_balance", [1, 1_800_000_000], {}, "before the genesis"),
        ("look_up_key", [""], {}, "idempotency key"),
        ("look_up_key", [17], {}, "idempotency_key"),
    ],
)
def test_invalid_argument_is_named(cluster, method, arguments, options, message):
    with pytest.raises(ValueError, match=message):
        getattr(create_client(cluster), method)(*arguments, **options)
