"""When half, 90% and all of the verifiers finished each phase of a block, from the output of `block_traces`."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from statistics import fmean, median
from typing import Any

EVENTS = ["Received", "Executed", "AttestSynced", "AttestSent", "Locked", "CommitSynced", "CommitSent", "Published"]
# A payment waits for no later event of a verifier.
COMMIT_INDEX = EVENTS.index("CommitSent")
# By verifier, the milliseconds from a block's proposal to each of EVENTS.
BlockTimes = dict[str, list[float]]


def align_blocks(traces: dict[str, dict[str, Any]]) -> list[BlockTimes]:
    """Converts times to the leader's clock as docs/stages.md describes. Omits a verifier that skipped an event."""
    blocks: dict[str, BlockTimes] = defaultdict(dict)
    for leader in traces.values():
        built = {height: trace for height, trace in leader.items() if "Proposed" in trace["times_us"]}
        for name, verifier in traces.items():
            times = {height: verifier.get(height, {}).get("times_us", {}) for height in built}
            times = {height: it for height, it in times.items() if set(EVENTS) <= set(it)}
            forward_us = {
                height: it["Received"] - built[height]["times_us"]["Proposed"] for height, it in times.items()
            }
            backward_us = [
                built[height]["attest_arrivals"][name] - it["AttestSent"]
                for height, it in times.items()
                if name in built[height]["attest_arrivals"]
            ]
            if not backward_us:
                continue
            offset_us = (min(forward_us.values()) - min(backward_us)) / 2
            for height, it in times.items():
                start_us = built[height]["times_us"]["Proposed"] + offset_us
                blocks[height][name] = [(it[event] - start_us) / 1000 for event in EVENTS]
    return list(blocks.values())


def compute_steps(times: list[float]) -> list[float]:
    return [end - start for start, end in pairwise([0.0, *times])]


def format_steps(rows: list[list[float]]) -> str:
    means = map(fmean, zip(*rows, strict=True))
    return ", ".join(f"{event} {mean:.1f}" for event, mean in zip(EVENTS, means, strict=True))


def describe_phases(label: str, blocks: list[BlockTimes]) -> Iterable[str]:
    phases = []
    for index, event in enumerate(EVENTS):
        if not event.endswith("Synced"):
            columns = [sorted(times[index] for times in block.values()) for block in blocks]
            means = (fmean(it[round(share * (len(it) - 1))] for it in columns) for share in (0.5, 0.9, 1))
            phases.append(f"{event} " + " / ".join(f"{mean:.1f}" for mean in means))
    yield f"{label} ({len(blocks)}), ms to 50% / 90% / the last verifier: {', '.join(phases)}"
    first_rows: list[list[float]] = []
    last_rows: list[list[float]] = []
    last_names: Counter[str] = Counter()
    for block in blocks:
        names = sorted(block, key=lambda name: block[name][COMMIT_INDEX])
        first_rows += [compute_steps(block[name]) for name in names[: round(0.9 * len(names))]]
        last_rows.append(compute_steps(block[names[-1]]))
        last_names[names[-1]] += 1
    yield f"  ms of each step, first 90%: {format_steps(first_rows)}"
    yield f"  ms of each step, last verifier: {format_steps(last_rows)}"
    shares = (f"{name} {count / len(blocks):.0%}" for name, count in last_names.most_common(5))
    yield f"  most often last: {', '.join(shares)}"


def describe_blocks(traces: dict[str, dict[str, Any]]) -> list[str]:
    blocks = sorted(align_blocks(traces), key=lambda block: median(times[COMMIT_INDEX] for times in block.values()))
    if not blocks:
        return ["no block has a complete trace"]
    slowest_blocks = blocks[len(blocks) * 99 // 100 :]
    return [*describe_phases("all blocks", blocks), *describe_phases("slowest 1% of the blocks", slowest_blocks)]
