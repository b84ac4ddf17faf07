"""Keyed calls of the three clients beside lookups, narrow tokens and narrow signers."""

import os

import pytest
from attestlog import Signer, create_set_limits, create_transfer
from drivers import get_statuses


def test_operations_of_a_keyed_call_look_up_as_committed(driver, connect):
    client = connect()
    for linked in (False, True):
        group = [
            create_transfer(1, 2, 5, linked=linked),
            create_transfer(1, 3, 1, linked=linked),
            create_transfer(1, 4, 1),
        ]
        outcomes = client.submit(*group, key=f"lookup-{driver.language}-{linked}")
        assert [outcome[:4] for outcome in client.look_up(*group)] == [outcome[:4] for outcome in outcomes]
        assert get_statuses(client.look_up(group[0]._replace(amount=6, linked=False))) == ["conflict"]


@pytest.mark.parametrize("index", [1, 2, 20])
def test_member_without_its_link_looks_up_as_committed_only_if_the_call_had_a_key(driver, connect, index):
    client = connect()
    for key, expected in [("", "conflict"), (f"member-{driver.language}-{index}", "committed")]:
        group = [create_transfer(1, 2, 1, linked=member_index < 21) for member_index in range(22)]
        assert set(get_statuses(client.submit(*group, key=key))) == {"committed"}
        member = group[index]._replace(linked=False)
        assert get_statuses(client.look_up(member)) == [expected]
        assert get_statuses(client.look_up(group[index - 1], member)) == [expected] * 2


def test_end_of_a_group_is_committed_for_a_token_that_may_not_see_its_start(driver, connect, cluster):
    group = [create_set_limits(5, linked=True), create_transfer(5, 6, 1)]
    assert get_statuses(connect().submit(*group)) == ["committed"] * 2
    token = cluster.run_json("token", "create", f"payer-{driver.language}", "--scopes=submit")["token"]
    client = driver.create_client(cluster.urls["gateway"], genesis=cluster.client_genesis, tokens=(token, ""))
    assert get_statuses(client.submit(group[1])) == ["committed"]


def test_key_works_once_its_signer_has_the_permission(driver, connect, cluster):
    seed, operator = os.urandom(32), connect(is_signing=True)
    public_key = Signer(cluster.client_genesis, seed, 0).public_key
    index = cluster.run_json("signer", "add", public_key.hex(), "--permissions=freeze")["signer_index"]
    client = driver.create_client(
        cluster.urls["gateway"],
        genesis=cluster.client_genesis,
        tokens=(cluster.token, ""),
        signer=f"{index}:{seed.hex()}",
    )
    transfer, key, balance = create_transfer(7, 8, 1), f"permission-{driver.language}", operator.read_balance(7)
    assert get_statuses(client.submit(transfer, key=key)) == ["pending"]
    cluster.run_command("signer", "set-permissions", index, "--permissions=transfer")
    assert [get_statuses(client.submit(transfer, key=key)) for _ in range(2)] == [["committed"]] * 2
    assert operator.read_balance(7) == balance - 1
