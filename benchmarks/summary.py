"""Formats the records of runs. Times are in ms."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from statistics import fmean, median, median_low

from .machine import Record

# The stages of docs/stages.md, by a part of their names. The first match counts.
STAGE_GROUPS = {
    "sending": ("network", "dissemination", "_send"),
    "disk": ("_sync",),
    "block_wait": ("wait_",),
    "client_queue": ("generator", "client_backlog", "client_retry"),
    "origin_queue": ("origin_queue", "origin_forwarding"),
    "unattributed": ("unattributed",),
    "computing": ("",),
}
MIN_PRINTED_STAGE_SHARE = 0.025
MIN_PRINTED_RATE = 0.02
MAX_PRINTED_ERRORS = 3


def format_values(values: dict[str, float], digits: int = 1) -> str:
    return ", ".join(f"{name} {value:.{digits}f}" for name, value in values.items())


def list_nodes(record: Record, role: str) -> list[Record]:
    return [node for name, node in sorted(record["nodes"].items()) if name.startswith(role)]


def format_run(record: Record) -> str:
    parts = []
    if report := record.get("report"):
        parts.append("p50 {p50_ms:.1f} p99 {p99_ms:.1f} p99.9 {p999_ms:.0f} max {max_ms:.0f}".format_map(report))
        if small_clients := report.get("small_clients"):
            parts.append("small p99 {p99_ms:.1f} p99.9 {p999_ms:.0f}".format_map(small_clients))
        for kind in ("reads", "lookups"):
            if kind in report:
                parts.append(f"{kind} " + "{p50_ms:.1f} / {p99_ms:.1f} failed {failed_count}".format_map(report[kind]))
        counts = "final/s {final_per_second:.0f} resent {resent_count} unresolved {unresolved_count}"
        parts.append(counts.format_map(report))
        view_counts = [node["view_count"] for node in record["nodes"].values() if node["view_count"] is not None]
        handover_share = f"{record['handover_share']:.2%}" if "handover_share" in record else "unknown"
        parts.append(f"views {median_low(view_counts) if view_counts else 'unknown'} handover {handover_share}")
        withheld_cores = (f"{node['machine']['withheld']:.2f}" for node in list_nodes(record, "sequencer"))
        max_load_cores = max(generator["machine"]["withheld"] for generator in record["generators"])
        parts.append(f"withheld {' '.join(withheld_cores)} load {max_load_cores:.2f}")
        if record["fault"] != "none":
            names = sorted(name for name, node in record["nodes"].items() if node["had_fault"])
            targets = " ".join(names) if 0 < len(names) <= 2 else f"{len(names)} nodes"
            parts.append(f"gap {report['longest_gap_ms']}, {record['fault']} on {targets}")
        if recovery := record.get("recovery"):
            text = "p99 back to {baseline_p99_ms:.0f} in {start_seconds} and {end_seconds} s, slow for {slow_seconds} s"
            parts.append(text.format_map(recovery))
        if rejoin_times := [node["rejoin_seconds"] for node in record["nodes"].values() if "rejoin_seconds" in node]:
            parts.append(f"rejoined in {min(rejoin_times):.1f} to {max(rejoin_times):.1f} s")
    if "compared_count" in record:
        parts.append(f"compared {record['compared_count']} outcomes")
    if audit := record.get("audit"):
        parts.append(f"replayed to height {audit['height']} in {audit['seconds']:.0f} s")
    if errors := record["errors"]:
        parts.append(f"FAILED with {len(errors)} errors: {'; '.join(errors[:MAX_PRINTED_ERRORS])}")
    return f"{record['name']}: {' | '.join(parts)}"


def describe_stages(label: str, breakdown: Record) -> Iterable[str]:
    groups = dict.fromkeys(STAGE_GROUPS, 0.0)
    for stage, time_ms in breakdown["stages_ms"].items():
        groups[next(name for name, parts in STAGE_GROUPS.items() if any(it in stage for it in parts))] += time_ms
    yield f"{label} {breakdown['latency_ms']:.1f}: {format_values(groups)}"
    min_time_ms = MIN_PRINTED_STAGE_SHARE * breakdown["latency_ms"]
    yield "  " + format_values({stage: it for stage, it in breakdown["stages_ms"].items() if it > min_time_ms})
    yield (
        f"  first block of a term {breakdown['first_of_term_share']:.0%}, copied {breakdown['copied_share']:.0%}; "
        f"leaders {format_values(breakdown['leader_shares'], 2)}; "
        f"origins {format_values(breakdown['origin_shares'], 2)}"
    )


def format_mean_rates(rows: list[dict[str, float]]) -> str:
    rows = [row for row in rows if row]
    means = {name: fmean(row.get(name, 0) for row in rows) for name in {name: None for row in rows for name in row}}
    return format_values({name: mean for name, mean in means.items() if mean >= MIN_PRINTED_RATE}, 2)


def describe_details(record: Record) -> Iterable[str]:
    if not (report := record.get("report")):
        return
    yield "p99 of each second: " + " ".join(f"{it['p99_ms']:.0f}" for it in report["series"] if it["offered_count"])
    yield "thousands of receipts in each second: " + " ".join(str(it["final_count"] // 1000) for it in report["series"])
    yield f"transfers in an envelope: {report['transfers_per_envelope']}"
    if stages := report.get("stages"):
        yield from describe_stages("typical payment", stages["median"])
        yield from describe_stages("slowest 1%", stages["slowest_percent"])
    yield from record.get("phases", [])
    for role in ("sequencer", "verifier"):
        nodes = list_nodes(record, role)
        peak_mebibytes = max(node["peak_mebibytes"] for node in nodes)
        yield f"a {role}'s cores: {format_mean_rates([node['process'] for node in nodes])}; peak {peak_mebibytes} MiB"
        busiest = max((node["process"] for node in nodes), key=lambda process: process.get("user", 0))
        yield f"  the busiest: {format_mean_rates([busiest])}"
        max_withheld = max(node["machine"]["withheld"] for node in nodes)
        yield f"  machine: {format_mean_rates([node['machine'] for node in nodes])}; most withheld {max_withheld:.2f}"
        yield f"  processors: {format_values(dict(Counter(node.get('processor', '?') for node in nodes)), 0)}"
    generators = record["generators"]
    peak_mebibytes = max(it.get("peak_mebibytes", 0) for it in generators)
    yield f"bench's cores: {format_mean_rates([it.get('process', {}) for it in generators])}; peak {peak_mebibytes} MiB"
    yield f"  machine: {format_mean_rates([it['machine'] for it in generators])}"
    for generator in sorted(generators, key=lambda generator: generator["host"]):
        values = generator["latencies"] | {"withheld": generator["machine"]["withheld"]}
        yield f"  {generator['host']}: {format_values(values)}"


def print_run(record: Record, has_details: bool) -> None:
    print(format_run(record), *(describe_details(record) if has_details else []), sep="\n    ", flush=True)


def format_spread(values: list[float]) -> str:
    return f"{median(values):.1f} ({max(values):.1f})" if values else ""


def print_table(records: list[Record]) -> None:
    groups: dict[tuple[str, str], list[Record]] = defaultdict(list)
    for record in records:
        groups[record["label"], record["variant"]].append(record)
    print("\nMedian (worst) of the runs, in ms\n")
    print("| Load | Binary | Runs | Failed runs | Final/s | p50 | p99 | p99.9 | Slowest | Reads' p50 | Reads' p99 |")
    print("| --- " * 11 + "|")
    for (label, variant), runs in groups.items():
        reports = [run["report"] for run in runs if "report" in run]
        cells = [label, variant, len(runs), sum(bool(run["errors"]) for run in runs)]
        rates = [it["final_per_second"] for it in reports]
        cells.append(f"{median(rates):.0f} ({min(rates):.0f})" if rates else "")
        cells += [format_spread([it[key] for it in reports]) for key in ("p50_ms", "p99_ms", "p999_ms", "max_ms")]
        cells += [format_spread([it["reads"][key] for it in reports if "reads" in it]) for key in ("p50_ms", "p99_ms")]
        print("|", " | ".join(map(str, cells)), "|")
