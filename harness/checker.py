"""Checks a collected record against every promise. It needs neither the cluster nor the product."""

import math
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from harness.check_chain import Chain
from harness.check_invariants import check_invariants
from harness.check_ledger import check_ids, check_ledger, check_state_root
from harness.check_log import LogChecker
from harness.check_operations import check_operations
from harness.check_time import Interval, ReadOrder, check_delays, check_gaps, check_resources
from harness.claims import Claims
from harness.model import load_genesis
from harness.receipts import summarize_receipts
from harness.record import Record, read_events
from harness.report import Report

MAX_WORKER_COUNT = 16


@dataclass
class CheckOptions:
    max_gap_seconds: float = 5
    outages: list[Interval] = field(default_factory=list)
    has_other_clients: bool = False


def check_record(record: Record, options: CheckOptions) -> Report:
    report = Report()
    genesis = load_genesis(record.directory)
    worker_count = min(len(os.sched_getaffinity(0)), MAX_WORKER_COUNT)
    with ProcessPoolExecutor(worker_count) as pool:
        # These take longest, so they start first.
        ledger_task = pool.submit(check_ledger, record)
        report_tasks = [pool.submit(check, record) for check in (check_ids, check_invariants)]
        report_tasks.append(pool.submit(check_operations, record, options.has_other_clients))
        chain = Chain(record.headers_path.read_bytes(), pool)
        summaries = pool.map(partial(summarize_receipts, record), record.split_rows(max(worker_count - 5, 1)))
        chain.check_links(genesis, report)
        chain.check_final_state(genesis, record.read_json("final"), report)

        claims = Claims(chain, report)
        fresh_reads = check_events(record, claims, report)
        for summary in summaries:
            claims.add_receipts(summary)
        check_liveness(record, claims, fresh_reads, options, report)
        check_resources(read_events(record.resources_path), report)
        first_position = math.inf if options.has_other_clients else record.read_json("schedule")["first_position"]
        LogChecker(claims, report, first_position).check_log(chain, record.read_entries())

        for task in report_tasks:
            report.add_report(task.result())
        ledger_report, state = ledger_task.result()
        report.add_report(ledger_report)
        check_state_root(state, chain.headers[-1], pool, report)
    report.figures |= {"height": chain.height, "client_results": dict(claims.status_counts)}
    return report


def check_events(record: Record, claims: Claims, report: Report) -> list[Interval]:
    """Returns when each default read of a gateway started and ended."""
    read_order = ReadOrder()
    for event in read_events(record.events_path):
        if event["type"] == "error":
            report.expect_true("valid_request", False, event)
            continue
        read_order.add_event(event)
        if event["type"] == "read":
            claims.add_read(event)
        elif event["type"] == "operate":
            claims.operation_ids.update(operation.get("id", "") for operation in event["operations"])
        else:
            claims.add_submission(event)
    read_order.check_order(report)
    claims.check_differing_groups()
    return [(answer.start_us, answer.end_us) for answer in read_order.answers if answer.is_fresh]


def check_liveness(
    record: Record, claims: Claims, fresh_reads: list[Interval], options: CheckOptions, report: Report
) -> None:
    bench, faults = record.read_json("bench"), list(read_events(record.faults_path))
    start_us = bench["start_unix_us"]
    load = (start_us, start_us + record.read_json("schedule")["duration_us"])
    outages = options.outages + [(fault["start_us"], fault["end_us"]) for fault in faults if fault["type"] == "outage"]
    times_us = [start_us + time_ms * 1000 for time_ms in claims.receipt_times_ms]
    max_gap_us = int(options.max_gap_seconds * 1_000_000)
    check_gaps(times_us, load, outages, max_gap_us, report)
    transfers = [(start_us + sent_ms * 1000, start_us + end_ms * 1000) for sent_ms, end_ms in claims.request_times_ms]
    check_delays(transfers + fresh_reads, outages, max_gap_us, report)
    report.expect_equal("resolved", claims.status_counts["pending"], 0, "the count of transfers without an answer")
    for fault in faults:
        if fault["type"] == "halt":
            # A block is stamped before anyone votes for it, so one stamped during the halt cannot be final yet.
            heights = [h.height for h in claims.chain.headers if fault["start_us"] < h.timestamp_us < fault["end_us"]]
            seen_height = fault["height"]
            report.expect_true("no_quorum", not heights or heights[0] > seen_height, "block", heights[:1], "in", fault)
        report.expect_true("no_crash", fault["type"] != "crash", fault)
    report.figures |= {name: bench[name] for name in ("final_per_second", "p50_ms", "p99_ms", "max_ms")}
