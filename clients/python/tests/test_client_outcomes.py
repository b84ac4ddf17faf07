"""Stored operations, and the group and `unknown` outcomes that a false server must not change."""

from uuid import UUID

import pytest
from attestlog import Kind, Operation, Result, Status, create_transfer, deserialize_operations, serialize_operations
from mock_server import create_client, format_receipts
from proof_builder import GENESIS, build_absence, build_receipt

# The Rust client's tests have the same text.
STORED_GROUP = (
    "0102000000"
    "0000000000017000800000000000000001000000000000000200000000000000fa00000000000000"
    "0707070707070707070707070707070709000001"
    "00000000000270008000000000000000030000000000000000000000000000000000000000000000"
    "0000000000000000000000000000000000000200"
)
PAYMENT, FEE = create_transfer(1, 2, 250, linked=True), create_transfer(1, 3, 5)


def create_id(time_ms):
    return UUID(int=time_ms << 80 | 7 << 76 | 2 << 62)


def create_dated_transfer(offset_from_genesis_ms):
    return FEE._replace(id=create_id(GENESIS.header.timestamp_us // 1000 + offset_from_genesis_ms))


def format_unknown(operation, reason="history_pruned"):
    return {"results": [{"id": str(operation.id), "status": "unknown", "reason": reason}]}


def test_stored_operations_keep_every_field_and_whole_groups():
    payment = Operation(create_id(1), 1, 2, 250, bytes([7] * 16), 9, linked=True)
    group = [payment, Operation(create_id(2), 3, kind=Kind.FREEZE)]
    assert serialize_operations(group) == STORED_GROUP
    assert deserialize_operations(STORED_GROUP) == group
    with pytest.raises(ValueError, match="must not be linked"):
        serialize_operations([payment])
    for length in range(len(STORED_GROUP)):
        with pytest.raises(ValueError, match="stored operations are invalid"):
            deserialize_operations(STORED_GROUP[:length])


@pytest.mark.parametrize(
    ("operations", "receipts", "expected"),
    [
        ([PAYMENT, FEE], [build_receipt(PAYMENT), build_receipt(FEE, Result.LINKED_FAILED, position=3)], "conflict"),
        ([FEE], [build_receipt(FEE, Result.LINKED_FAILED, position=1)], "conflict"),
        ([PAYMENT, FEE], [build_receipt(FEE, Result.LINKED_FAILED, position=3)], "pending"),
    ],
    ids=["new-fee", "fee-only", "payment-withheld"],
)
def test_server_that_omits_linked_entries_cannot_cause_a_rejection(start_server, operations, receipts, expected):
    outcomes = create_client(start_server(format_receipts(*receipts))).submit_operations(operations, timeout=1)
    assert {(outcome.status, outcome.reason) for outcome in outcomes} == {(expected, None)}


def test_unknown_needs_half_of_the_servers_and_yields_to_a_receipt(start_server):
    transfer = create_dated_transfer(1)
    pruned, observer = format_unknown(transfer), format_receipts(build_receipt(transfer))

    def get_status(gateway_reply, *node_replies):
        client = create_client(start_server(gateway_reply), nodes=[start_server(reply) for reply in node_replies])
        return client.look_up_outcomes([transfer])[0].status

    assert get_status(pruned) is get_status(pruned, pruned, 503) is get_status(503, pruned, pruned) is Status.UNKNOWN
    assert get_status(pruned, pruned, pruned, observer) is Status.COMMITTED
    assert get_status(pruned, 503, 503) is get_status(503, pruned, pruned, 503) is Status.PENDING
    assert get_status(format_unknown(transfer, "before_genesis")) is Status.PENDING
    current = create_transfer(1, 2, 3)
    assert create_client(start_server(format_unknown(current))).look_up_outcomes([current])[0].status is Status.PENDING


@pytest.mark.parametrize(("offset_ms", "expected"), [(-1, ("unknown", "before_genesis")), (0, ("expired", None))])
def test_absence_is_no_expiry_before_the_genesis(start_server, offset_ms, expected):
    transfer = create_dated_transfer(offset_ms)
    node = start_server({"results": [], "absence": build_absence(0, transfer.id).hex()})
    [outcome] = create_client(nodes=[node]).look_up_outcomes([transfer])
    assert (outcome.status, outcome.reason) == expected
