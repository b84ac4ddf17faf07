"""Times restarts and state syncs of a large state, on one sequencer and a few verifiers with cores of their own.

docs/bench.md is the manual.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from .plan import PORTS_PER_NODE, Node
from .servers import Server, Variant, format_hosts_file

START_TIMEOUT_SECONDS = 600
PRINTED_LOG_LINES = re.compile(
    "wrote a snapshot|loaded the|downloading the|installed the state|too old to be| WARN | ERROR "
)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m benchmarks.restart", description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path, help="the cluster's, which is created if it is missing, and kept")
    parser.add_argument(
        "steps",
        nargs="*",
        help="'load OPTIONS' runs bench, 'restart' kills and starts every node, and 'wipe NAME' empties one",
    )
    parser.add_argument("--accounts", type=int, default=40_000_000, help="(%(default)s)")
    parser.add_argument("--verifiers", type=int, default=1, help="(%(default)s)")
    parser.add_argument("--cores", type=int, default=4, help="for each node; bench gets the others (%(default)s)")
    parser.add_argument("--setting", action="append", default=[], metavar="LINE", help="a line for each node.toml")
    parser.add_argument("--base-port", type=int, default=7400, help="(%(default)s)")
    return parser


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.variant = Variant(arguments.binary.name, arguments.binary.resolve(), arguments.setting)
        self.directory: Path = arguments.directory
        stakes = {f"verifier-{index}": 1 for index in range(arguments.verifiers)} | {"sequencer-0": 0}
        ports = range(arguments.base_port, 65536, PORTS_PER_NODE)
        nodes = [
            Node(name, "127.0.0.1", port, stake) for (name, stake), port in zip(stakes.items(), ports, strict=False)
        ]
        self.nodes = {node.name: node for node in nodes}
        cores, core_count = sorted(os.sched_getaffinity(0)), arguments.cores
        self.cores = {name: cores[index * core_count :][:core_count] for index, name in enumerate(stakes)}
        self.bench_cores = cores[len(nodes) * core_count :]
        if not self.bench_cores:
            raise ValueError(f"--cores {core_count} leaves none of {len(cores)} cores for bench")
        self.servers: dict[str, Server] = {}
        self.log_offsets = dict.fromkeys(stakes, 0)
        if not self.directory.exists():
            hosts_path = self.directory.with_suffix(".csv")
            hosts_path.write_text(format_hosts_file(nodes, ports[len(nodes)]))
            self.variant.create_cluster(
                self.directory, nodes, ["--hosts", hosts_path, "--accounts", arguments.accounts]
            )
            hosts_path.unlink()
        for name in stakes:
            (self.directory / f"{name}.log").write_text("")

    def start_nodes(self, names: list[str]) -> None:
        start_time = time.monotonic()
        for name in names:
            # A child inherits the affinity, and sizes its thread pools by it.
            os.sched_setaffinity(0, self.cores[name])
            log_path = self.directory / f"{name}.log"
            self.servers[name] = Server(name, self.nodes[name].http_port, self.variant.binary, self.directory, log_path)
        os.sched_setaffinity(0, self.bench_cores)
        for name in names:
            if error := self.servers[name].wait_until_ready(start_time + START_TIMEOUT_SECONDS):
                raise ValueError(error)
        seconds, position = time.monotonic() - start_time, self.servers[names[0]].read_status()["next_position"]
        print(f"{', '.join(names)}: ready after {seconds:.1f} s, at {position} entries")

    def kill_nodes(self) -> None:
        for server in self.servers.values():
            server.kill_process()

    def run_step(self, step: str) -> None:
        match step.split():
            case ["load", *options]:
                report = json.loads(self.variant.run_command("bench", "--dir", self.directory, "--json", *options))
                summary = (
                    "final/s {final_per_second:.0f} p50 {p50_ms:.1f} p99 {p99_ms:.1f} unresolved {unresolved_count}"
                )
                print(summary.format_map(report))
                if "series" in report:
                    print("p99 by second:", *(round(second["p99_ms"]) for second in report["series"]))
            case ["restart"]:
                self.kill_nodes()
                self.start_nodes(list(self.nodes))
            case ["wipe", name] if name in self.nodes:
                self.servers[name].kill_process()
                shutil.rmtree(self.directory / "data" / name)
                self.start_nodes([name])
            case _:
                raise ValueError(f"the step is {step!r}, expected 'load OPTIONS', 'restart' or 'wipe NAME'")

    def print_new_log_lines(self) -> None:
        for name, server in self.servers.items():
            lines = server.log_path.read_text().splitlines()
            for line in filter(PRINTED_LOG_LINES.search, lines[self.log_offsets[name] :]):
                print(f"  {name}: {line}")
            self.log_offsets[name] = len(lines)
        sys.stdout.flush()


def run_steps(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments)
    try:
        for step in ["restart", *arguments.steps]:
            cluster.run_step(step)
            cluster.print_new_log_lines()
    finally:
        cluster.kill_nodes()


def main() -> None:
    # Unwinding stops the nodes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_steps(create_parser().parse_intermixed_args())
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
