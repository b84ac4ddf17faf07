"""The client against a real cluster."""

import asyncio
import itertools
import multiprocessing
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import attestlog
import pytest
from attestlog import AsyncClient, Permissions, RequestError, Signer, Status, create_transfer
from client_cluster import create_client
from drivers import get_statuses
from nacl.signing import SigningKey

from harness.cluster import wait_until


def test_repeated_id_keeps_its_first_outcome_under_any_signer(cluster):
    transfer = create_transfer(11, 12, 5, code=65535, reference=bytes(range(16)))
    gateway_client, signing_client = create_client(cluster), create_client(cluster, signer=cluster.operator)
    first, repeated = gateway_client.submit_operation(transfer), signing_client.submit_operation(transfer)
    conflict = signing_client.submit_operation(transfer._replace(code=1))
    assert get_statuses([first, repeated, conflict]) == ["committed", "committed", "conflict"]
    assert first.entry == repeated.entry == conflict.entry == gateway_client.look_up_outcomes([transfer.id])[0].entry
    envelope = cluster.operator.sign_envelope([transfer]).hex()
    assert cluster.fetch_json("/v1/envelopes", {"envelope": envelope})["results"][0]["status"] == "committed"
    assert signing_client.read_account(12).balance == 1_000_005


def test_every_kind_of_operation(cluster):
    client, issuer_id = create_client(cluster, signer=cluster.operator), 2**64 - 1
    key = SigningKey.generate()
    operations = [
        attestlog.create_open_account(issuer_id, "KES", issuer=True),
        attestlog.create_open_account(0, "KES"),
        create_transfer(issuer_id, 0, 2**64 - 1),
        attestlog.create_freeze(issuer_id),
        attestlog.create_unfreeze(0),
        attestlog.create_add_signer(bytes(key.verify_key), Permissions.TRANSFER),
    ]
    assert get_statuses(client.submit_operations(operations)) == ["committed"] * 4 + ["not_frozen", "committed"]
    issuer = client.read_account(issuer_id)
    assert (issuer.balance, issuer.currency, issuer.is_issuer, issuer.is_frozen) == (1 - 2**64, "KES", True, True)

    signer = Signer(cluster.client_genesis, bytes(key), index=len(cluster.client_genesis.signer_keys))
    operations = [create_transfer(13, 14, 1), attestlog.create_freeze(13)]
    outcomes = create_client(cluster, signer=signer).submit_operations(operations)
    assert get_statuses(outcomes) == ["committed", "unauthorized"]
    assert client.submit_operation(attestlog.create_revoke_signer(signer.index)).status is Status.COMMITTED


def test_client_is_usable_in_forked_children_and_their_parent(cluster):
    client = create_client(cluster, node_urls=[], timeout=20)
    client.read_account(30)

    def read_accounts(account_id):
        for _ in range(100):
            assert client.read_account(account_id).id == account_id
            with pytest.raises(RequestError, match=f"account {account_id + 1000} does not exist"):
                client.read_account(account_id + 1000)

    children = [multiprocessing.get_context("fork").Process(target=read_accounts, args=(31 + i,)) for i in range(3)]
    for child in children:
        child.start()
    try:
        read_accounts(30)
    finally:
        for child in children:
            child.join()
    assert [child.exitcode for child in children] == [0, 0, 0]


def test_forks_beside_busy_threads_pay_once_each_with_ids_of_their_own(cluster):
    client, stop_event = create_client(cluster), threading.Event()

    def submit_until_stopped():
        while not stop_event.is_set():
            assert client.submit_operation(create_transfer(41, 42, 1)).status is Status.COMMITTED

    def pay_twice():
        assert client.submit_operation(create_transfer(43, 44, 1)).status is Status.COMMITTED
        assert asyncio.run(async_client.submit_operation(create_transfer(43, 44, 1))).status is Status.COMMITTED

    async_client = create_client(cluster, AsyncClient)
    children = [multiprocessing.get_context("fork").Process(target=pay_twice) for _ in range(20)]
    with ThreadPoolExecutor(8) as executor:
        futures = [executor.submit(submit_until_stopped) for _ in range(8)]
        try:
            pay_twice()
            for child in children:
                child.start()
            for child in children:
                child.join()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    assert [child.exitcode for child in children] == [0] * 20
    assert client.read_account(44).balance == 1_000_042


def test_concurrent_async_calls_share_envelopes_and_get_their_own_answers(cluster):
    transfers = [create_transfer(45, 46, 1, code=index) for index in range(3000)]
    envelope_count = cluster.read_metric("gateway", "gateway_submit_duration_seconds_count")

    async def run_calls():
        async with create_client(cluster, AsyncClient, signer=cluster.operator) as client:
            outcomes = await asyncio.gather(*map(client.submit_operation, transfers))
            assert [(item.status, item.entry.operation) for item in outcomes] == [("committed", t) for t in transfers]
            accounts = await asyncio.gather(*map(client.read_account, [45, 46, 47] * 100))
            assert [account.balance for account in accounts] == [997_000, 1_003_000, 1_000_000] * 100
            first = min(outcome.entry for outcome in outcomes)
            assert await anext(client.follow_log(first.position)) == first
            assert first in (await client.read_block(first.height)).entries
            assert (await client.look_up_outcomes([first.operation.id]))[0].entry == first
            assert (await client.verify_chain(await client.read_head())).height >= first.height

    asyncio.run(run_calls())
    assert cluster.read_metric("gateway", "gateway_submit_duration_seconds_count") - envelope_count < len(transfers)


def test_refusals_name_their_cause(cluster):
    with pytest.raises(RequestError, match="account 999 does not exist"):
        create_client(cluster).read_account(999)
    with pytest.raises(RequestError, match="account 999 does not exist"):
        create_client(cluster, gateway_urls=[]).read_account(999)
    unknown_signer = Signer(cluster.client_genesis, bytes(32), index=60000)
    with pytest.raises(RequestError, match="403"):
        create_client(cluster, signer=unknown_signer).submit_operation(create_transfer(1, 2, 1))


def test_large_submission_is_split_between_groups(cluster):
    client = create_client(cluster)
    transfers = [create_transfer(15, 16, 1, linked=index % 3 < 2) for index in range(4500)]
    outcomes = client.submit_operations(transfers)
    assert get_statuses(outcomes) == ["committed"] * 4500
    assert [outcome.entry for outcome in client.look_up_outcomes(transfers)] == [outcome.entry for outcome in outcomes]


def test_each_transfer_commits_once_while_a_sequencer_and_the_gateway_are_killed(cluster):
    clients = [create_client(cluster), create_client(cluster, signer=cluster.operator)]
    start = clients[0].read_head()
    outcomes, stop_event = [], threading.Event()

    def submit_until_stopped(client):
        while not stop_event.is_set():
            group = [create_transfer(21, 22, 1, linked=True), create_transfer(21, 23, 1)]
            while Status.PENDING in get_statuses(results := client.submit_operations(group, timeout=1)):
                assert set(get_statuses(results)) <= {"pending", "committed"}
            outcomes.extend(results)

    def wait_for_progress():
        expected_count = len(outcomes) + 100
        wait_until(lambda: len(outcomes) >= expected_count, "100 more transfers are final")

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(submit_until_stopped, client) for client in clients * 2]
        try:
            wait_for_progress()
            follower = clients[0].follow_log(start.end_position)
            entries = [next(follower)]
            cluster.kill_nodes(cluster.fetch_json("/v1/status", server="verifier-0")["sequencer"])
            wait_for_progress()
            os.kill(cluster.run_json("cluster", "status")["gateway_pid"], signal.SIGKILL)
            wait_until(lambda: not cluster.run_json("cluster", "status")["gateway_pid"], "the gateway has exited")
            entries += itertools.islice(follower, 150)
        finally:
            stop_event.set()
            cluster.run_command("cluster", "up")
        for future in futures:
            future.result()

    assert set(get_statuses(outcomes)) == {"committed"}
    assert clients[0].submit_operation(create_transfer(24, 25, 1)).status is Status.COMMITTED
    assert clients[0].read_account(21).balance == 1_000_000 - len(outcomes)
    head = clients[0].verify_chain()
    entries += itertools.islice(follower, head.end_position - start.end_position - len(entries))
    assert [entry.position for entry in entries] == list(range(start.end_position, head.end_position))
    logged_outcomes = [entry for entry in entries if entry.result.is_outcome and entry.operation.debit == 21]
    assert logged_outcomes == sorted(outcome.entry for outcome in outcomes)


def test_client_of_one_node_sees_the_receipts_of_another_client(cluster):
    payer = create_client(cluster)
    reader = create_client(cluster, gateway_urls=[], node_urls=[cluster.urls["verifier-1"]])
    for index in range(60):
        transfer = create_transfer(71, 72, 1)
        height = payer.submit_operation(transfer).entry.height
        if index % 3 == 0:
            assert reader.read_account(72).balance == 1_000_001 + index
        elif index % 3 == 1:
            assert reader.read_head().height >= height
        else:
            assert get_statuses(reader.look_up_outcomes([transfer])) == ["committed"]


def test_only_min_height_reads_answer_without_a_quorum(cluster):
    client, transfer = create_client(cluster), create_transfer(73, 74, 1)
    client.submit_operation(transfer)
    with cluster.pause_process("verifier-0"):
        with pytest.raises(attestlog.UnavailableError, match="min_height=0 still answers"):
            create_client(cluster, node_urls=[]).read_account(74, timeout=8)
        assert client.read_account(74, min_height=0).balance == 1_000_001
        assert get_statuses(client.look_up_outcomes([transfer])) == ["committed"]


def test_reference_takes_the_spellings_of_the_gateway():
    expected = b"ORDER-17".ljust(16, b"\0")
    for text in ("ORDER-17", expected.hex(), "4f524445-522d-3137-0000-000000000000"):
        assert create_transfer(1, 2, 3, reference=text).reference == expected
        assert attestlog.create_hold(1, 2, 3, 4, reference=text).reference == expected
    with pytest.raises(ValueError, match="neither up to 16"):
        create_transfer(1, 2, 3, reference="seventeen letters")
