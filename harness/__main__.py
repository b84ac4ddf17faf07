"""The command line: `python3 -m harness COMMAND`."""

import argparse
import gc
import json
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from harness.checker import CheckOptions, check_record
from harness.cluster import Cluster, HarnessError, wait_until
from harness.collector import collect_state
from harness.faults import SCENARIOS, FaultInjector
from harness.partition import ProxyNetwork
from harness.record import Record
from harness.recorder import Recorder
from harness.workload import TRAFFIC_SHAPES


def parse_outage(text: str) -> tuple[int, int]:
    start, end = text.split(":")
    return int(float(start) * 1_000_000), int(float(end) * 1_000_000)


def build_parser() -> argparse.ArgumentParser:
    common, cluster, seed, load, faults, collect, check = (argparse.ArgumentParser(add_help=False) for _ in range(7))
    common.add_argument("--record", type=Path, required=True, help="the record's directory")
    cluster.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    cluster.add_argument("--binary", type=Path, default=os.environ.get("ATTESTLOG_BIN", "attestlog"))
    seed.add_argument("--seed", type=int, default=0)
    load.add_argument("--rate", type=int, default=25_000, help="transfers per second")
    load.add_argument("--duration", type=float, default=60, help="seconds")
    load.add_argument("--traffic", choices=TRAFFIC_SHAPES, default="steady", help="see docs/promises.md")
    load.add_argument("--compress", action="store_true", help="keep the history and the log as gzip files")
    faults.add_argument("--scenario", choices=SCENARIOS, default="random")
    faults.add_argument("--soak", action="store_true", help="sample memory and file descriptors, for a check of growth")
    collect.add_argument("--skip", nargs="*", default=[], metavar="NAME", help="nodes that stay down")
    collect.add_argument("--timeout", type=float, default=180, help="seconds for a node to catch up and backfill")
    check.add_argument("--max-gap", type=float, default=5, help="the longest allowed gap in receipts, in seconds")
    check.add_argument(
        "--outage",
        type=parse_outage,
        action="append",
        default=[],
        metavar="START:END",
        help="Unix seconds in which injected faults left no quorum or no sequencer",
    )
    check.add_argument("--other-clients", action="store_true", help="the recorder was not the only client")

    parser = argparse.ArgumentParser(prog="python3 -m harness", description="Checks attestlog's promises under faults.")
    commands = parser.add_subparsers(dest="command", required=True)
    for name, parents, description in [
        ("record", [cluster, seed, load], "send load and record the replies"),
        ("inject", [cluster, seed, faults], "inject faults into a local cluster while `record` runs"),
        ("collect", [cluster, collect], "add the final log, balances and chain to the record"),
        ("check", [check], "check a collected record, offline"),
        ("run", [cluster, seed, load, faults, collect, check], "record and inject, then collect and check"),
    ]:
        commands.add_parser(name, parents=[common, *parents], help=description)
    return parser


def record_load(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.dir, arguments.binary)
    shape = TRAFFIC_SHAPES[arguments.traffic]
    recorder = Recorder(cluster, Record(arguments.record), arguments.seed, shape, arguments.compress)
    print(json.dumps(recorder.record_load(arguments.rate, arguments.duration)), flush=True)


def inject_faults(arguments: argparse.Namespace, network: ProxyNetwork | None = None) -> None:
    wait_until((arguments.record / "schedule.json").exists, "the recorder has written its schedule", 1800)
    cluster = Cluster(arguments.dir, arguments.binary)
    injector = FaultInjector(cluster, Record(arguments.record), arguments.seed, network)
    injector.run_scenario(arguments.scenario, arguments.soak)


def record_with_faults(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.dir, arguments.binary)
    network = ProxyNetwork(cluster) if arguments.scenario == "partitions" else None
    with network.route_peers() if network else nullcontext(), ThreadPoolExecutor(1) as pool:
        recording = pool.submit(record_load, arguments)
        wait_until(lambda: recording.done() or (arguments.record / "schedule.json").exists(), "load starts", 1800)
        if not recording.done():
            inject_faults(arguments, network)
        recording.result()


def collect_record(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.dir, arguments.binary)
    node_names = [name for name in cluster.node_names if name not in arguments.skip]
    collect_state(cluster, Record(arguments.record), node_names, arguments.timeout)


def print_verdict(arguments: argparse.Namespace) -> None:
    # A check allocates millions of objects and no cycles. The collector would take an eighth of its time.
    gc.disable()
    options = CheckOptions(arguments.max_gap, arguments.outage, arguments.other_clients)
    report = check_record(Record(arguments.record), options)
    print(report.format_text())
    sys.exit(1 if report.violation_counts else 0)


def main() -> None:
    arguments = build_parser().parse_args()
    steps: dict[str, list[Callable[[argparse.Namespace], None]]] = {
        "record": [record_load],
        "inject": [inject_faults],
        "collect": [collect_record],
        "check": [print_verdict],
        "run": [record_with_faults, collect_record, print_verdict],
    }
    try:
        for step in steps[arguments.command]:
            step(arguments)
    except HarnessError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
