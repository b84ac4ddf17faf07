"""A client notices a restore that drops a block which it has verified, and that check fails no other read."""

import itertools
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from attestlog import LogDivergedError, UnavailableError, create_transfer
from mock_server import SELECTORS, MockLog, create_client, encode_answer, serve_log, serve_proofs
from proof_builder import (
    build_header,
    build_proof,
    compute_hash,
    encode_header,
    encode_list,
    sign_as_quorum,
)

LONG_PAUSE_US, SHORT_PAUSE_US = 100_000_000, 3_000_000
UNAVAILABLE_REPLY, PRUNED_REPLY, POSSIBLY_PRUNED_REPLY = (struct.pack("<BBI", 0, tag, 0) for tag in (3, 7, 8))
KNOWN_ISSUE = pytest.mark.xfail(raises=pytest.fail.Exception, reason="known issue")


def append_after_pause(log, client, pause_us, block_count=1):
    """`read_block` verifies a header as a submission does, without checking the earlier ones."""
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


def test_server_that_lacks_the_dropped_block_does_not_hide_a_restore(start_server):
    log = MockLog()
    pruned_server = serve_log(start_server, log, withhold_old_headers(log, PRUNED_REPLY))
    client = create_client(pruned_server, nodes=[serve_log(start_server, log)])
    append_after_pause(log, client, 0)
    drop_last_block(log, client)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_lookup_that_finds_a_receipt_reports_a_restore(start_server):
    def get_reply(request):
        return serve_proofs(proof) if request.query == "Lookup" else log.get_reply(request)

    log, transfer = MockLog(), create_transfer(1, 2, 3)
    client = create_client(start_server(get_reply=get_reply))
    append_after_pause(log, client, 0)
    drop_last_block(log, client)
    proof = build_proof(transfer, parent=log.headers[-1])
    log.headers.append(build_header(log.headers[-1]))
    with pytest.raises(LogDivergedError):
        client.look_up_outcomes([transfer])


def test_concurrent_lookups_share_one_check(start_server):
    def get_reply(request):
        if request.query == "Lookup":
            return serve_proofs(proof)
        return POSSIBLY_PRUNED_REPLY if request.query == "Finality" and not is_head(request) else log.get_reply(request)

    def is_head(request):
        return request.query == "Finality" and SELECTORS[request.body[9]] == "Latest"

    log, transfer, lookup_count = MockLog(), create_transfer(1, 2, 3), 64
    server, proof = start_server(get_reply=get_reply), build_proof(transfer)
    client = create_client(server)
    log.append_blocks(1)
    for _ in range(2):
        append_after_pause(log, client, LONG_PAUSE_US)
    start_time = time.monotonic()
    with ThreadPoolExecutor(lookup_count) as executor:
        list(executor.map(client.look_up_outcomes, [[transfer]] * lookup_count))
    # A header stays unchecked, so the check is repeated every 2 s.
    assert 1 <= sum(map(is_head, server.requests)) <= 1 + (time.monotonic() - start_time) / 2


def test_read_does_not_need_an_old_header_whose_holder_is_down(start_server):
    log = MockLog()
    client = create_client(serve_log(start_server, log, withhold_old_headers(log, POSSIBLY_PRUNED_REPLY)))
    for _ in range(2):
        append_after_pause(log, client, LONG_PAUSE_US)
    assert [client.read_head().height for _ in range(2)] == [2, 2]


def test_passing_failure_of_the_check_fails_the_read(start_server):
    log = MockLog()
    client = create_client(serve_log(start_server, log, withhold_old_headers(log, UNAVAILABLE_REPLY)))
    append_after_pause(log, client, 0)
    drop_last_block(log, client)
    with pytest.raises(UnavailableError):
        client.read_head(timeout=0.3)


@pytest.mark.parametrize("lead_us", [LONG_PAUSE_US, pytest.param(SHORT_PAUSE_US, marks=KNOWN_ISSUE)])
def test_new_client_refuses_a_replaced_log_that_was_dated_ahead(start_server, lead_us):
    def get_reply(request):
        return replaced_log.get_reply(request) if request.query == "Finality" else 503

    log = MockLog(1, 1)
    replaced_log = log.copy_prefix(1)
    replaced_log.times_us = itertools.count(log.headers[-1].timestamp_us + lead_us)
    replaced_log.append_blocks(1, 1)
    server = serve_log(start_server, log, get_reply)
    # A busy machine may reach the timeout before the answer.
    while not any(request.query == "HeaderConfirmations" for request in server.requests):
        with pytest.raises(UnavailableError):
            create_client(server, timeout=0.5).read_head()


def test_signed_round_below_a_verified_block_shows_a_restore(start_server):
    def get_reply(request):
        return log.get_reply(request) if struct.unpack_from("<Q", request.body)[0] <= log.headers[-1].height else 503

    log = MockLog(1, 1, 1)
    client = create_client(serve_log(start_server, log, get_reply), timeout=5)
    assert client.read_head().height == 3
    log.restore_height(1)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_restore_is_noticed_if_the_lost_blocks_were_dated_ahead(start_server):
    def get_reply(request):
        if request.query != "HeaderConfirmations":
            return log.get_reply(request)
        block_hash = compute_hash("header", encode_header(log.headers[2]))
        return encode_answer("HeaderConfirmations", sign_as_quorum("header-confirmation", 2, block_hash))

    log = MockLog(1)
    client = create_client(serve_log(start_server, log, get_reply), timeout=5)
    append_after_pause(log, client, LONG_PAUSE_US)
    log.restore_height(1)
    append_after_pause(log, client, -LONG_PAUSE_US // 2, block_count=2)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_follower_with_a_pruned_cursor_stops_at_retained_replacements(start_server):
    def get_reply(request):
        is_pruned = request.query == "Blocks" and struct.unpack_from("<Q", request.body, 9)[0] <= pruned_height
        return POSSIBLY_PRUNED_REPLY if is_pruned else log.get_reply(request)

    log, pruned_height = MockLog(1, 1), 0
    server = serve_log(start_server, log, get_reply)
    follower = create_client(server).follow_log(1)
    next(follower)
    log.restore_height(1)
    log.append_blocks(0, 1, 1)
    pruned_height = 2
    with pytest.raises(LogDivergedError):
        next(create_client(server, timeout=5).follow_log(cursor=follower.cursor))


@pytest.mark.parametrize("gap_length", [0, pytest.param(1, marks=KNOWN_ISSUE)])
def test_follower_whose_last_position_is_pruned_notices_a_restore(start_server, gap_length):
    def get_reply(request):
        if request.query == "Blocks":
            is_pruned = struct.unpack_from("<Q", request.body, 9)[0] <= pruned_height
        else:
            is_position = SELECTORS[request.body[9]] == "Position"
            is_pruned = is_position and int.from_bytes(request.body[10:], "little") < min(pruned_height, 2)
        return PRUNED_REPLY if is_pruned else log.get_reply(request)

    log, pruned_height = MockLog(1, 1), 0
    server = serve_log(start_server, log, get_reply)
    follower = create_client(server).follow_log(1)
    next(follower)
    log.restore_height(1)
    log.append_blocks(1, *[0] * gap_length, 1)
    pruned_height = 2 + gap_length
    with pytest.raises(LogDivergedError):
        next(create_client(server).follow_log(cursor=follower.cursor))


@pytest.mark.parametrize("gap_length", [0, pytest.param(1, marks=KNOWN_ISSUE)])
def test_restore_is_noticed_while_the_holder_of_the_replaced_height_is_down(start_server, gap_length):
    log = MockLog()
    client = create_client(serve_log(start_server, log, withhold_old_headers(log, POSSIBLY_PRUNED_REPLY)))
    append_after_pause(log, client, 0)
    drop_last_block(log, client, block_count=2 + gap_length)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_follower_that_starts_ahead_of_the_log_notices_a_restore(start_server):
    def get_reply(request):
        reply = log.get_reply(request)
        if steps:
            steps.pop(0)()
        return reply

    log = MockLog(1)
    steps = [lambda: log.append_blocks(1), lambda: (log.restore_height(1), log.append_blocks(1, 1))]
    with pytest.raises(LogDivergedError):
        next(create_client(start_server(get_reply=get_reply)).follow_log(2))


def test_renewal_confirms_no_receipt_whose_holder_is_down(start_server):
    def get_reply(request):
        is_head = SELECTORS[request.body[9]] == "Latest"
        return encode_answer("Finality", proof.finality) if is_head else POSSIBLY_PRUNED_REPLY

    proof = build_proof(create_transfer(1, 2, 3))
    # The log's head has the height and the time of the proof's header.
    server = serve_log(start_server, MockLog(1), get_reply)
    # A busy machine may reach the timeout before the client asks for the receipt's height.
    while not any(SELECTORS[request.body[9]] == "Height" for request in server.requests):
        with pytest.raises(UnavailableError):
            create_client(server, timeout=1).renew_receipt(proof.encode_range_receipt())


def test_node_that_cannot_decode_a_signed_round_is_unavailable(start_server):
    node = start_server(503, prove_freshness=lambda request: 400, confirm_epoch=lambda request: 503)
    with pytest.raises(UnavailableError):
        create_client(start_server(503, confirm_epoch=None), nodes=[node], timeout=2).read_head()


def start_recovered_node(start_server, log):
    """The node states the pause before the last block of `log`."""
    pause_us = struct.pack("<QQ", log.headers[-2].timestamp_us + 1, log.headers[-1].timestamp_us - 1)
    # All fields are empty but `replaced_times_us`.
    holdings = encode_answer("Holdings", bytes(50) + encode_list([pause_us]) + bytes(5))
    return start_server(get_reply=lambda request: holdings if request.query == "Holdings" else log.get_reply(request))


@pytest.mark.xfail(raises=AssertionError, reason="known issue")
def test_new_client_refuses_a_replaced_block_from_a_lying_gateway(start_server):
    log = MockLog(1, 1)
    gateway = start_server(get_reply=log.copy_prefix(2).get_reply)
    log.restore_height(1)
    log.times_us = itertools.count(next(log.times_us) + LONG_PAUSE_US)
    log.append_blocks(1)
    client = create_client(gateway, nodes=[start_recovered_node(start_server, log)])
    assert client.read_block(2).header.timestamp_us == log.headers[2].timestamp_us


def test_silent_node_delays_no_old_block_of_a_gateway(start_server):
    log = MockLog(1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        node = SimpleNamespace(url=f"http://127.0.0.1:{listener.getsockname()[1]}")
        create_client(start_server(get_reply=log.get_reply), nodes=[node]).read_block(1)
        assert not select.select([listener], [], [], 0)[0], "the client has connected to the node"
