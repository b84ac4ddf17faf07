"""Uneven traffic: the trace for `attestlog bench`, and single payments for the gateway."""

import random
import time
import uuid
from collections import deque
from pathlib import Path
from typing import NamedTuple

from harness.formats import Json
from harness.model import load_genesis, load_opening_accounts

HOT_ACCOUNT_COUNT = 32
MAX_U64 = 2**64 - 1
Payment = list[tuple[int, int, int]]


class TrafficShape(NamedTuple):
    client_count: int
    # Send times are rounded down to a multiple of this.
    burst_interval_us: int
    retry_share: float
    # A retry repeats one of the last payments: at most the rate times this, and at most `max_retry_distance`.
    retry_seconds: int
    max_retry_distance: int
    # Gateway clients that read a balance at the same instant.
    burst_reader_count: int
    # Gateway clients that request receipts for a large batch at the same instant.
    burst_submitter_count: int = 0


TRAFFIC_SHAPES = {
    "steady": TrafficShape(16, 1, 0.02, 1, 5000, 0),
    # Only large envelopes with many logged ids get `PartlyLogged`, and only concurrent reads share a multiproof.
    "flood": TrafficShape(2, 100_000, 0.4, 10, 250_000, 128),
    # More large replies at once than a gateway renders, above all when a stall ends.
    "overload": TrafficShape(16, 1, 0.02, 1, 5000, 128, 900),
}


def generate_id(offset_seconds: float = 0) -> str:
    """Returns a UUIDv7 whose time is `offset_seconds` after now."""
    time_ms = int((time.time() + offset_seconds) * 1000)
    random_bits = uuid.uuid4().int & (2**76 - 1)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | random_bits))


def create_transfers(payment: Payment, offset_seconds: float = 0) -> list[Json]:
    """Returns `payment` as a linked group with new ids."""
    return [
        {"id": generate_id(offset_seconds), "debit": str(debit), "credit": str(credit), "amount": str(amount)}
        | {"linked": index < len(payment) - 1}
        for index, (debit, credit, amount) in enumerate(payment)
    ]


class Workload:
    def __init__(self, cluster_directory: Path, seed: int, shape: TrafficShape) -> None:
        self.shape = shape
        self.random = random.Random(seed)
        genesis = load_genesis(cluster_directory)
        self.account_ids: range | list[int] = range(1, genesis["account_count"] + 1)
        if not genesis["generated_accounts"]:
            self.account_ids = list(load_opening_accounts(cluster_directory))
        self.hot_account_ids = list(self.account_ids[:HOT_ACCOUNT_COUNT])

    def choose_account(self) -> int:
        """Log-uniform ranks approximate a Zipf distribution with exponent 1."""
        return self.account_ids[int((len(self.account_ids) + 1) ** self.random.random()) - 1]

    def create_payment(self) -> Payment:
        """Amounts are large enough to empty the busy wallets, so results depend on the order of the log."""
        draw = self.random.random()
        debit, credit = self.choose_account(), self.choose_account()
        amount = int(400_000 ** self.random.random())
        if draw < 0.3:
            return [(debit, credit, amount), (debit, self.account_ids[0], 1 + amount // 100)]
        if draw < 0.35:
            # The last member can spend what the first one credited.
            return [(debit, credit, amount), (debit, self.account_ids[1], 1), (credit, self.choose_account(), amount)]
        if draw < 0.38:
            return [self.random.choice([(debit, credit, 0), (debit, MAX_U64, amount), (debit, credit, MAX_U64)])]
        return [(debit, credit, amount)]

    def write_trace(self, path: Path, rate: int, duration_seconds: float) -> None:
        """A retry repeats the ids of a recent payment. A tenth of the retries change its amounts."""
        shape = self.shape
        retry_distance = min(rate * shape.retry_seconds, shape.max_retry_distance)
        recent_payments: deque[tuple[int, Payment]] = deque(maxlen=retry_distance)
        row_count = 0
        with path.open("w") as file:
            file.write("at_us,client,debit,credit,amount,linked,retry_of\n")
            while row_count < rate * duration_seconds:
                draw, first_row = self.random.random(), None
                if draw < shape.retry_share and recent_payments:
                    first_row, original = self.random.choice(recent_payments)
                    is_conflict = draw < shape.retry_share / 10
                    payment = [(debit, credit, amount ^ is_conflict) for debit, credit, amount in original]
                else:
                    payment = self.create_payment()
                    recent_payments.append((row_count, payment))
                at_us = row_count * 1_000_000 // rate // shape.burst_interval_us * shape.burst_interval_us
                prefix = f"{at_us},{self.random.getrandbits(16) % shape.client_count}"
                for index, (debit, credit, amount) in enumerate(payment):
                    retry_of = "" if first_row is None else first_row + index
                    file.write(f"{prefix},{debit},{credit},{amount},{int(index < len(payment) - 1)},{retry_of}\n")
                row_count += len(payment)
