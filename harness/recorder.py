"""Sends load and records what every client sent and got back."""

import json
import random
import shutil
import subprocess
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial

from harness.cluster import GATEWAY, SECOND_GATEWAY, Cluster, HarnessError, HttpClient, get_time_us, wait_until
from harness.formats import Json
from harness.operation_client import OperationClient
from harness.record import COMPRESSION_LEVEL, EventLog, Record, get_compressed_path
from harness.second_gateway import run_second_gateway
from harness.workload import TrafficShape, Workload, create_transfers

GATEWAY_CLIENT_COUNT = 6
OPERATION_CLIENT_COUNT = 6
# Shared by all pollers, so that the recorder's cost does not grow with the node count.
POLLS_PER_SECOND = 200
MIN_POLL_INTERVAL_SECONDS = 0.02
READ_BURST_INTERVAL_SECONDS = 0.5
SUBMIT_BURST_INTERVAL_SECONDS = 2
# One more than a gateway renders on the request's own task.
BURST_TRANSFER_COUNT = 65


class Recorder:
    def __init__(self, cluster: Cluster, record: Record, seed: int, shape: TrafficShape, is_compressed: bool) -> None:
        self.cluster = cluster
        self.record = record
        self.is_compressed = is_compressed
        self.workload = Workload(cluster.directory, seed, shape)
        self.random = random.Random(seed)
        record.directory.mkdir(parents=True, exist_ok=True)
        if record.events_path.exists():
            raise HarnessError(f"{record.directory} already holds a record")
        self.events = EventLog(record.events_path)
        self.stopped = threading.Event()
        self.recent_groups: deque[list[Json]] = deque(maxlen=20_000)
        has_gateway_key = (cluster.directory / GATEWAY).is_dir()
        self.gateways = [GATEWAY, SECOND_GATEWAY] if has_gateway_key else [GATEWAY]

    def record_load(self, rate: int, duration_seconds: float) -> Json:
        """Returns the report of `attestlog bench`."""
        for path in self.cluster.directory.glob("genesis*"):
            shutil.copy(path, self.record.directory)
        self.workload.write_trace(self.record.trace_path, rate, duration_seconds)
        wait_until(lambda: self.cluster.get_status(GATEWAY).get("ready"), "the gateway is ready")
        log_path = self.record.directory / f"{SECOND_GATEWAY}.log"
        with run_second_gateway(self.cluster, log_path) if SECOND_GATEWAY in self.gateways else nullcontext():
            return self.run_clients(duration_seconds)

    def run_clients(self, duration_seconds: float) -> Json:
        first_position, shape = self.get_next_position(), self.workload.shape
        clients = [partial(self.poll_server, name) for name in self.cluster.node_names + self.gateways]
        clients += [partial(self.run_gateway_client, index) for index in range(GATEWAY_CLIENT_COUNT)]
        clients += [partial(self.run_operation_client)] * OPERATION_CLIENT_COUNT
        clients += [partial(self.run_burst_reader, index) for index in range(shape.burst_reader_count)]
        clients += [partial(self.run_burst_submitters)] if shape.burst_submitter_count else []
        with ThreadPoolExecutor(len(clients) + 2) as pool:
            bench = pool.submit(self.run_bench)
            bench.add_done_callback(lambda _: self.stopped.set())
            # `bench` first parses the whole trace.
            wait_until(lambda: bench.done() or self.get_next_position() > first_position, "the load starts", 1800)
            schedule = {"start_us": get_time_us(), "duration_us": int(duration_seconds * 1_000_000)}
            self.record.write_json("schedule", schedule | {"first_position": first_position})
            for task in [*map(pool.submit, clients), pool.submit(self.toggle_freeze)]:
                task.result()
            return bench.result()

    def get_next_position(self) -> int:
        return int(self.cluster.get_status(GATEWAY).get("next_position", 0))

    def run_bench(self) -> Json:
        with (self.record.directory / "bench.log").open("w") as log, self.open_history() as descriptor:
            files = ("--trace", self.record.trace_path, "--history", f"/dev/fd/{descriptor}")
            command = self.cluster.build_command("bench", *files, "--threads", 2, "--json")
            result = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, pass_fds=[descriptor])
        if result.returncode:
            raise HarnessError(f"bench exited with {result.returncode}; see {log.name}")
        report: Json = json.loads(result.stdout)
        self.record.write_json("bench", report)
        return report

    @contextmanager
    def open_history(self) -> Iterator[int]:
        """Yields the descriptor to which `bench` writes its history: a file, or a pipe to a compressor."""
        if not self.is_compressed:
            with self.record.history_path.open("w") as file:
                yield file.fileno()
            return
        with get_compressed_path(self.record.history_path).open("wb") as output:
            command = ["gzip", f"-{COMPRESSION_LEVEL}"]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output) as compressor:
                assert compressor.stdin
                yield compressor.stdin.fileno()
        if compressor.returncode:
            raise HarnessError(f"gzip exited with {compressor.returncode} while writing {output.name}")

    def poll_server(self, server: str) -> None:
        """Alternates the status with each other kind of read, whether or not the server says that it is ready."""
        client = self.cluster.create_client(server, timeout=8)
        interval = max(len(self.cluster.server_names) / POLLS_PER_SECOND, MIN_POLL_INTERVAL_SECONDS)
        height = position = 0
        while not self.stopped.wait(interval):
            if status := self.events.record_read(client, "status", "/v1/status"):
                height, position = status["height"], status["next_position"]
            draw = self.random.random()
            if draw < 0.6:
                self.read_hot_account(client)
            elif draw < 0.7:
                self.events.record_read(client, "log", f"/v1/log?from={max(position - 2, 0)}&limit=4")
            elif draw < 0.8:
                self.events.record_read(client, "block", f"/v1/blocks/{height}")
            elif self.recent_groups:
                ids = [self.recent_groups[-1][0]["id"], self.random.choice(self.recent_groups)[0]["id"]]
                self.events.record_read(client, "lookup", "/v1/transfers/lookup", {"ids": ids})

    def read_hot_account(self, client: HttpClient, min_height: int = 0) -> None:
        path = f"/v1/accounts/{self.random.choice(self.workload.hot_account_ids)}"
        self.events.record_read(client, "account", path, min_height=min_height)

    def create_gateway_client(self, index: int) -> HttpClient:
        return self.cluster.create_client(self.gateways[index % len(self.gateways)])

    def run_operation_client(self) -> None:
        clients = [self.create_gateway_client(index) for index in range(2)]
        OperationClient(clients, self.events, self.workload, self.stopped).run_steps()

    def run_burst_reader(self, client_index: int) -> None:
        """Every reader wakes at the same multiples of the interval, so the gateway batches their reads."""
        client = self.create_gateway_client(client_index)
        while not self.stopped.wait(-time.time() % READ_BURST_INTERVAL_SECONDS):
            self.events.record_read(client, "account", f"/v1/accounts/{self.workload.choose_account()}")

    def run_burst_submitters(self) -> None:
        """Sends each batch once, so that only the refused request can have committed a refused transfer."""
        clients = [self.create_gateway_client(-1) for _ in range(self.workload.shape.burst_submitter_count)]
        while not self.stopped.wait(SUBMIT_BURST_INTERVAL_SECONDS):
            replies = [
                self.events.start_submission(client, self.create_batch(), "?receipts=true") for client in clients
            ]
            for record_reply in replies:
                record_reply()

    def create_batch(self) -> list[Json]:
        payment = [(self.workload.choose_account(), self.workload.choose_account(), 1)]
        return [transfer for _ in range(BURST_TRANSFER_COUNT) for transfer in create_transfers(payment)]

    def run_gateway_client(self, client_index: int) -> None:
        """Client 0 sends the ids near and past the ends of the window, whose answers can take seconds."""
        client, other_client = self.create_gateway_client(client_index), self.create_gateway_client(client_index + 1)
        node_client = self.cluster.create_client(self.random.choice(self.cluster.node_names), timeout=1)
        while not self.stopped.wait(0.05):
            transfers = self.create_boundary_group() if client_index == 0 else self.create_group()
            self.recent_groups.append(transfers)
            results = self.events.record_submission(client, transfers)
            while results is None and not self.stopped.wait(0.2):
                results = self.events.record_submission(client, transfers)
            self.read_hot_account(other_client)
            self.read_hot_account(client)
            self.read_hot_account(node_client, max((result.get("height", 0) for result in results or []), default=0))

    def create_group(self) -> list[Json]:
        draw = self.random.random()
        if draw < 0.6 or not self.recent_groups:
            return create_transfers(self.workload.create_payment())
        # The newest group is usually still in flight on another connection.
        earlier = self.recent_groups[-1] if self.random.random() < 0.5 else self.random.choice(self.recent_groups)
        if int(earlier[0]["id"].replace("-", "")[:12], 16) > get_time_us() // 1000 + 10_000:
            return create_transfers(self.workload.create_payment())
        if draw < 0.8:
            return earlier
        if draw < 0.9:
            return [transfer | {"amount": str(int(transfer["amount"]) ^ 1)} for transfer in earlier]
        return [earlier[0] | {"linked": True}, *create_transfers(self.workload.create_payment())]

    def create_boundary_group(self) -> list[Json]:
        before, after = (self.cluster.genesis[f"id_window_{side}_ms"] / 1000 for side in ("before", "after"))
        near_expiry = -after + self.random.uniform(-0.02, 0.1)
        offset = self.random.choice([near_expiry] * 6 + [-after - 30, -86_400, before - 2, before + 0.2, 86_400])
        return create_transfers(self.workload.create_payment(), offset)

    def toggle_freeze(self) -> None:
        """Makes `account_frozen` occur under load, if this host has the operator's key."""
        if not (self.cluster.directory / "client" / "operator.key").exists():
            return
        while not self.stopped.wait(2):
            for command in ("freeze", "unfreeze"):
                self.cluster.try_command(command, self.workload.hot_account_ids[-1], "--timeout", "3s")
