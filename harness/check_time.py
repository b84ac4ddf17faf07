"""The checks that depend on when things happened."""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from operator import attrgetter
from statistics import median
from typing import NamedTuple

from harness.cluster import GATEWAY, SECOND_GATEWAY
from harness.formats import Json
from harness.report import Report

Interval = tuple[int, int]
# A process may grow by this factor, plus the slack, from the second quarter of a soak to the last.
MAX_RESOURCE_GROWTH = 1.25
RESOURCE_SLACK = {"resident_bytes": 32 * 2**20, "descriptor_count": 32}
get_height = attrgetter("height")


class Answer(NamedTuple):
    start_us: int
    end_us: int
    height: int
    server: str
    # "receipt" for a submission, which can return an old receipt and so is only a lower bound.
    path: str
    is_fresh: bool


class ReadOrder:
    """A read must not be below an answer that ended before it started: of its server, or if it is fresh, of any."""

    def __init__(self) -> None:
        self.answers: list[Answer] = []

    def add_event(self, event: Json) -> None:
        server = event["server"]
        if event["type"] == "read":
            is_fresh = server in (GATEWAY, SECOND_GATEWAY) and event["kind"] != "status" and not event["min_height"]
            height, path = event["height"], event["path"]
        elif event["results"]:
            height, path, is_fresh = max(result.get("height", 0) for result in event["results"]), "receipt", False
        else:
            return
        self.answers.append(Answer(event["start_us"], event["end_us"], height, server, path, is_fresh))

    def check_order(self, report: Report) -> None:
        in_progress: list[tuple[int, Answer]] = []
        no_answer = highest = Answer(0, 0, 0, "", "", False)
        highest_by_server: dict[str, Answer] = {}
        for answer in sorted(self.answers):
            while in_progress and in_progress[0][0] < answer.start_us:
                _, earlier = heapq.heappop(in_progress)
                highest = max(highest, earlier, key=get_height)
                highest_by_server[earlier.server] = max(
                    highest_by_server.get(earlier.server, no_answer), earlier, key=get_height
                )
            if answer.path != "receipt":
                bound = highest_by_server.get(answer.server, no_answer)
                report.expect_true("monotonic_reads", answer.height >= bound.height, answer, "is below", bound)
            if answer.is_fresh:
                report.expect_true("fresh_reads", answer.height >= highest.height, answer, "is below", highest)
            heapq.heappush(in_progress, (answer.end_us, answer))


def compute_unexcused_us(start_us: int, end_us: int, outages: list[Interval]) -> int:
    """Returns the duration, or the longer of its parts before and after the outages that it overlaps."""
    overlapping = [outage for outage in outages if outage[0] < end_us and outage[1] > start_us]
    if not overlapping:
        return end_us - start_us
    return max(min(overlapping)[0] - start_us, end_us - max(end for _, end in overlapping))


def check_delays(requests: list[Interval], outages: list[Interval], max_delay_us: int, report: Report) -> None:
    """Receipts can arrive without a gap while one request starves."""
    longest_us = 0
    for start_us, end_us in requests:
        delay_us = compute_unexcused_us(start_us, end_us, outages)
        longest_us = max(longest_us, delay_us)
        report.expect_true("request_delay", delay_us <= max_delay_us, delay_us, "us for a request from", start_us)
    report.figures["longest_delay_ms"] = longest_us // 1000


def check_gaps(times_us: list[int], load: Interval, outages: list[Interval], max_gap_us: int, report: Report) -> None:
    """Every pause in receipts during `load` is a gap."""
    boundaries = sorted([*load, *times_us])
    longest_us = longest_overall_us = 0
    for start_us, end_us in pairwise(boundaries):
        longest_overall_us = max(longest_overall_us, end_us - start_us)
        gap_us = compute_unexcused_us(start_us, end_us, outages)
        longest_us = max(longest_us, gap_us)
        report.expect_true("receipt_gap", gap_us <= max_gap_us, gap_us, "us without a receipt, from", start_us)
    report.figures |= {"longest_gap_ms": longest_us // 1000, "longest_gap_with_outages_ms": longest_overall_us // 1000}


def check_resources(samples: Iterable[Json], report: Report) -> None:
    """Compares each role's upper decile in the last quarter of the samples with that in the second quarter.

    Restarts reset a process, so a median would hide a leak in the processes that stayed up.
    """
    by_role: defaultdict[str, list[Json]] = defaultdict(list)
    for sample in samples:
        by_role[sample["name"].partition("-")[0]].append(sample)
    for role, role_samples in by_role.items():
        quarter = len(role_samples) // 4
        for resource, slack in RESOURCE_SLACK.items():
            values = [sample[resource] for sample in role_samples]
            early, late = get_upper_decile(values[quarter : 2 * quarter + 1]), get_upper_decile(values[-quarter:])
            report.figures[f"{role}_{resource}"] = f"{early} -> {late}, maximum {max(values)}"
            report.expect_true("resources", late <= early * MAX_RESOURCE_GROWTH + slack, role, resource, early, late)


def get_upper_decile(values: list[int]) -> int:
    return int(median(sorted(values)[len(values) * 4 // 5 :]))
