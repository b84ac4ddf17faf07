"""The files of a record. docs/promises.md describes them."""

import gzip
import json
import sys
import threading
from collections.abc import Callable, Iterator
from itertools import islice, pairwise
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple, TextIO

from harness.cluster import HttpClient, get_time_us
from harness.formats import Json
from harness.model import Entry

# The fastest level, because the log of an hour is 13 GB of text.
COMPRESSION_LEVEL = 1
# The fields of each kind of reply that the checks use.
READ_FIELDS = {
    "status": ("chain_head", "state_root", "next_position"),
    "account": ("id", "currency", "balance", "held", "available", "min_balance", "max_balance", "frozen_direction"),
    "hold": ("debit", "credit", "amount"),
    "log": ("entries",),
    "lookup": ("results", "unavailable", "absence"),
    "block": ("height", "hash", "parent_hash", "delta_hash", "state_root"),
}


class Submission(NamedTuple):
    """A row of the trace joined with its row of the history, as text."""

    debit: str
    credit: str
    amount: str
    linked: str
    id: str
    sent_us: str
    finished_us: str
    status: str
    reason: str
    position: str
    height: str


class EventLog:
    """Appends JSON lines, from any thread."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.lock = threading.Lock()
        self.file = path.open("a", buffering=1)

    def append_event(self, event_type: str, **fields: object) -> None:
        line = json.dumps({"type": event_type, **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def record_read(
        self, client: HttpClient, kind: str, path: str, body: Json | None = None, min_height: int = 0
    ) -> Json | None:
        """Sends a read, and records and returns its reply if the server answered it."""
        start_us = get_time_us()
        separator = "&" if "?" in path else "?"
        status_code, reply = client.send_request(path + f"{separator}min_height={min_height}" * (min_height > 0), body)
        times = {"server": client.server, "start_us": start_us, "end_us": get_time_us()}
        # A hold that is not open has no fields, but the reply states its height.
        status_code = 200 if (kind, status_code) == ("hold", 404) else status_code
        if status_code not in (0, 200, 429, 503):
            self.append_event("error", **times, path=path, status_code=status_code, reply=reply)
        if status_code != 200 or reply.get("ready") is False:
            return None
        height = reply["read_height"] if "read_height" in reply else reply["height"]
        fields = {field: reply[field] for field in READ_FIELDS[kind] if field in reply}
        self.append_event("read", **times, kind=kind, path=path, height=height, min_height=min_height, reply=fields)
        return reply

    def record_submission(self, client: HttpClient, transfers: list[Json]) -> list[Json] | None:
        """Sends `transfers` once, and returns the results if the gateway answered."""
        return self.start_submission(client, transfers)()

    def start_submission(
        self, client: HttpClient, transfers: list[Json], query: str = ""
    ) -> Callable[[], list[Json] | None]:
        """Sends `transfers`, and returns the function that reads and records the reply."""
        start_us = get_time_us()
        read_reply = client.start_request(f"/v1/transfers{query}", {"transfers": transfers})
        return self.wrap_reply("submit", client.server, start_us, read_reply, transfers=transfers)

    def start_operations(
        self, client: HttpClient, operations: list[Json], key: str | None
    ) -> Callable[[], list[Json] | None]:
        """Like `start_submission`, for one linked group of any kinds."""
        start_us, read_reply = get_time_us(), client.start_request("/v1/operations", {"operations": operations}, key)
        return self.wrap_reply("operate", client.server, start_us, read_reply, operations=operations, key=key)

    def wrap_reply(
        self, event_type: str, server: str, start_us: int, read_reply: Callable[[], tuple[int, Json]], **request: object
    ) -> Callable[[], list[Json] | None]:
        def record_reply() -> list[Json] | None:
            status_code, reply = read_reply()
            times = {"server": server, "start_us": start_us, "end_us": get_time_us()}
            results: list[Json] | None = reply.get("results")
            for result in results or []:
                for proof_field in ("entry", "receipt"):
                    result.pop(proof_field, None)
            self.append_event(event_type, **times, **request, status_code=status_code, results=results)
            return results

        return record_reply


class Record:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.trace_path = directory / "trace.csv"
        self.history_path = directory / "history.csv"
        self.events_path = directory / "events.jsonl"
        self.faults_path = directory / "faults.jsonl"
        self.resources_path = directory / "resources.jsonl"
        self.log_path = directory / "log.csv"
        self.balances_path = directory / "balances.csv"
        self.headers_path = directory / "headers.bin"

    def write_json(self, name: str, value: Json) -> None:
        temporary_path = self.directory / f"{name}.tmp"
        temporary_path.write_text(json.dumps(value))
        temporary_path.rename(self.directory / f"{name}.json")

    def read_json(self, name: str) -> Json:
        value: Json = json.loads((self.directory / f"{name}.json").read_text())
        return value

    def split_rows(self, count: int) -> list[range]:
        """Returns `count` ranges that cover the trace. The last has no end, so a wrong report cannot hide a row."""
        starts = [self.read_json("bench")["offered_count"] * index // count for index in range(count)]
        return [range(start, end) for start, end in pairwise([*starts, sys.maxsize])]

    def read_submissions(self, rows: range) -> Iterator[Submission]:
        """Yields one submission for each of the trace's `rows`, in order. The history is only nearly in that order."""
        early_lines: dict[int, str] = {}
        with self.trace_path.open() as trace, open_table(self.history_path) as history:
            next(trace), next(history)
            for row_index, line in enumerate(islice(trace, rows.start, rows.stop), rows.start):
                while row_index not in early_lines:
                    if not (history_line := history.readline()):
                        raise ValueError(f"{self.history_path} lacks row {row_index}")
                    history_index = int(history_line[: history_line.index(",")])
                    if history_index >= rows.start:
                        early_lines[history_index] = history_line
                fields = early_lines.pop(row_index).rstrip("\n").split(",")
                yield Submission._make([*line.split(",")[2:6], *fields[1:]])

    def read_entries(self) -> Iterator[Entry]:
        with open_table(self.log_path) as file:
            columns = next(file).rstrip("\n").split(",")
            select_fields = itemgetter(*map(columns.index, Entry._fields))
            for line in file:
                # `Entry._make` is slower, and `select_fields` already fixes the length.
                yield tuple.__new__(Entry, select_fields(line.rstrip("\n").split(",")))


def get_compressed_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.gz")


def open_table(path: Path) -> TextIO:
    """Opens `path`, or the compressed file that replaces it."""
    return path.open() if path.exists() else gzip.open(get_compressed_path(path), "rt")


def read_events(path: Path) -> Iterator[Json]:
    """Yields nothing if the file is absent."""
    if path.exists():
        with path.open() as file:
            yield from map(json.loads, file)
