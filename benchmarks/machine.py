"""One machine's part of each run. Every run starts a new cluster, so no run affects the next."""

from __future__ import annotations

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .agreement import check_agreement, replay_log
from .barrier import Barrier
from .blocks import describe_blocks
from .faults import FaultInjector, sleep_until
from .plan import NODE_FAULTS, TIMED_FAULTS, Load, Node
from .receipts import check_receipts
from .recovery import compute_recovery
from .samples import MAX_PROFILE_SECONDS, describe_samples, record_samples
from .servers import Server, Variant, format_hosts_file
from .usage import compute_rates, read_machine_counters, read_peak_mebibytes, read_process_counters, read_processor_type

DRAIN_SECONDS = 10
REPORT_SECONDS = 10
PERF_START_SECONDS = 0.5
BENCH_EXIT_MARGIN_SECONDS = 0.2
# docs/bench.md describes its fields.
Record = dict[str, Any]


@dataclass(frozen=True)
class Machine:
    host: str
    nodes: list[Node]
    load_hosts: list[str]
    gateway_port: int
    data_directory: Path
    output_directory: Path
    start_timeout: float
    connect_seconds: int
    perf: Path | None
    # By default, only runs with a fault are audited.
    audits_log: bool | None
    barrier: Barrier

    def create_templates(self, variants: list[Variant], account_count: int, seed: str, genesis_time: int) -> None:
        hosts_path, seed_path = self.data_directory / "hosts.csv", self.data_directory / "seed"
        hosts_path.write_text(format_hosts_file(self.nodes, self.gateway_port))
        seed_path.touch(0o600)
        seed_path.write_text(seed)
        options = ["--hosts", hosts_path, "--accounts", account_count, "--seed-file", seed_path]
        options += ["--genesis-time", genesis_time]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda it: it.create_cluster(self.get_template(it), self.nodes, options), variants))

    def get_template(self, variant: Variant) -> Path:
        return self.data_directory / f"template-{variant.name}"

    def run_load(self, name: str, variant: Variant, load: Load) -> Record:
        """Only the coordinator's record is complete."""
        record: Record = {"name": name, "variant": variant.name, "label": load.label, "fault": load.fault}
        directory, output_directory = self.data_directory / "cluster", self.output_directory / name
        output_directory.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            shutil.copytree(self.get_template(variant), directory)
            stack.callback(shutil.rmtree, directory)
            # The previous run's nodes have exited on every machine.
            self.barrier.share_errors([])
            servers = []
            for server_name, http_port in self.list_http_ports(load).items():
                log_path = output_directory / f"{server_name}.log"
                servers.append(Server(server_name, http_port, variant.binary, directory, log_path))
                stack.callback(servers[-1].kill_process)
            deadline = time.monotonic() + self.start_timeout
            start_errors = [error for server in servers if (error := server.wait_until_ready(deadline))]
            if errors := self.barrier.share_errors(start_errors):
                return record | {"errors": errors}

            start_time = self.barrier.broadcast_value(round(time.time() + self.connect_seconds))
            is_audited = load.fault != "none" if self.audits_log is None else self.audits_log
            run = Run(self, variant, load, directory, output_directory, start_time, is_audited)
            results = self.barrier.gather_values(run.measure_machine(servers))
            if self.barrier.is_coordinator:
                record |= run.merge_results(results)
            # The nodes run until the coordinator has read their traces.
            self.barrier.broadcast_value(None)
            if is_audited:
                fields, errors = run.audit_cluster([server for server in servers if server.name != "gateway"])
                record |= fields | {"errors": record.get("errors", []) + errors}
        return record

    def list_http_ports(self, load: Load) -> dict[str, int]:
        ports = {node.name: node.http_port for node in self.nodes if node.host == self.host}
        return ports | ({"gateway": self.gateway_port} if load.uses_gateway and self.host in self.load_hosts else {})


@dataclass(frozen=True)
class Run:
    machine: Machine
    variant: Variant
    load: Load
    directory: Path
    output_directory: Path
    start_time: int
    is_audited: bool

    def list_load_indexes(self) -> list[int]:
        return [index for index, host in enumerate(self.machine.load_hosts) if host == self.machine.host]

    def get_history_path(self, load_index: int) -> Path:
        return self.directory / f"history-{load_index}.csv"

    def audit_cluster(self, servers: list[Server]) -> tuple[Record, list[str]]:
        """The coordinator gets the record's fields and the errors of all machines."""
        barrier = self.machine.barrier
        errors = check_agreement(servers, barrier, time.monotonic() + self.machine.start_timeout)
        history_paths = list(filter(Path.exists, map(self.get_history_path, self.list_load_indexes())))
        with ThreadPoolExecutor() as pool:
            comparison = pool.submit(check_receipts, self.variant, self.directory, history_paths)
            report, replay_errors = replay_log(servers, self.variant, self.directory, barrier)
            comparisons = barrier.gather_values(comparison.result())
        # The nodes run until every load host has exported the log.
        barrier.broadcast_value(None)
        errors += replay_errors + [error for _, host_errors in comparisons for error in host_errors]
        return {"audit": report, "compared_count": sum(count for count, _ in comparisons)}, errors

    def measure_machine(self, servers: list[Server]) -> Record:
        machine, load_indexes = self.machine, self.list_load_indexes()
        injector = FaultInjector(
            self.load, self.start_time, machine.nodes, machine.host, machine.barrier, machine.start_timeout
        )
        with ThreadPoolExecutor(len(load_indexes) + 2) as pool:
            profile = pool.submit(self.record_profile)
            benches = pool.map(self.run_bench, load_indexes)
            faults = pool.submit(injector.apply_fault, servers)
            machine_usage, nodes = self.measure_usage(servers)
            for name, node in nodes.items():
                node |= faults.result().get(name, {}) | {"had_fault": name in faults.result()}
            outputs = list(benches)
        if self.machine.perf:
            text = describe_samples(self.machine.perf, self.directory / "perf.data", profile.result())
            (self.output_directory / "profile.txt").write_text(text)
        for server in servers:
            (self.output_directory / f"{server.name}.metrics").write_text(server.request_text("/metrics"))
        errors = [server.find_exit_error() for server in servers] + [
            it.get("error") for it in (*outputs, *nodes.values())
        ]
        return {
            "nodes": nodes,
            "generators": [
                {"host": self.machine.host, "machine": machine_usage} | output.get("generator", {})
                for output in outputs
            ],
            "histograms": [output["histogram"] for output in outputs if "histogram" in output],
            "errors": [error for error in errors if error],
        }

    def record_profile(self) -> int:
        """Samples the last seconds of the load, and returns their count."""
        seconds = min(MAX_PROFILE_SECONDS, self.load.seconds - self.load.warmup_seconds)
        if self.machine.perf:
            sleep_until(self.start_time + self.load.seconds - seconds - PERF_START_SECONDS)
            record_samples(self.machine.perf, self.directory / "perf.data", seconds)
        return seconds

    def measure_usage(self, servers: list[Server]) -> tuple[dict[str, float], dict[str, Record]]:
        """Returns the machine's rates and each server's, from the end of the warm-up to the end of the load."""
        # A status request is work for the node, so it precedes the measured interval.
        sleep_until(self.start_time + self.load.warmup_seconds - 0.2)
        first_views = [server.read_status().get("view") for server in servers]
        process_ids = [server.process.pid for server in servers]
        first_machine, first_processes = read_machine_counters(), list(map(read_process_counters, process_ids))
        first_time = time.monotonic()
        sleep_until(self.start_time + self.load.seconds)
        seconds = time.monotonic() - first_time
        machine_usage = compute_rates(first_machine, read_machine_counters(), seconds)
        last_processes = list(map(read_process_counters, process_ids))
        nodes = {}
        for server, first_view, first, last in zip(servers, first_views, first_processes, last_processes, strict=True):
            status = server.read_status()
            nodes[server.name] = {
                "machine": machine_usage,
                "processor": read_processor_type(),
                "process": compute_rates(first, last, seconds),
                "peak_mebibytes": read_peak_mebibytes(server.process.pid),
                "view_count": status["view"] - first_view if first_view is not None and "view" in status else None,
                "problem": status.get("problem"),
            }
        return machine_usage, nodes

    def run_bench(self, load_index: int) -> Record:
        load, path = self.load, self.directory / f"histogram-{load_index}.json"
        options: list[object] = ["--dir", self.directory, "--histogram", path, "--series", "--json"]
        options += ["--start-at", self.start_time, *load.list_host_options(load_index, len(self.machine.load_hosts))]
        options += [f"--duration={load.seconds}s", f"--warmup={load.warmup_seconds}s"]
        options.append(f"--drain-timeout={DRAIN_SECONDS}s")
        options += ["--history", self.get_history_path(load_index)] if self.is_audited else []
        command = [str(self.variant.binary), "bench", *map(str, options)]
        log_path, report_path = (self.output_directory / f"bench-{load_index}.{suffix}" for suffix in ("log", "json"))
        with log_path.open("w") as log, report_path.open("w") as output:
            process = subprocess.Popen(command, stdout=output, stderr=log)
        try:
            usage = self.measure_bench(process)
            process.wait(self.start_time + load.seconds + DRAIN_SECONDS + REPORT_SECONDS - time.time())
        except subprocess.TimeoutExpired:
            return {"error": f"bench on {self.machine.host} did not end: {log_path.read_text()[-300:]}"}
        finally:
            process.kill()
            process.wait()
        if process.returncode != 0:
            return {"error": f"bench on {self.machine.host} failed: {log_path.read_text()[-300:]}"}
        report = json.loads(report_path.read_text())
        latencies = {key: report[key] for key in ("p50_ms", "p99_ms", "send_delay_p99_ms")}
        latencies["reads_p99_ms"] = report.get("reads", {}).get("p99_ms", 0)
        return {"histogram": json.loads(path.read_text()), "generator": usage | {"latencies": latencies}}

    def measure_bench(self, process: subprocess.Popen[bytes]) -> Record:
        """The interval ends before the load does, since the pacing threads exit with it."""
        seconds = self.load.seconds - self.load.warmup_seconds - BENCH_EXIT_MARGIN_SECONDS
        sleep_until(self.start_time + self.load.warmup_seconds)
        first_counters = read_process_counters(process.pid)
        sleep_until(self.start_time + self.load.warmup_seconds + seconds)
        rates = compute_rates(first_counters, read_process_counters(process.pid), seconds)
        return {"process": rates, "peak_mebibytes": read_peak_mebibytes(process.pid)}

    def merge_results(self, results: list[Record]) -> Record:
        histograms = [histogram for result in results for histogram in result["histograms"]]
        record: Record = {
            "errors": [error for result in results for error in result["errors"]],
            "nodes": {name: node for result in results for name, node in result["nodes"].items()},
            "generators": [generator for result in results for generator in result["generators"]],
        }
        if self.load.fault in NODE_FAULTS and not any(node["had_fault"] for node in record["nodes"].values()):
            record["errors"].append(f"{self.load.fault} found no leader, or no verifier below a third of the stake")
        if len(histograms) < len(self.machine.load_hosts):
            return record
        paths = [self.directory / f"gathered-{index}.json" for index in range(len(histograms))]
        for path, histogram in zip(paths, histograms, strict=True):
            path.write_text(json.dumps(histogram))
        record["report"] = json.loads(self.variant.run_command("bench", "merge", "--json", *paths))
        if self.load.fault in TIMED_FAULTS:
            record["recovery"] = compute_recovery(self.load, record["report"]["series"])
        # The report has this share only for the median and the slowest 1%.
        buckets = [bucket for histogram in histograms for bucket in histogram["stages"]["buckets"].values()]
        if sampled_count := sum(bucket["transfer_count"] for bucket in buckets):
            record["handover_share"] = sum(bucket["sums"]["first_of_term_share"] for bucket in buckets) / sampled_count
        return record | self.read_block_phases()

    def read_block_phases(self) -> Record:
        program = self.variant.binary.parent / "examples/block_traces"
        if not program.exists():
            return {}
        result = subprocess.run([program, self.directory], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            return {"phases": [f"block_traces exited with status {result.returncode}: {result.stderr}"]}
        return {"phases": describe_blocks(json.loads(result.stdout))}
