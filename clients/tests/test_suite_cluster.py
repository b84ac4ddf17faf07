"""The Rust, Python and Java clients against a real cluster, some of them through a server that lies."""

import itertools
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from uuid import UUID

import pytest
from attestlog import RequestError, UnavailableError, create_open_account, create_transfer
from client_cluster import create_client
from drivers import ClientError, Driver, get_statuses
from mock_server import CLOSE_CONNECTION, forward_request
from proof_builder import flip_bit

OPENING_BALANCE = 1_000_000
UNKNOWN_ACCOUNT = 999
unused_accounts = itertools.count(1)
unopened_accounts = itertools.count(1000)


@pytest.mark.parametrize("is_signing", [False, True], ids=["gateway-signs", "client-signs"])
def test_payment_is_proven_repeated_and_followed(connect, is_signing):
    client, (payer, payee) = connect(is_signing=is_signing), itertools.islice(unused_accounts, 2)
    transfer = create_transfer(payer, payee, 250)
    [outcome] = client.submit(transfer)
    assert (outcome.status, client.verify_receipt(outcome.receipt)) == ("committed", outcome.position)
    assert client.submit(transfer)[0][:4] == client.look_up(transfer)[0][:4] == outcome[:4]
    assert get_statuses(client.submit(transfer._replace(amount=251))) == ["conflict"]
    assert (client.read_balance(payee), client.read_balance(UNKNOWN_ACCOUNT)) == (OPENING_BALANCE + 250, None)
    assert client.follow_log(outcome.position, 1)[1][0] == outcome.position


@pytest.mark.parametrize(
    ("amount", "expected"), [(250, ["committed"] * 2), (2 * OPENING_BALANCE, ["insufficient_funds", "linked_failed"])]
)
def test_restart_in_the_middle_of_a_linked_group(driver, cluster, connect, start_server, amount, expected):
    payer, payee = itertools.islice(unused_accounts, 2)
    group = [create_transfer(payer, payee, amount, linked=True), create_transfer(payer, payee, 5)]
    first_process, is_logged = Driver(driver.language), threading.Event()

    def drop_reply(request):
        if isinstance(forward_request(cluster, request), bytes):
            is_logged.set()
        return CLOSE_CONNECTION

    with ThreadPoolExecutor(1) as executor:
        try:
            executor.submit(connect(start_server(get_reply=drop_reply), driver=first_process).submit, *group)
            assert is_logged.wait(120)
        finally:
            first_process.process.kill()
    first_process.kill_process()

    client = connect()
    assert get_statuses(client.submit(*group)) == expected
    assert get_statuses(client.submit(group[0], create_transfer(payer, payee, 5))) == ["conflict"] * 2
    assert client.read_balance(payee) == OPENING_BALANCE + (255 if amount == 250 else 0)


def test_altered_or_replayed_balance_is_never_returned(cluster, connect, start_server):
    payer, payee = itertools.islice(unused_accounts, 2)
    replies, balance = [], (OPENING_BALANCE + 1).to_bytes(16, "little")
    start_server = partial(start_server, prove_freshness=partial(forward_request, cluster))

    def record_or_replay(request):
        if request.query != "Accounts":
            return forward_request(cluster, request)
        if not replies and isinstance(reply := forward_request(cluster, request), bytes):
            replies.append(reply)
        return replies[0] if replies else 503

    def alter_balance(request):
        reply = forward_request(cluster, request)
        return flip_bit(reply, reply.index(balance) + 1) if isinstance(reply, bytes) else reply

    client = connect(start_server(get_reply=record_or_replay))
    assert client.read_balance(payee) == OPENING_BALANCE
    assert get_statuses(client.submit(create_transfer(payer, payee, 1))) == ["committed"]
    with pytest.raises(ClientError, match=r"^unavailable: timeout"):
        client.read_balance(payee, timeout=0.5)
    assert connect(start_server(get_reply=alter_balance), cluster.urls["gateway"]).read_balance(payee) == 1_000_001


@pytest.mark.parametrize("lie", ["status-404", "other-account", "replayed-denials"])
def test_no_number_of_servers_can_deny_an_account(cluster, connect, start_server, lie):
    account, replies = next(unopened_accounts), {}
    forward = partial(forward_request, cluster)
    start_server = partial(start_server, prove_freshness=forward)

    def record_reply(request):
        replies[request.query] = forward_request(cluster, request)
        return replies[request.query]

    def get_false_reply(request):
        if lie == "other-account":
            other_id = request.body[8:].replace(struct.pack("<Q", account), struct.pack("<Q", UNKNOWN_ACCOUNT), 1)
            return forward_request(cluster, request._replace(body=request.body[:8] + other_id))
        return 404 if lie == "status-404" else replies[request.query]

    assert connect(start_server(get_reply=record_reply)).read_balance(account) is None
    assert create_client(cluster, signer=cluster.operator).submit_operation(create_open_account(account, "XTS")).entry
    liars = [start_server(get_reply=get_false_reply) for _ in range(3)]
    with pytest.raises(ClientError, match=r"^unavailable: timeout"):
        connect(liars[0], nodes=liars[1:]).read_balance(account, timeout=0.5)
    assert connect(liars[0], nodes=[*liars[1:], cluster.urls["observer-0"]]).read_balance(account) == 0


def test_unknown_account_needs_a_third_of_the_stake_and_a_confirmed_epoch(cluster, connect, start_server):
    # The stakes are 3, 2, 2 and 2.
    minority = [cluster.urls[name] for name in ("sequencer-0", "observer-0", "verifier-1")]
    third = [*minority, cluster.urls["verifier-2"]]
    with pytest.raises(ClientError, match=r"^unavailable: timeout"):
        connect(nodes=minority).read_balance(UNKNOWN_ACCOUNT, timeout=1)
    assert connect(nodes=third).read_balance(UNKNOWN_ACCOUNT) is None
    gateway = start_server(get_reply=partial(forward_request, cluster), prove_freshness=lambda request: 503)
    client = create_client(cluster, gateway_urls=[gateway.url], node_urls=[])
    with pytest.raises(UnavailableError):
        client.read_account(UNKNOWN_ACCOUNT, min_height=0, timeout=2)
    gateway.prove_freshness = None
    with pytest.raises(RequestError, match="does not exist"):
        client.read_account(UNKNOWN_ACCOUNT, min_height=0)


@pytest.mark.parametrize("is_signing", [False, True], ids=["gateway-signs", "client-signs"])
def test_key_pays_once_whatever_the_ids(connect, is_signing):
    client, (payer, payee) = connect(is_signing=is_signing), itertools.islice(unused_accounts, 2)

    def submit_group(*amounts, key=f"order-{payer}", age_ms=0):
        group = [create_transfer(payer, payee, amount) for amount in amounts]
        return client.submit(*(item._replace(id=UUID(int=item.id.int - (age_ms << 80))) for item in group), key=key)

    # These ids have expired, so the client replaces them.
    first = submit_group(250, 5, age_ms=600_000)
    assert get_statuses(first) == ["committed"] * 2
    assert [outcome[:4] for outcome in submit_group(250, 5)] == [outcome[:4] for outcome in first]
    assert [client.verify_receipt(outcome.receipt) for outcome in submit_group(250, 5)] == [
        item.position for item in first
    ]
    for amounts in ([250, 6], [250], [250, 5, 1]):
        assert get_statuses(submit_group(*amounts)) == ["conflict"] * len(amounts)
    for _ in range(2):
        assert get_statuses(submit_group(2 * OPENING_BALANCE, key=f"unfunded-{payer}")) == ["insufficient_funds"]
    assert client.read_balance(payee) == OPENING_BALANCE + 255


def test_server_cannot_answer_a_key_with_the_receipt_of_another_attempt(cluster, connect, start_server):
    payer, payee = itertools.islice(unused_accounts, 2)
    replies, retry = [], create_transfer(payer, payee, 1)

    def replay_first_reply(request):
        if not replies and isinstance(reply := forward_request(cluster, request), bytes):
            replies.append(reply)
        return replies[0] if replies else 503

    client = connect(start_server(get_reply=replay_first_reply, prove_freshness=partial(forward_request, cluster)))
    assert get_statuses(client.submit(create_transfer(payer, payee, 1), key=f"order-{payer}")) == ["committed"]
    assert get_statuses(client.submit(retry, key=f"order-{payer}", timeout=0.3)) == ["pending"]


def test_read_passes_over_a_server_that_sends_one_byte_at_a_time(cluster, connect, start_server):
    def stall_reply(handler):
        with suppress(ConnectionError):
            handler.wfile.write(b"HTTP/1.1 200 OK\r\nPadding: ")
            for _ in range(1200):
                handler.wfile.write(b"x")
                time.sleep(0.1)

    # The timeout is below the 7 s of one attempt, so the read must ask the next server meanwhile.
    client = connect(start_server(stall_reply, prove_freshness=None), cluster.urls["gateway"], nodes=cluster.node_urls)
    assert client.read_balance(next(unused_accounts), timeout=6) == OPENING_BALANCE
