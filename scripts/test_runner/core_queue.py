"""Admits jobs, longest first, while the cores that they reserve fit the capacity."""

import asyncio
import heapq
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class CoreQueue:
    def __init__(self, capacity: float, start_interval_seconds: float) -> None:
        self.capacity = capacity
        self.start_interval_seconds = start_interval_seconds
        self.reservations: dict[int, float] = {}
        self.waiters: list[tuple[float, int, float, asyncio.Event]] = []
        self.sequence_numbers = itertools.count()
        self.is_admission_scheduled = False

    @asynccontextmanager
    async def reserve_cores(self, core_count: float, expected_seconds: float) -> AsyncIterator[None]:
        """A job whose `core_count` exceeds the capacity runs alone."""
        sequence_number, admission = next(self.sequence_numbers), asyncio.Event()
        heapq.heappush(self.waiters, (-expected_seconds, sequence_number, core_count, admission))
        self.schedule_admission()
        await admission.wait()
        try:
            yield
        finally:
            del self.reservations[sequence_number]
            self.schedule_admission()

    def schedule_admission(self) -> None:
        if not self.is_admission_scheduled:
            self.is_admission_scheduled = True
            asyncio.get_running_loop().call_later(self.start_interval_seconds, self.admit_longest_job)

    def admit_longest_job(self) -> None:
        """No smaller job passes the longest one, which could otherwise starve."""
        self.is_admission_scheduled = False
        if not self.waiters:
            return
        _, sequence_number, core_count, admission = self.waiters[0]
        if not self.reservations or sum(self.reservations.values()) + core_count <= self.capacity:
            heapq.heappop(self.waiters)
            self.reservations[sequence_number] = core_count
            admission.set()
            self.schedule_admission()
