"""A small cluster, and a PostgreSQL server, in private network and mount namespaces. Needs root."""

import concurrent.futures
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from case_support import BASE_PORT, BINARY, create_id, run_case, run_program, send_json_request, wait_until

FIRST_GROUP_ID = 47000


def set_packet_rules(*rules):
    """Replaces the output rules of the private network namespace."""
    if os.environ.get("ATTESTLOG_PARENT_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        raise RuntimeError("the process has no private network namespace")
    body = "".join(f"{rule}\n" for rule in rules)
    script = "table inet faults\ndelete table inet faults\ntable inet faults {\n"
    script += f"chain output {{\ntype filter hook output priority 0;\n{body}}}\n"
    # Dropping on input gives the sender no local error, as with a loss in the network.
    script += "chain input {\ntype filter hook input priority 0;\nmeta mark 1 drop\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Cluster:
    """Each process has its own group id, by which packet rules select its sockets."""

    def __init__(self, directory, options):
        self.directory, self.processes = Path(directory), {}
        defaults = {"--verifiers": 4, "--sequencers": 2, "--observers": 1, "--accounts": 1000, "--base-port": BASE_PORT}
        defaults.update(option.split("=") for option in options)
        try:
            status = json.loads(
                self.run_command(
                    "cluster", "up", *(f"{name}={value}" for name, value in defaults.items()), "--json"
                ).stdout
            )
        finally:
            self.run_command("cluster", "down", "--grace-period=1s", check=False)
        self.token = status["token"]
        self.ports = {node["name"]: int(node["url"].rsplit(":", 1)[1]) for node in status["nodes"]}
        self.nodes = list(self.ports)
        self.ports["gateway"] = BASE_PORT
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(self.ports)}

    def run_command(self, *arguments, check=True):
        return run_program([BINARY, *arguments, "--dir", self.directory], check, timeout=90)

    def start_process(self, name, *arguments):
        arguments = arguments or (["gateway"] if name == "gateway" else ["node", "--name", name])
        with open(self.directory / f"{name}.log", "ab") as log_file:
            command = [BINARY, *map(str, arguments), "--dir", str(self.directory)]
            self.processes[name] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, group=self.group_ids.get(name)
            )
        return self.processes[name]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def kill_processes(self, names):
        for process in [self.processes.pop(name) for name in list(names)]:
            process.kill()
            process.wait()

    def wait_for_ready(self, names):
        for name in names:
            wait_until(lambda: self.send_request(name, "/health/ready", timeout=2)[0] == 200, 60, f"{name} is ready")

    def start_servers(self):
        for name in self.ports:
            self.start_process(name)
        self.wait_for_ready(self.ports)

    def send_request(self, name, path, body=None, timeout=30):
        return send_json_request("127.0.0.1", self.ports[name], path, self.token, body, timeout)

    def submit_transfers(self, count=1, **fields):
        """Returns the distinct statuses of the results, or the HTTP status code."""
        operations = [
            {"kind": "transfer", "id": create_id(), "debit": "1", "credit": "2", "amount": "1", **fields}
            for _ in range(count)
        ]
        status_code, reply = self.send_request("gateway", "/v1/operations", {"operations": operations})
        return (
            ",".join(sorted({result["status"] for result in reply["results"]}))
            if status_code == 200
            else f"{status_code} {reply.get('detail')}"
        )

    def list_problems(self, name):
        return [problem["kind"] for problem in self.send_request(name, "/v1/status", timeout=3)[1].get("problems", [])]


def measure_calls(calls, duration, interval=0.2):
    """Starts each of `calls` every `interval` seconds. Returns (start, latency, result) samples by name."""
    origin = time.monotonic()

    def measure_call(call):
        start = time.monotonic()
        result = call()
        return start - origin, time.monotonic() - start, result

    futures = {name: [] for name in calls}
    with concurrent.futures.ThreadPoolExecutor(1000) as executor:
        while time.monotonic() - origin < duration:
            for name, call in calls.items():
                futures[name].append(executor.submit(measure_call, call))
            time.sleep(interval)
    return {name: [future.result() for future in items] for name, items in futures.items()}


def describe_samples(samples):
    latencies, results = sorted(sample[1] for sample in samples), [sample[2] for sample in samples]
    counts = {result: results.count(result) for result in set(results)}
    median, slow_count = latencies[len(latencies) // 2], sum(latency > 1 for latency in latencies)
    return f"median {median:.2f} s, maximum {latencies[-1]:.2f} s, {slow_count} over 1 s, {counts}"


@contextlib.contextmanager
def create_cluster(*options):
    """Yields a stopped cluster in a temporary directory."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", options)
        try:
            yield cluster
        finally:
            cluster.kill_processes(cluster.processes)


class Database:
    def __init__(self, directory, port):
        self.directory, self.port = directory, port
        self.url = f"postgresql://postgres@127.0.0.1:{port}/postgres"
        self.program_directory = sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]

    def run_program(self, name, *arguments, check=True):
        command = [self.program_directory / name, *arguments]
        return subprocess.run(
            command, user="postgres", cwd="/", capture_output=True, text=True, check=check, timeout=60
        ).stdout.strip()

    def start_server(self):
        self.run_program(
            "pg_ctl", "start", "-D", self.directory, "-l", f"{self.directory}/log", "-o", f"-p {self.port} -k ''"
        )

    def stop_server(self, mode="immediate"):
        self.run_program("pg_ctl", "stop", "-D", self.directory, "-m", mode, check=False)

    def run_query(self, statement):
        return self.run_program("psql", self.url, "-XAtc", statement)


@contextlib.contextmanager
def start_database(port=BASE_PORT + 90):
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, "postgres")
        database = Database(directory, port)
        database.run_program("initdb", "--no-sync", "-A", "trust", directory)
        try:
            database.start_server()
            yield database
        finally:
            database.stop_server()


def run_isolated_case(find_faults):
    """Like `run_case`, in private network and mount namespaces."""

    def find_isolated_faults():
        if "ATTESTLOG_PARENT_NAMESPACE" not in os.environ:
            subprocess.run(["unshare", "--net", "--mount", "true"], check=True)
            os.environ["ATTESTLOG_PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
            os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv])
        if os.environ["ATTESTLOG_PARENT_NAMESPACE"] == os.readlink("/proc/self/ns/net"):
            raise RuntimeError("the process has no private network namespace")
        subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
        return find_faults()

    run_case(find_isolated_faults)
