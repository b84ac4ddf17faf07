"""Overloads one sequencer and one verifier that are pinned to their own cores, and prints the final rate of each run.

docs/bench.md is the manual.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from .faults import sleep_until
from .plan import PORTS_PER_NODE, WARMUP_SECONDS, Node
from .servers import Server, Variant, format_hosts_file
from .summary import MIN_PRINTED_RATE, format_values
from .usage import compute_rates, read_process_counters

START_TIMEOUT_SECONDS = 120
CONNECT_SECONDS = 2


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m benchmarks.scaling", description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path, help="attestlog binaries, which run in alternation")
    parser.add_argument("--cores", nargs="+", type=int, default=[4, 12], help="for each node (%(default)s)")
    parser.add_argument("--load", default="--rate 6000000 --clients 8", help="options of bench (%(default)s)")
    parser.add_argument("--setting", action="append", default=[], metavar="LINE", help="a line for each node.toml")
    parser.add_argument("--seconds", type=int, default=7, help="of each run, with the warm-up (%(default)s)")
    parser.add_argument("--repeats", type=int, default=3, help="(%(default)s)")
    parser.add_argument("--accounts", type=int, default=40_000_000, help="(%(default)s)")
    parser.add_argument("--data", type=Path, help="the directory in which clusters are created and deleted (TMPDIR)")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of 7 ports (%(default)s)")
    return parser


def measure_run(
    arguments: argparse.Namespace, binary: Path, directory: Path, nodes: list[Node], cores: list[int], core_count: int
) -> None:
    """The sequencer gets the first `core_count` of `cores`, the verifier the last, and bench the others."""
    with ExitStack() as stack:
        servers = []
        for node in nodes:
            # A child inherits the affinity, and sizes its thread pools by it.
            os.sched_setaffinity(0, cores[:core_count] if node.role == "sequencer" else cores[-core_count:])
            servers.append(Server(node.name, node.http_port, binary, directory, directory / f"{node.name}.log"))
            stack.callback(servers[-1].kill_process)
        os.sched_setaffinity(0, cores[core_count:-core_count])
        for server in servers:
            if error := server.wait_until_ready(time.monotonic() + START_TIMEOUT_SECONDS):
                raise ValueError(error)
        start_time = round(time.time() + CONNECT_SECONDS)
        options = ["--dir", directory, "--json", "--start-at", start_time, f"--duration={arguments.seconds}s"]
        options += [f"--warmup={WARMUP_SECONDS}s", "--drain-timeout=5s", "--max-in-flight=600000"]
        command = [str(binary), "bench", *map(str, options), *arguments.load.split()]
        bench = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        stack.callback(bench.kill)
        process_ids = {server.name: server.process.pid for server in servers} | {"bench": bench.pid}
        sleep_until(start_time + WARMUP_SECONDS)
        first_counters = {name: read_process_counters(it) for name, it in process_ids.items()}
        seconds = arguments.seconds - WARMUP_SECONDS - 0.2
        time.sleep(seconds)
        last_counters = {name: read_process_counters(it) for name, it in process_ids.items()}
        output = bench.communicate()[0]
        if bench.returncode != 0:
            raise subprocess.CalledProcessError(bench.returncode, command)
    report = json.loads(output)
    summary = "final/s {final_per_second:.0f} p50 {p50_ms:.1f} p99 {p99_ms:.1f} unresolved {unresolved_count}"
    print(f"{binary.name} on {core_count} cores: {summary.format_map(report)}")
    for name in process_ids:
        rates = compute_rates(first_counters[name], last_counters[name], seconds)
        print(f"  {name}: {format_values({key: it for key, it in rates.items() if it > MIN_PRINTED_RATE}, 2)}")
    if stages := report.get("stages"):
        stages_ms = stages["median"]["stages_ms"]
        print(f"  median: {format_values({stage: it for stage, it in stages_ms.items() if it >= 0.5})}", flush=True)


def measure_binaries(arguments: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if not all(0 < 2 * core_count < len(cores) for core_count in arguments.cores):
        raise ValueError(f"--cores must be from 1 to {(len(cores) - 1) // 2}, since {len(cores)} cores are available")
    ports = range(arguments.base_port, arguments.base_port + 3 * PORTS_PER_NODE, PORTS_PER_NODE)
    nodes = [Node("verifier-0", "127.0.0.1", ports[0], 1), Node("sequencer-0", "127.0.0.1", ports[1], 0)]
    with tempfile.TemporaryDirectory(prefix="attestlog-scaling-", dir=arguments.data) as name:
        hosts_path, directory = Path(name) / "hosts.csv", Path(name) / "cluster"
        hosts_path.write_text(format_hosts_file(nodes, ports[2]))
        for _, core_count, binary in product(range(arguments.repeats), arguments.cores, arguments.binaries):
            os.sched_setaffinity(0, cores)
            variant = Variant(binary.name, binary.resolve(), arguments.setting)
            variant.create_cluster(directory, nodes, ["--hosts", hosts_path, "--accounts", arguments.accounts])
            measure_run(arguments, variant.binary, directory, nodes, cores, core_count)
            shutil.rmtree(directory)


def main() -> None:
    # Unwinding stops the nodes and deletes their data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        measure_binaries(create_parser().parse_args())
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
