"""Keeps the machines of a measurement in step, and brings their results to one of them, the coordinator."""

from __future__ import annotations

import json
import socket
import time
from contextlib import ExitStack
from typing import Any, TextIO

CONNECT_TIMEOUT_SECONDS = 120


class Barrier(ExitStack):
    """Every machine makes the same sequence of calls. If one exits, the others' next call raises ConnectionError."""

    def __init__(self, address: tuple[str, int], is_coordinator: bool, machine_count: int) -> None:
        super().__init__()
        self.is_coordinator = is_coordinator
        connections = accept_machines(address, machine_count - 1) if is_coordinator else [dial_coordinator(address)]
        self.streams: list[TextIO] = []
        for connection in connections:
            with connection:
                connection.settimeout(None)
                self.streams.append(self.enter_context(connection.makefile("rw")))

    def gather_values(self, value: Any) -> list[Any]:
        """Returns every machine's `value` on the coordinator, and an empty list at once on the others."""
        if self.is_coordinator:
            return [value, *map(read_value, self.streams)]
        write_value(self.streams[0], value)
        return []

    def broadcast_value(self, value: Any) -> Any:
        """Returns the coordinator's `value`."""
        if not self.is_coordinator:
            return read_value(self.streams[0])
        for stream in self.streams:
            write_value(stream, value)
        return value

    def share_errors(self, errors: list[str]) -> list[str]:
        """Waits for every machine, and returns the `errors` of all."""
        return list(self.broadcast_value([error for errors in self.gather_values(errors) for error in errors]))


def accept_machines(address: tuple[str, int], count: int) -> list[socket.socket]:
    with socket.create_server(address, backlog=count + 1) as listener:
        listener.settimeout(CONNECT_TIMEOUT_SECONDS)
        return [listener.accept()[0] for _ in range(count)]


def dial_coordinator(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address, CONNECT_TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def write_value(stream: TextIO, value: Any) -> None:
    print(json.dumps(value), file=stream, flush=True)


def read_value(stream: TextIO) -> Any:
    if not (line := stream.readline()):
        raise ConnectionError("another machine of the measurement has exited")
    return json.loads(line)
