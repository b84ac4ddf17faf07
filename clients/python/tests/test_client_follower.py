"""The log follower against mock servers whose log is restored from an older backup."""

import itertools

import pytest
from attestlog import Cursor, LogDivergedError, create_transfer
from mock_server import create_client, serve_blocks
from proof_builder import GENESIS, build_block


class MockLog:
    def __init__(self, *entry_counts):
        self.headers, self.blocks = [GENESIS.header], []
        self.times_us = itertools.count(GENESIS.header.timestamp_us + 1)
        self.append_blocks(*entry_counts)
        self.get_reply = serve_blocks(self.blocks, self.find_entries)

    def append_blocks(self, *entry_counts):
        for count in entry_counts:
            transfers = [create_transfer(1, 2, 3) for _ in range(count)]
            header, block = build_block(self.headers[-1], transfers, timestamp_us=next(self.times_us))
            self.headers.append(header)
            self.blocks.append(block)

    def restore_height(self, height):
        del self.headers[height + 1 :], self.blocks[height:]

    def find_entries(self, path):
        position = int(path.partition("from=")[2].partition("&")[0])
        return [{"height": header.height} for header in self.headers if position < header.end_position][:1]


def take_positions(follower, count):
    return [entry.position for entry in itertools.islice(follower, count)]


@pytest.mark.parametrize("is_resumed", [False, True], ids=["running", "resumed"])
@pytest.mark.parametrize("new_blocks", [[0], [2, 2, 5], [0, 0, 0, 9]], ids=["shorter", "same-positions", "later"])
def test_follower_stops_when_delivered_entries_are_lost(start_server, new_blocks, is_resumed):
    log = MockLog(2, 2, 2)
    client = create_client(start_server(get_reply=log.get_reply))
    follower = client.follow_log()
    assert take_positions(follower, 6) == list(range(6))
    log.restore_height(1)
    log.append_blocks(*new_blocks)
    if is_resumed:
        follower = client.follow_log(cursor=Cursor.deserialize(follower.cursor.serialize()))
    for _ in range(2):
        with pytest.raises(LogDivergedError, match="no longer extends position 5"):
            next(follower)


def test_follower_continues_when_only_empty_blocks_are_lost(start_server):
    log = MockLog(2, 0, 0)
    follower = create_client(start_server(get_reply=log.get_reply)).follow_log()
    assert take_positions(follower, 2) == [0, 1]
    log.restore_height(1)
    log.append_blocks(0, 1, 1)
    assert take_positions(follower, 2) == [2, 3]


def test_cursor_resumes_inside_a_block_despite_a_lagging_server(start_server):
    log = MockLog(1, 0, 3, 0, 1)
    lagging = start_server(get_reply=serve_blocks(log.blocks[:1], lambda _: []))
    current = start_server(get_reply=log.get_reply)
    cursor, positions = Cursor(1), []
    for _ in range(4):
        follower = create_client(lagging, current).follow_log(cursor=Cursor.deserialize(cursor.serialize()))
        positions.append(next(follower).position)
        cursor = follower.cursor
    assert positions == [1, 2, 3, 4]
    with pytest.raises(ValueError, match="cursor must be"):
        Cursor.deserialize(cursor.serialize()[:-1])
