"""How long p99 stays raised after a fault begins, and after it ends."""

from itertools import groupby
from statistics import median
from typing import Any

from .plan import Load

BASELINE_SECONDS = 5
# A second is slow if its p99 exceeds this multiple of the baseline.
SLOW_FACTOR = 1.5


def compute_recovery(load: Load, series: list[dict[str, Any]]) -> dict[str, float]:
    """The baseline is the median p99 of the seconds before the fault. A period counts for the phase of its start."""
    p99s_ms = [second["p99_ms"] for second in series[: load.seconds]]
    baseline_ms = median(p99s_ms[max(0, load.fault_start - BASELINE_SECONDS) : load.fault_start])
    seconds = range(load.fault_start, len(p99s_ms))
    groups = groupby(seconds, key=lambda second: p99s_ms[second] > SLOW_FACTOR * baseline_ms)
    periods = [list(group) for is_slow, group in groups if is_slow]
    # The duration of a surge is no part of the recovery from it.
    first_second = load.fault_end if load.fault == "surge" else load.fault_start
    durations = {period[0]: max(0, period[-1] + 1 - max(period[0], first_second)) for period in periods}
    return {
        "baseline_p99_ms": baseline_ms,
        "start_seconds": max((it for start, it in durations.items() if start < load.fault_end), default=0),
        "end_seconds": max((it for start, it in durations.items() if start >= load.fault_end), default=0),
        "slow_seconds": sum(durations.values()),
    }
