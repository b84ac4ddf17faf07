"""A client notices a restore that drops a block which it has verified, and that check fails no other read."""

import itertools
import struct

import pytest
from attestlog import LogDivergedError, UnavailableError
from mock_server import SELECTORS, MockLog, create_client

LONG_PAUSE_US, SHORT_PAUSE_US = 100_000_000, 3_000_000
UNAVAILABLE_REPLY, PRUNED_REPLY, POSSIBLY_PRUNED_REPLY = (struct.pack("<BBI", 0, tag, 0) for tag in (3, 7, 8))


def append_after_pause(log, client, pause_us, block_count=1):
    """`read_block` verifies a header as a submission does, without checking the earlier ones."""
    log.times_us = itertools.count(next(log.times_us) + pause_us)
    log.append_blocks(*[1] * block_count)
    client.read_block(log.headers[-1].height)


def drop_last_block(log, client):
    log.restore_height(log.headers[-1].height - 1)
    append_after_pause(log, client, SHORT_PAUSE_US, block_count=2)


def withhold_old_headers(log, reply):
    def get_reply(request):
        is_old = request.query == "Finality" and SELECTORS[request.body[9]] == "Height"
        return reply if is_old else log.get_reply(request)

    return get_reply


@pytest.mark.parametrize(("earlier_count", "later_count"), [(12, 0), (1, 80)])
def test_longer_pauses_do_not_hide_a_restore(start_server, earlier_count, later_count):
    log = MockLog()
    client = create_client(start_server(get_reply=log.get_reply))
    for _ in range(earlier_count):
        append_after_pause(log, client, LONG_PAUSE_US)
    drop_last_block(log, client)
    for _ in range(later_count):
        append_after_pause(log, client, LONG_PAUSE_US)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_server_that_lacks_the_dropped_block_does_not_hide_a_restore(start_server):
    log = MockLog()
    pruned_server = start_server(get_reply=withhold_old_headers(log, PRUNED_REPLY))
    client = create_client(pruned_server, nodes=[start_server(get_reply=log.get_reply)])
    append_after_pause(log, client, 0)
    drop_last_block(log, client)
    with pytest.raises(LogDivergedError):
        client.read_head()


def test_read_does_not_need_an_old_header_whose_holder_is_down(start_server):
    log = MockLog()
    client = create_client(start_server(get_reply=withhold_old_headers(log, POSSIBLY_PRUNED_REPLY)))
    for _ in range(2):
        append_after_pause(log, client, LONG_PAUSE_US)
    assert [client.read_head().height for _ in range(2)] == [2, 2]


def test_passing_failure_of_the_check_fails_the_read(start_server):
    log = MockLog()
    client = create_client(start_server(get_reply=withhold_old_headers(log, UNAVAILABLE_REPLY)))
    append_after_pause(log, client, 0)
    drop_last_block(log, client)
    with pytest.raises(UnavailableError):
        client.read_head(timeout=0.3)
