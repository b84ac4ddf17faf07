"""Sends loads to new clusters of several binaries in alternation, and prints one line for each run.

On several machines, run the same command on each, with its own --host. The first load host prints the results.
docs/bench.md is the manual.
"""

import argparse
import json
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from itertools import product
from pathlib import Path

from .barrier import Barrier
from .machine import Machine, Record
from .plan import Load, assign_nodes, parse_plan
from .servers import Variant
from .summary import print_run, print_table

LOOPBACK = "127.0.0.1"


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m benchmarks", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    summarize = commands.add_parser("summarize", help="print the records of earlier runs")
    summarize.add_argument("records", type=Path, nargs="+", help="runs.jsonl files")
    run = commands.add_parser("run", help="measure")
    run.add_argument("binaries", nargs="+", metavar="NAME=PATH", help="an attestlog binary")
    run.add_argument("--plan", type=Path, help="a file with one load on each line")
    run.add_argument("--label", action="append", help="send only the plan's loads with this label")
    run.add_argument("--load", action="append", default=[], help="'LABEL SECONDS RATE CLIENTS FAULT [BENCH OPTION]...'")
    run.add_argument("--repeats", type=int, default=3, help="runs of each load with each binary (%(default)s)")
    run.add_argument("--setting", action="append", default=[], metavar="NAME:LINE", help="a line for NAME's node.toml")
    run.add_argument("--verifiers", type=int, default=31, help="(%(default)s)")
    run.add_argument("--accounts", type=int, default=1_000_000, help="(%(default)s)")
    run.add_argument("--output", type=Path, required=True, help="a directory for records, logs and metrics")
    run.add_argument("--data", type=Path, help="the directory in which clusters are created and deleted (TMPDIR)")
    run.add_argument("--host", default=LOOPBACK, help="this machine's name in the lists of hosts")
    for role in ("sequencer", "verifier", "load"):
        run.add_argument(f"--{role}-hosts", nargs="+", default=[LOOPBACK], metavar="HOST")
    run.add_argument("--base-port", type=int, default=7400, help="the first of 14 + 3 x verifiers ports (%(default)s)")
    run.add_argument("--start-timeout", type=float, default=120, help="seconds until nodes are ready (%(default)s)")
    run.add_argument("--connect-seconds", type=int, default=3, help="the time for bench to connect (%(default)s)")
    run.add_argument("--perf", type=Path, metavar="PATH", help="write profile.txt for each run with this perf binary")
    audit_help = "compare the nodes and the receipts, and replay the log (after runs with a fault)"
    run.add_argument("--audit", action=argparse.BooleanOptionalAction, help=audit_help)
    for command in (run, summarize):
        command.add_argument("--details", action="store_true", help="also print where the time goes")
    return parser


def parse_variants(arguments: argparse.Namespace) -> list[Variant]:
    variants: dict[str, Variant] = {}
    for text in arguments.binaries:
        name, _, path = text.partition("=")
        if name in variants or not Path(path).is_file():
            raise ValueError(f"expected NAME=PATH with a unique name and an existing file, found {text!r}")
        variants[name] = Variant(name, Path(path).resolve(), [])
    for text in arguments.setting:
        name, _, line = text.partition(":")
        if name not in variants:
            raise ValueError(f"--setting {text!r} must start with one of {', '.join(variants)} and a colon")
        variants[name].settings.append(line)
    return list(variants.values())


def select_loads(arguments: argparse.Namespace) -> list[Load]:
    loads = parse_plan(arguments.plan.read_text().splitlines()) if arguments.plan else []
    if unknown_labels := set(arguments.label or []) - {load.label for load in loads}:
        raise ValueError(f"--plan has no load with the label {', '.join(sorted(unknown_labels))}")
    loads = [load for load in loads if not arguments.label or load.label in arguments.label]
    if not loads and not arguments.load:
        raise ValueError("there is no load: pass --plan or --load")
    return loads + parse_plan(arguments.load)


def measure_variants(arguments: argparse.Namespace) -> list[Record]:
    """Returns no records on a machine other than the coordinator."""
    variants, loads = parse_variants(arguments), select_loads(arguments)
    barrier_port, gateway_port, first_node_port = range(arguments.base_port, arguments.base_port + 3)
    nodes = assign_nodes(arguments.sequencer_hosts, arguments.verifier_hosts, arguments.verifiers, first_node_port)
    hosts, coordinator = {*arguments.load_hosts, *(node.host for node in nodes)}, arguments.load_hosts[0]
    if arguments.host not in hosts:
        raise ValueError(f"--host {arguments.host} has no node and is not in --load-hosts")
    node_hosts = {node.host for node in nodes} - set(arguments.load_hosts)
    if len(node_hosts) < len(nodes) and any(load.fault.startswith("cut") for load in loads):
        raise ValueError("a cut needs a host for each node, apart from --load-hosts")
    records = []
    with (
        tempfile.TemporaryDirectory(prefix="attestlog-benchmark-", dir=arguments.data) as data_directory,
        Barrier((coordinator, barrier_port), arguments.host == coordinator, len(hosts)) as barrier,
    ):
        machine = Machine(
            host=arguments.host,
            nodes=nodes,
            load_hosts=arguments.load_hosts,
            gateway_port=gateway_port,
            data_directory=Path(data_directory),
            output_directory=arguments.output,
            start_timeout=arguments.start_timeout,
            connect_seconds=arguments.connect_seconds,
            perf=arguments.perf,
            audits_log=arguments.audit,
            barrier=barrier,
        )
        seed, genesis_time = barrier.broadcast_value([secrets.token_hex(), int(time.time()) - 60])
        machine.create_templates(variants, arguments.accounts, seed, genesis_time)
        for repeat, load, variant in product(range(1, arguments.repeats + 1), loads, variants):
            record = machine.run_load(f"{load.label}.{variant.name}.{repeat}", variant, load)
            if barrier.is_coordinator:
                with (arguments.output / "runs.jsonl").open("a") as output:
                    print(json.dumps(record), file=output)
                print_run(record, arguments.details)
                records.append(record)
    return records


def main() -> None:
    arguments = create_parser().parse_args()
    # Unwinding stops the nodes and deletes their data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if arguments.command == "run":
            records = measure_variants(arguments)
        else:
            records = [json.loads(line) for path in arguments.records for line in path.read_text().splitlines()]
            for record in records:
                print_run(record, arguments.details)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    if records:
        print_table(records)
    sys.exit(any(record["errors"] for record in records))


if __name__ == "__main__":
    main()
