"""The client against mock servers that fail or return false replies."""

import itertools
import time
from uuid import uuid4

import pytest
from attestlog import (
    Client,
    RequestError,
    Result,
    Status,
    UnavailableError,
    VerificationError,
    create_freeze,
    create_transfer,
)
from mock_server import CLOSE_CONNECTION, create_client, format_receipts, serve_blocks
from proof_builder import GENESIS, VECTORS, build_absence, build_block, build_receipt, flip_bit
from test_client_proofs import BALANCE_ACCOUNT_ID

TRANSFER = create_transfer(1, 2, 250)
COMMITTED = format_receipts(build_receipt(TRANSFER))
FALSE_REPLIES = [
    CLOSE_CONNECTION,
    500,
    302,
    499,
    b"not json",
    b"[" * 100_000,
    {"results": []},
    {"results": [7]},
    {"results": [{"receipt": "zz"}]},
    *({"results": [{"status": status}]} for status in ("committed", "rejected", "expired", "pending")),
    format_receipts(flip_bit(build_receipt(TRANSFER), -5)),
    format_receipts(build_receipt(TRANSFER, phase=0)),
    format_receipts(build_receipt(TRANSFER, Result.DUPLICATE)),
    format_receipts(build_receipt(create_transfer(1, 2, 250))),
]


@pytest.mark.parametrize("reply", FALSE_REPLIES, ids=range(len(FALSE_REPLIES)))
def test_unproven_reply_is_pending_and_causes_failover_with_the_same_request(start_server, reply):
    faulty, honest = start_server(reply), start_server(COMMITTED)
    assert create_client(faulty).submit_operation(TRANSFER, timeout=0.2).status is Status.PENDING
    assert create_client(faulty, honest).submit_operation(TRANSFER).status is Status.COMMITTED
    assert honest.requests == [request for request in faulty.requests if "lookup" not in request[0]][-1:]


def test_status_and_position_come_from_the_receipt(start_server):
    gateway = start_server(format_receipts(build_receipt(TRANSFER, Result.INSUFFICIENT_FUNDS)))
    outcome = create_client(gateway).submit_operation(TRANSFER)
    assert (outcome.status, outcome.reason, outcome.entry.position) == (Status.REJECTED, "insufficient_funds", 0)
    assert create_client(gateway).submit_operation(TRANSFER._replace(amount=251)).status is Status.CONFLICT


def test_retry_sends_whole_groups_and_omits_final_ones(start_server):
    group = [create_transfer(1, 2, 1, linked=True), create_transfer(2, 3, 1)]
    receipts = [build_receipt(operation, position=index) for index, operation in enumerate((TRANSFER, *group))]
    gateway = start_server(format_receipts(*receipts[:2]), format_receipts(*receipts[1:]))
    outcomes = create_client(gateway).submit_operations([TRANSFER, *group])
    assert [outcome.status for outcome in outcomes] == [Status.COMMITTED] * 3
    first_request, second_request = (body["transfers"] for _, body in gateway.requests)
    assert second_request == first_request[1:]


def test_no_request_is_sent_during_retry_after(start_server):
    gateway = start_server(429, COMMITTED)
    outcome = create_client(gateway).submit_operation(TRANSFER, timeout=2)
    assert (outcome.status, len(gateway.requests)) == (Status.PENDING, 1)


def test_unresponsive_gateway_gives_pending_at_the_deadline(start_server):
    gateway = start_server(get_reply=lambda path: time.sleep(2) or CLOSE_CONNECTION)
    outcome = create_client(gateway).submit_operation(TRANSFER, timeout=0.3)
    assert outcome.status is Status.PENDING
    assert "timed out" in outcome.detail


def test_refusal_raises_only_if_nothing_may_have_been_submitted(start_server):
    with pytest.raises(RequestError, match="401"):
        create_client(start_server(401)).submit_operation(TRANSFER)
    client = create_client(start_server(CLOSE_CONNECTION, 401))
    assert client.submit_operation(TRANSFER, timeout=1).status is Status.PENDING


def test_nodes_never_receive_the_gateway_token(start_server):
    gateway, node = start_server(503), start_server(COMMITTED)
    create_client(gateway, nodes=[node]).submit_operation(TRANSFER)
    assert (gateway.authorization, node.authorization) == ("Bearer submit", "Bearer read")
    with pytest.raises(ValueError, match="node_token"):
        Client(GENESIS, gateway_urls=[gateway.url], gateway_token="submit", node_urls=[node.url])


def test_lost_reply_is_recovered_from_a_node(start_server):
    client = create_client(start_server(CLOSE_CONNECTION), nodes=[start_server(503), start_server(COMMITTED)])
    assert client.submit_operation(TRANSFER).status is Status.COMMITTED


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ([build_absence(1, TRANSFER.id), build_absence(2, TRANSFER.id)], Status.EXPIRED),
        ([build_absence(0, TRANSFER.id)], Status.EXPIRED),
        ([build_absence(1, TRANSFER.id), build_absence(1, TRANSFER.id, uuid4())], Status.PENDING),
        ([build_absence(1, TRANSFER.id), build_absence(2, uuid4())], Status.PENDING),
        ([build_absence(1, TRANSFER.id), build_absence(4, TRANSFER.id)], Status.PENDING),
        ([flip_bit(build_absence(0, TRANSFER.id), -1)], Status.PENDING),
    ],
    ids=["exactly-a-third", "half", "same-verifier", "other-id", "sequencer", "forged"],
)
def test_expired_requires_a_blocking_set(start_server, statements, expected):
    nodes = [start_server({"results": [{"status": "expired"}], "absence": data.hex()}) for data in statements]
    assert create_client(nodes=nodes).look_up_outcomes([TRANSFER])[0].status is expected


def test_balance_below_the_height_of_a_receipt_is_rejected(start_server):
    balance = {"proof": VECTORS["balance_proof"], "height": 1000}
    gateway = start_server(balance, format_receipts(build_receipt(TRANSFER, height=9)), balance)
    client = create_client(gateway)
    assert client.read_account(BALANCE_ACCOUNT_ID).height < 9
    client.submit_operation(TRANSFER)
    with pytest.raises(UnavailableError, match="below the verified height 9"):
        client.read_account(BALANCE_ACCOUNT_ID, timeout=2)
    assert gateway.requests[-1][0].endswith("min_height=9")


def deny_account(handler):
    handler.send_response(404)
    handler.end_headers()
    handler.wfile.write(b'{"detail": "account 1 does not exist", "height": 9}')


@pytest.mark.parametrize(
    ("gateways", "nodes", "expected_status_code"),
    [
        ([deny_account, 503], [], None),
        ([503], [deny_account, deny_account], None),
        ([], [deny_account], None),
        ([503], [deny_account], None),
        ([], [deny_account, 503], None),
        ([404], [], None),
        ([401], [401, deny_account], 401),
    ],
)
def test_no_unsigned_404_denies_an_account(start_server, gateways, nodes, expected_status_code):
    client = create_client(*map(start_server, gateways), nodes=list(map(start_server, nodes)))
    with pytest.raises(RequestError if expected_status_code else UnavailableError) as raised:
        client.read_account(1, timeout=20 if expected_status_code else 1)
    assert getattr(raised.value, "status_code", None) == expected_status_code


def test_balance_of_another_account_and_a_false_404_cause_failover(start_server):
    honest = start_server({"proof": VECTORS["balance_proof"]})
    assert create_client(start_server(deny_account), honest).read_account(BALANCE_ACCOUNT_ID).balance == 1_000_000
    with pytest.raises(UnavailableError, match="expected 1"):
        create_client(honest).read_account(1, timeout=1)


@pytest.mark.parametrize("false_entries", [[], [{"height": 2}]], ids=["withheld", "skipped"])
def test_follower_gets_every_entry_despite_a_faulty_server(start_server, false_entries):
    transfers = [create_transfer(1, 2, amount) for amount in (1, 2, 3)]
    header, first_block = build_block(GENESIS.header, transfers[:2])
    blocks = [first_block, build_block(header, transfers[2:])[1]]
    faulty = start_server(get_reply=serve_blocks(blocks, lambda path: false_entries))
    honest = start_server(get_reply=serve_blocks(blocks, lambda path: [{"height": 2 if "from=2" in path else 1}]))
    entries = itertools.islice(create_client(faulty, honest).follow_log(1), 2)
    assert [entry.operation for entry in entries] == transfers[1:]


def test_chain_that_does_not_descend_from_start_is_rejected(start_server):
    start, first_block = build_block(GENESIS.header, [TRANSFER])
    other_header, _ = build_block(GENESIS.header, [create_transfer(1, 2, 3)])
    server = start_server(get_reply=serve_blocks([first_block, build_block(other_header, [TRANSFER])[1]], list))
    with pytest.raises(VerificationError, match="parent_hash at height 2"):
        create_client(server).verify_chain(start)


@pytest.mark.parametrize(
    ("operations", "message"),
    [
        *(([create_transfer(1, 2, amount)], "amount must be") for amount in (-1, 2**64, 2.5, "3", True)),
        ([create_transfer(1, 2, 3, reference=b"short")], "reference must be"),
        ([create_transfer(1, 2, 3)._replace(id=uuid4())], "version 7"),
        ([create_transfer(1, 2, 3, linked=True)], "must not be linked"),
        ([*(create_transfer(1, 2, 3, linked=True) for _ in range(1024)), create_transfer(1, 2, 3)], "group has 1025"),
        ([TRANSFER], "appears twice"),
        ([create_freeze(1)], "requires a Client with a signer"),
    ],
)
def test_invalid_operation_raises_before_anything_is_sent(start_server, operations, message):
    gateway = start_server(COMMITTED)
    with pytest.raises(ValueError, match=message):
        create_client(gateway).submit_operations([TRANSFER, *operations])
    assert gateway.requests == []
