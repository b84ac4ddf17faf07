"""Sends holds, limits, freezes and idempotency keys through two gateways, so that they race."""

import itertools
import random
import threading
import time
import uuid
from collections import deque
from collections.abc import Sequence

from harness.cluster import HttpClient
from harness.formats import Json
from harness.record import EventLog
from harness.workload import Workload, generate_id

HOUR_SECONDS = 3600
RETRY_DELAY_SECONDS = 0.2
# A request's operations, and its idempotency key or None.
Request = tuple[list[Json], str | None]


class OperationClient:
    """One thread, with one connection to each gateway."""

    def __init__(
        self, clients: Sequence[HttpClient], events: EventLog, workload: Workload, stopped: threading.Event
    ) -> None:
        self.clients = clients
        self.events = events
        self.workload = workload
        self.stopped = stopped
        self.random = random.Random(workload.random.random())
        self.keyed_requests: deque[Request] = deque(maxlen=1000)

    def run_steps(self) -> None:
        steps = [self.race_hold, self.race_hold, self.race_key, self.repeat_key, self.change_limits, self.sweep_account]
        for step in itertools.cycle(steps):
            step()
            if self.stopped.wait(0.02):
                return

    def race_requests(self, *requests: Request) -> list[list[Json]]:
        """Sends each request to another gateway at once, and repeats them until each has final results."""
        clients = self.random.sample(self.clients, len(requests))
        while True:
            replies = [
                self.events.start_operations(client, *request)
                for client, request in zip(clients, requests, strict=True)
            ]
            results = [record_reply() or [] for record_reply in replies]
            is_final = all(items and all(item["status"] != "pending" for item in items) for items in results)
            if is_final or self.stopped.wait(RETRY_DELAY_SECONDS):
                return results

    def create_request(self, *operations: Json) -> Request:
        """Returns a linked group. A keyed one has no ids, current ones, or those of a clock that is hours off."""
        group = [operation | {"linked": index < len(operations) - 1} for index, operation in enumerate(operations)]
        if self.random.random() < 0.3:
            return [operation | {"id": generate_id()} for operation in group], None
        offset = self.random.choice([None, None, 0, -3 * HOUR_SECONDS, 3 * HOUR_SECONDS])
        request = [item if offset is None else item | {"id": generate_id(offset)} for item in group], str(uuid.uuid4())
        self.keyed_requests.append(request)
        return request

    def create_payment(self, kind: str = "transfer") -> Json:
        debit, credit = (str(self.random.choice(self.workload.hot_account_ids)) for _ in range(2))
        return {"kind": kind, "debit": debit, "credit": credit, "amount": str(int(100_000 ** self.random.random()))}

    def race_hold(self) -> None:
        """A capture races a void or another capture, and usually also the hold's expiry."""
        hold = self.create_payment("hold") | {"timeout_seconds": 1}
        start_time = time.monotonic()
        (results,) = self.race_requests(
            self.create_request(hold, *[self.create_payment()] * (self.random.random() < 0.2))
        )
        if not results or results[0]["status"] != "committed":
            return
        hold_id = results[0]["id"]
        self.events.record_read(self.random.choice(self.clients), "hold", f"/v1/holds/{hold_id}")
        if self.random.random() < 0.2:
            return
        delay = self.random.choice([0, 0, self.random.uniform(0.97, 1.03)])
        self.stopped.wait(start_time + delay - time.monotonic())
        capture, void = ({"kind": kind, "hold_id": hold_id} for kind in ("capture", "void"))
        partial_capture = capture | {"amount": str(self.random.randint(0, int(hold["amount"]) * 5 // 4))}
        rivals = self.random.sample([capture, partial_capture, void], 2)
        self.race_requests(*map(self.create_request, rivals))
        self.events.record_read(self.random.choice(self.clients), "hold", f"/v1/holds/{hold_id}")

    def race_key(self) -> None:
        request = self.create_request(self.create_payment(), self.create_payment())
        self.race_requests(request, request)

    def repeat_key(self) -> None:
        """Sends an earlier key again, without its ids, and sometimes with other content."""
        if self.keyed_requests:
            operations, key = self.random.choice(self.keyed_requests)
            operations = [{name: value for name, value in item.items() if name != "id"} for item in operations]
            if self.random.random() < 0.3:
                operations[-1]["code"] = 1
            self.race_requests((operations, key))

    def change_limits(self) -> None:
        account = str(self.random.choice(self.workload.hot_account_ids))
        minimum = self.random.choice([None, "-50000", "1000"])
        maximum = self.random.choice([None, None, "400000", "1100000"])
        operation = {"kind": "set_limits", "account": account, "min_balance": minimum, "max_balance": maximum}
        self.race_requests(self.create_request(operation))
        if self.random.random() < 0.3:
            for kind in ("freeze", "unfreeze"):
                direction = self.random.choice(["debit", "credit"]) if kind == "freeze" else "both"
                self.race_requests(self.create_request({"kind": kind, "account": account, "direction": direction}))

    def sweep_account(self) -> None:
        sweep = self.create_payment() | {"amount": "500000", "up_to": True}
        self.race_requests(self.create_request(sweep), self.create_request(sweep))
