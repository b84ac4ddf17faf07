"""A client follows a recovery that keeps its verified head, and reports one that does not."""

import itertools
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from attestlog import (
    Cursor,
    LogDivergedError,
    ProofVerifier,
    Status,
    UnavailableError,
    VerificationError,
    create_transfer,
)
from mock_server import (
    POSSIBLY_PRUNED_REPLY,
    PRUNED_REPLY,
    SELECTORS,
    UNAVAILABLE_REPLY,
    MockLog,
    create_client,
    serve_log,
    serve_proofs,
)
from proof_builder import GENESIS, build_proof

LONG_PAUSE_US, SHORT_PAUSE_US = 100_000_000, 3_000_000
ROUND_LIFETIME_SECONDS = 5


def append_after_pause(log, client, pause_us, block_count=1):
    """`read_block` verifies a header as a submission does, and a lost head does not stop it."""
    log.times_us = itertools.count(next(log.times_us) + pause_us)
    log.append_blocks(*[1] * block_count)
    client.read_block(log.headers[-1].height)


def drop_last_block(log, client, block_count=3):
    log.restore_height(log.headers[-1].height - 1)
    append_after_pause(log, client, SHORT_PAUSE_US, block_count)


def withhold_old_headers(log, reply):
    def get_reply(request):
        is_old = request.query == "Finality" and SELECTORS[request.body[9]] == "Height"
        return reply if is_old else log.get_reply(request)

    return get_reply


def serve_receipt(log, get_proof):
    """Answers lookups and submissions with the result of `get_proof`."""
    return lambda request: serve_proofs(get_proof()) if request.query in (None, "Lookup") else log.get_reply(request)


def build_next_proof(log, transfer):
    return build_proof(transfer, parent=log.headers[-1], incarnation=log.incarnation)


def test_client_and_follower_continue_while_their_head_survives(start_server):
    log = MockLog(1)
    client = create_client(serve_log(start_server, log))
    follower = client.follow_log()
    for height in (1, 2, 3):
        assert (next(follower).height, client.read_head().height) == (height, height)
        log.restore_height(height)
        log.append_blocks(1)
    assert client.read_head().height == 4
    assert client.checkpoint.endswith(f":{log.incarnation.hex()}")


@pytest.mark.parametrize(("earlier_count", "later_count"), [(12, 0), (1, 80)])
def test_longer_pauses_do_not_hide_a_restore(start_server, earlier_count, later_count):
    log = MockLog()
    client = create_client(serve_log(start_server, log))
    for _ in range(earlier_count):
        append_after_pause(log, client, LONG_PAUSE_US)
    drop_last_block(log, client)
    for _ in range(later_count):
        append_after_pause(log, client, LONG_PAUSE_US)
    with pytest.raises(LogDivergedError):
        client.read_head()


@pytest.mark.parametrize(
    "reply", [PRUNED_REPLY, POSSIBLY_PRUNED_REPLY, UNAVAILABLE_REPLY], ids=["pruned", "down", "busy"]
)
@pytest.mark.parametrize("gap_length", [0, 1])
def test_restore_is_noticed_without_the_replaced_height(start_server, reply, gap_length):
    log = MockLog()
    client = create_client(serve_log(start_server, log, withhold_old_headers(log, reply)))
    for _ in range(2):
        append_after_pause(log, client, LONG_PAUSE_US)
    assert client.read_head().height == 2
    drop_last_block(log, client, block_count=2 + gap_length)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_lookup_reports_a_restore_and_submissions_continue(start_server):
    log, transfer = MockLog(1), create_transfer(1, 2, 3)
    client = create_client(serve_log(start_server, log, serve_receipt(log, lambda: build_next_proof(log, transfer))))
    client.read_head()
    log.restore_height(0)
    with pytest.raises(LogDivergedError):
        client.look_up_outcomes([transfer])
    assert client.submit_operation(transfer).status is Status.COMMITTED


def test_new_client_confirms_no_replaced_receipt(start_server):
    log, transfer = MockLog(1), create_transfer(1, 2, 3)
    proof = build_next_proof(log, transfer)
    log.restore_height(1)
    for prove_freshness in (log.prove_freshness, lambda request: 503):
        gateway = start_server(get_reply=serve_receipt(log, lambda: proof), prove_freshness=prove_freshness)
        assert create_client(gateway).submit_operation(transfer, timeout=1).status is Status.PENDING
        assert create_client(gateway).look_up_outcomes([transfer], timeout=1)[0].status is Status.PENDING


def start_client_before_recovery(start_server):
    """Returns a client whose last round has expired, and a transfer whose replaced receipt its gateway serves."""
    log, transfer = MockLog(1), create_transfer(1, 2, 3)
    proof = build_next_proof(log, transfer)
    client = create_client(serve_log(start_server, log, serve_receipt(log, lambda: proof)))
    client.read_head()
    log.restore_height(1)
    time.sleep(ROUND_LIFETIME_SECONDS)
    return client, transfer


def test_running_client_looks_up_no_replaced_receipt(start_server):
    client, transfer = start_client_before_recovery(start_server)
    assert client.look_up_outcomes([transfer], timeout=1)[0].status is Status.PENDING


@pytest.mark.xfail(
    reason="known issue: only a client's first submission needs a round", raises=AssertionError, strict=True
)
def test_running_client_accepts_no_replaced_receipt_for_a_retry(start_server):
    client, transfer = start_client_before_recovery(start_server)
    assert client.submit_operation(transfer, timeout=1).status is Status.PENDING


def test_stored_receipt_is_valid_and_renewed_only_if_its_block_survives(start_server):
    log = MockLog(1)
    receipt = build_next_proof(log, create_transfer(1, 2, 3)).encode_range_receipt()
    log.append_blocks(1, 1)
    for height, is_kept in [(3, True), (1, False)]:
        recovered_log = log.copy_prefix(3)
        recovered_log.restore_height(height)
        client = create_client(
            serve_log(start_server, recovered_log, withhold_old_headers(recovered_log, PRUNED_REPLY))
        )
        client.read_head()
        for verify_receipt in (
            ProofVerifier(GENESIS, epoch_proofs=client.epoch_proofs).verify_receipt,
            client.renew_receipt,
        ):
            if is_kept:
                verify_receipt(receipt)
                continue
            with pytest.raises(VerificationError, match="a recovery has replaced the block at height 2"):
                verify_receipt(receipt)


def test_concurrent_lookups_of_a_new_client_need_no_later_round(start_server):
    def prove_freshness(request):
        rounds.append(request)
        return log.prove_freshness(request)

    log, transfer, rounds = MockLog(), create_transfer(1, 2, 3), []
    proof = build_proof(transfer)
    client = create_client(start_server(get_reply=serve_receipt(log, lambda: proof), prove_freshness=prove_freshness))
    client.look_up_outcomes([transfer])
    round_count = len(rounds)
    with ThreadPoolExecutor(64) as executor:
        outcomes = list(executor.map(client.look_up_outcomes, [[transfer]] * 64))
    assert {outcome.status for [outcome] in outcomes} == {Status.COMMITTED}
    assert len(rounds) == round_count >= 1


@pytest.mark.parametrize("lead_us", [LONG_PAUSE_US, SHORT_PAUSE_US])
def test_new_client_refuses_a_replaced_log_that_was_dated_ahead(start_server, lead_us):
    def prove_freshness(request):
        """The verifiers' round, with the head of the replaced log."""
        return log.prove_freshness(request).removesuffix(log.finalities[-1]) + replaced_log.finalities[-1]

    log = MockLog(1)
    replaced_log = log.copy_prefix(1)
    log.restore_height(1)
    log.append_blocks(1)
    replaced_log.times_us = itertools.count(log.headers[-1].timestamp_us + lead_us)
    replaced_log.append_blocks(1, 1)
    server = start_server(get_reply=log.get_reply, prove_freshness=prove_freshness)
    with pytest.raises(UnavailableError, match="a recovery has replaced the block at height 3"):
        create_client(server, timeout=3).read_head()


def test_signed_round_below_a_verified_block_shows_a_changed_log(start_server):
    log = MockLog(1, 1, 1)
    server = serve_log(start_server, log)
    client = create_client(server, timeout=5)
    assert client.read_head().height == 3
    server.prove_freshness = log.copy_prefix(1).prove_freshness
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_restore_is_noticed_if_the_lost_blocks_were_dated_ahead(start_server):
    log = MockLog(1)
    client = create_client(serve_log(start_server, log), timeout=5)
    append_after_pause(log, client, LONG_PAUSE_US)
    log.restore_height(1)
    append_after_pause(log, client, -LONG_PAUSE_US // 2, block_count=2)
    with pytest.raises(LogDivergedError):
        client.read_head()


@pytest.mark.parametrize("reply", [PRUNED_REPLY, POSSIBLY_PRUNED_REPLY], ids=["pruned", "down"])
@pytest.mark.parametrize("gap_length", [0, 1])
@pytest.mark.parametrize("is_kept", [False, True])
def test_follower_whose_last_position_is_pruned_notices_a_restore(start_server, reply, gap_length, is_kept):
    def get_reply(request):
        value = int.from_bytes(request.body[9:17] if request.query == "Blocks" else request.body[10:], "little")
        if request.query == "Blocks":
            return reply if value <= pruned_height else log.get_reply(request)
        is_position = request.query == "Finality" and SELECTORS[request.body[9]] == "Position"
        return reply if is_position and value < min(pruned_height, 2) else log.get_reply(request)

    log, pruned_height = MockLog(1), 0
    # So the cursor is not of the initial incarnation.
    log.restore_height(1)
    log.append_blocks(1)
    server = serve_log(start_server, log, get_reply)
    follower = create_client(server).follow_log(1)
    next(follower)
    cursor = Cursor.deserialize(follower.cursor.serialize())
    assert cursor.incarnation == log.incarnation
    log.restore_height(2 if is_kept else 1)
    log.append_blocks(*[1] * (not is_kept), *[0] * gap_length, 1)
    pruned_height = 2 + gap_length
    follower = create_client(server).follow_log(cursor=cursor)
    if is_kept:
        assert next(follower).position == 2
        return
    with pytest.raises(LogDivergedError):
        next(follower)


def test_follower_that_starts_ahead_of_the_log_notices_a_restore(start_server):
    def get_reply(request):
        if request.query == "Blocks" and steps:
            steps.pop(0)()
        return log.get_reply(request)

    log = MockLog(1)
    steps = [lambda: log.append_blocks(1), lambda: (log.restore_height(1), log.append_blocks(1, 1))]
    with pytest.raises(LogDivergedError):
        next(create_client(serve_log(start_server, log, get_reply)).follow_log(2))


def test_renewal_confirms_no_receipt_whose_holder_is_down(start_server):
    proof = build_proof(create_transfer(1, 2, 3))
    server = serve_log(start_server, MockLog(1), lambda request: POSSIBLY_PRUNED_REPLY)
    # A busy machine may reach the timeout before the client asks for the receipt's height.
    while not any(SELECTORS[request.body[9]] == "Height" for request in server.requests):
        with pytest.raises(UnavailableError):
            create_client(server, timeout=1).renew_receipt(proof.encode_range_receipt())


def test_node_that_cannot_decode_a_signed_round_is_unavailable(start_server):
    gateway, node = (start_server(status, prove_freshness=None) for status in (503, 400))
    with pytest.raises(UnavailableError):
        create_client(gateway, nodes=[node], timeout=2).read_head()


@pytest.mark.parametrize("relays_rounds", [False, True])
def test_new_client_refuses_a_replaced_block_from_a_lying_gateway(start_server, relays_rounds):
    log = MockLog(1, 1)
    prove_freshness = log.prove_freshness if relays_rounds else lambda request: 503
    gateway = start_server(get_reply=log.copy_prefix(2).get_reply, prove_freshness=prove_freshness)
    log.restore_height(1)
    log.times_us = itertools.count(next(log.times_us) + LONG_PAUSE_US)
    log.append_blocks(1)
    client = create_client(gateway, nodes=[serve_log(start_server, log)])
    assert client.read_block(2).header.timestamp_us == log.headers[2].timestamp_us


def test_silent_node_delays_no_old_block_of_a_gateway(start_server):
    log = MockLog(1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        node = SimpleNamespace(url=f"http://127.0.0.1:{listener.getsockname()[1]}")
        create_client(serve_log(start_server, log), nodes=[node]).read_block(1)
        assert not select.select([listener], [], [], 0)[0], "the client has connected to the node"
