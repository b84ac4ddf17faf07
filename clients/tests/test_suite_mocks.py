"""The Rust, Python and Java clients against mock servers that fail or return false replies."""

import threading
from contextlib import suppress
from uuid import UUID

import pytest
from attestlog import Result, create_transfer
from drivers import ClientError, get_statuses
from mock_server import CLOSE_CONNECTION, Evidence, MockLog, serve_log, serve_proofs
from proof_builder import GENESIS, build_absence, build_proof, build_receipt, encode_entry, flip_bit

TRANSFER, OTHER = create_transfer(1, 2, 250), create_transfer(1, 2, 250)
PAYMENT, FEE = create_transfer(1, 2, 250, linked=True), create_transfer(1, 3, 5)
PROOF = build_proof(TRANSFER)
COMMITTED = serve_proofs(PROOF)
FALSE_PROOFS = {
    "altered-amount": PROOF._replace(entries=[encode_entry(TRANSFER._replace(amount=251))]),
    "altered-result": PROOF._replace(entries=[encode_entry(TRANSFER, Result.INSUFFICIENT_FUNDS)]),
    "altered-signature": PROOF._replace(finality=flip_bit(PROOF.finality, -5)),
    "lock-certificate": build_proof(TRANSFER, phase=0),
    "two-thirds-exactly": build_proof(TRANSFER, signers=(0, 1)),
    "repeated-signer": build_proof(TRANSFER, signers=(0, 0)),
    "sequencer-signs": build_proof(TRANSFER, signers=(0, 1, 4)),
    "other-cluster": build_proof(TRANSFER, cluster_id=bytes(32)),
    "duplicate-entry": build_proof(TRANSFER, result=Result.DUPLICATE),
}
FALSE_REPLIES = {
    "closed": CLOSE_CONNECTION,
    "500": 500,
    "302": 302,
    "499": 499,
    "text": b"not borsh",
    "huge-length": b"\xff" * 100_000,
    "no-result": Evidence(),
    "other-id": serve_proofs(build_proof(OTHER)),
    **{name: serve_proofs(proof) for name, proof in FALSE_PROOFS.items()},
}
STALLS = {
    "silent": (b"", b""),
    "header": (b"HTTP/1.1 200 OK\r\nPadding: ", b"x"),
    "body": (b"HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\n", b" "),
    "chunk-size": (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;", b"x"),
}


def create_dated_transfer(offset_from_genesis_ms):
    time_ms = GENESIS.header.timestamp_us // 1000 + offset_from_genesis_ms
    return FEE._replace(id=UUID(int=time_ms << 80 | 7 << 76 | 2 << 62))


@pytest.mark.parametrize("name", FALSE_REPLIES)
def test_unproven_reply_causes_failover_with_the_same_request(driver, start_server, name):
    # A server of its own, since the timeout can truncate a request.
    client = driver.create_client(start_server(FALSE_REPLIES[name]))
    assert get_statuses(client.submit(TRANSFER, timeout=0.1)) == ["pending"]
    faulty, honest = start_server(FALSE_REPLIES[name]), start_server(COMMITTED)
    [outcome] = driver.create_client(faulty, honest).submit(TRANSFER)
    assert (outcome.status, outcome.receipt) == ("committed", PROOF.encode_range_receipt())
    assert set(honest.requests) == set(faulty.requests)


@pytest.mark.parametrize("name", FALSE_PROOFS)
def test_false_receipt_fails_offline_even_after_the_true_one(driver, start_server, name):
    client = driver.create_client(start_server(503))
    assert client.verify_receipt(build_receipt(TRANSFER)) == 0
    with pytest.raises(ClientError, match=r"^verification"):
        client.verify_receipt(FALSE_PROOFS[name].encode_range_receipt())


def test_status_and_position_come_from_the_receipt(driver, start_server):
    gateway = start_server(serve_proofs(build_proof(TRANSFER, result=Result.INSUFFICIENT_FUNDS, position=7)))
    [outcome] = driver.create_client(gateway).submit(TRANSFER)
    assert (outcome.status, outcome.reason, outcome.position) == ("rejected", "insufficient_funds", 7)
    assert get_statuses(driver.create_client(gateway).submit(TRANSFER._replace(amount=251))) == ["conflict"]


def test_retry_sends_whole_groups_and_omits_final_ones(driver, start_server):
    gateway = start_server(serve_proofs(PROOF, build_proof(FEE, position=2)), serve_proofs(build_proof(PAYMENT, FEE)))
    assert get_statuses(driver.create_client(gateway).submit(TRANSFER, PAYMENT, FEE)) == ["committed"] * 3
    sent = [[item.id.bytes in request.body for item in (TRANSFER, PAYMENT, FEE)] for request in gateway.requests]
    assert sent == [[True, True, True], [False, True, True]]


@pytest.mark.parametrize(
    ("operations", "proofs", "expected"),
    [
        ([PAYMENT, FEE], [build_proof(PAYMENT, OTHER), build_proof(FEE, result=Result.LINKED_FAILED)], "conflict"),
        ([PAYMENT, FEE], [build_proof(PAYMENT), build_proof(FEE, result=Result.LINKED_FAILED)], "pending"),
        ([FEE], [build_proof(FEE, result=Result.LINKED_FAILED, position=1)], "conflict"),
        ([PAYMENT, FEE], [build_proof(FEE, result=Result.LINKED_FAILED, position=3)], "pending"),
    ],
    ids=["new-fee", "old-fee-withheld", "fee-only", "payment-withheld"],
)
def test_server_that_omits_linked_entries_cannot_cause_a_rejection(driver, start_server, operations, proofs, expected):
    client = driver.create_client(start_server(serve_proofs(*proofs)))
    assert set(get_statuses(client.submit(*operations, timeout=0.5 if expected == "pending" else 120))) == {expected}


def test_no_request_is_sent_during_retry_after(driver, start_server):
    gateway = start_server(429, COMMITTED)
    assert get_statuses(driver.create_client(gateway).submit(TRANSFER, timeout=1)) == ["pending"]
    assert len(gateway.requests) <= 1


def test_refusal_is_an_error_only_if_nothing_may_have_been_submitted(driver, start_server):
    with pytest.raises(ClientError, match=r"^refused: HTTP 401"):
        driver.create_client(start_server(401)).submit(TRANSFER)
    client = driver.create_client(start_server(CLOSE_CONNECTION, 401))
    assert get_statuses(client.submit(TRANSFER, timeout=1)) == ["pending"]


def test_lost_reply_is_recovered_from_a_node_which_never_sees_the_gateway_token(driver, start_server):
    gateway, node = start_server(CLOSE_CONNECTION), start_server(COMMITTED)
    client = driver.create_client(gateway, nodes=[start_server(503), node])
    assert get_statuses(client.submit(TRANSFER)) == ["committed"]
    assert (gateway.authorization, node.authorization) == ("Bearer submit", "Bearer read")
    with pytest.raises(ClientError, match=r"^invalid: .*node_token"):
        driver.create_client(gateway, nodes=[node], tokens=("submit", ""))


def test_dead_server_is_skipped(driver, start_server):
    dead = start_server(COMMITTED)
    dead.shutdown()
    dead.socket.shutdown(2)  # Refuses connections, and keeps the port from other tests.
    assert get_statuses(driver.create_client(dead).submit(TRANSFER, timeout=0.2)) == ["pending"]
    assert get_statuses(driver.create_client(dead, start_server(COMMITTED)).submit(TRANSFER)) == ["committed"]


@pytest.mark.parametrize("stall", STALLS)
def test_stalling_server_leaves_time_for_the_next_and_is_disconnected(driver, connect, cluster, start_server, stall):
    prefix, filler = STALLS[stall]
    disconnections = threading.Semaphore(0)

    def stall_reply(handler):
        handler.connection.settimeout(0.1)
        with suppress(ConnectionError):
            handler.wfile.write(prefix)
            for _ in range(1200):
                handler.wfile.write(filler)
                with suppress(TimeoutError):
                    if not handler.connection.recv(1):
                        break
            else:
                return
        disconnections.release()

    stalling, honest = start_server(stall_reply), [start_server(COMMITTED) for _ in range(3)]
    # The timeouts are below those of one attempt, 12 s and 7 s, so the first server must get only its share.
    assert get_statuses(driver.create_client(stalling, *honest).submit(TRANSFER, timeout=6)) == ["committed"]
    assert connect(stalling, cluster.urls["gateway"], nodes=cluster.node_urls).read_balance(1, timeout=6)
    assert get_statuses(driver.create_client(stalling).submit(TRANSFER, timeout=0.2)) == ["pending"]
    with pytest.raises(ClientError, match=r"^unavailable: timeout"):
        driver.create_client(stalling).read_balance(1, timeout=0.2)
    assert all(disconnections.acquire(timeout=60) for _ in list(stalling.requests))


def test_redirect_is_not_followed(driver, start_server):
    target = start_server(COMMITTED)

    def redirect(handler):
        handler.wfile.write(f"HTTP/1.1 307 Moved\r\nLocation: {target.url}/\r\nContent-Length: 0\r\n\r\n".encode())

    assert get_statuses(driver.create_client(start_server(redirect)).submit(TRANSFER, timeout=0.3)) == ["pending"]
    assert target.requests == []


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ([build_absence(1, TRANSFER.id), build_absence(2, TRANSFER.id)], "expired"),
        ([build_absence(0, TRANSFER.id)], "expired"),
        ([build_absence(1, TRANSFER.id), build_absence(1, TRANSFER.id, OTHER.id)], "pending"),
        ([build_absence(1, TRANSFER.id), build_absence(2, OTHER.id)], "pending"),
        ([build_absence(1, TRANSFER.id), build_absence(4, TRANSFER.id)], "pending"),
        ([flip_bit(build_absence(0, TRANSFER.id), -1)], "pending"),
    ],
    ids=["exactly-a-third", "half", "same-verifier", "other-id", "sequencer", "forged"],
)
def test_expired_requires_a_blocking_set(driver, start_server, statements, expected):
    nodes = [start_server(Evidence(statements=[statement])) for statement in statements]
    assert get_statuses(driver.create_client(nodes=nodes).look_up(TRANSFER)) == [expected]


@pytest.mark.parametrize(("offset_ms", "expected"), [(-1, "before_genesis"), (0, "expired")])
def test_absence_is_no_expiry_before_the_genesis(driver, start_server, offset_ms, expected):
    transfer = create_dated_transfer(offset_ms)
    node = start_server(Evidence(statements=[build_absence(0, transfer.id)]))
    assert get_statuses(driver.create_client(nodes=[node]).look_up(transfer)) == [expected]


def test_unknown_needs_half_of_the_servers_and_yields_to_a_receipt(driver, start_server):
    transfer = create_dated_transfer(1)
    pruned, observer = Evidence(pruned_ids=[transfer.id]), serve_proofs(build_proof(transfer))

    def get_status(gateway_reply, *node_replies, transfer=transfer):
        client = driver.create_client(start_server(gateway_reply), nodes=list(map(start_server, node_replies)))
        return get_statuses(client.look_up(transfer))[0]

    assert get_status(pruned) == get_status(pruned, pruned, 503) == "history_pruned"
    assert get_status(pruned, pruned, pruned, observer) == "committed"
    assert get_status(pruned, 503, 503) == get_status(503, pruned, pruned, 503) == "pending"
    assert get_status(503, pruned, pruned) == "pending"
    assert get_statuses(driver.create_client(nodes=[start_server(pruned)]).look_up(transfer)) == ["history_pruned"]
    current = create_transfer(1, 2, 3)
    assert get_status(Evidence(pruned_ids=[current.id]), transfer=current) == "pending"


@pytest.mark.parametrize("fault", ["withheld", "skipped", "altered"])
def test_follower_gets_every_entry_despite_a_faulty_server(driver, start_server, fault):
    log = MockLog(2, 1)

    def get_false_reply(request):
        if fault == "withheld":
            return log.copy_prefix(0).get_reply(request)
        if fault == "skipped":
            return (
                log.get_reply(request._replace(body=request.body[:9] + b"\0")) if request.query == "Finality" else 500
            )
        return log.get_reply(request).replace(log.blocks[1], flip_bit(log.blocks[1], -1))

    client = driver.create_client(start_server(get_reply=get_false_reply), serve_log(start_server, log))
    assert client.follow_log(1, 2)[1] == [1, 2]


@pytest.mark.parametrize("new_blocks", [[0], [2, 2, 5], [0, 0, 0, 9]], ids=["shorter", "same-positions", "later"])
def test_resumed_follower_stops_when_delivered_entries_are_lost(driver, start_server, new_blocks):
    log = MockLog(2, 2, 2)
    client = driver.create_client(serve_log(start_server, log))
    cursor, positions = client.follow_log(0, 6)
    assert positions == list(range(6))
    log.restore_height(1)
    log.append_blocks(*new_blocks)
    with pytest.raises(ClientError, match=r"^diverged: the log no longer extends position 5"):
        client.follow_log(cursor, 1)
