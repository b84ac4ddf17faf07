"""Runs a cluster with one network namespace for each process, and times each payment.

All namespaces are private to the calling process and end with it. They need CAP_SYS_ADMIN, iproute2 and nftables.
"""

import contextlib
import ctypes
import http.client
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from case_support import BASE_PORT, BINARY, create_id, run_program, wait_until

PEER_PORT = BASE_PORT
CLIENT_PORT, HTTP_PORT = PEER_PORT + 1, PEER_PORT + 2
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNET = 0x40000000
EXIT_WITH_PARENT = ["setpriv", "--pdeathsig=KILL"]


def run_command(*command, input_text=None):
    return run_program(command, timeout=300, input=input_text).stdout


def create_transfers(count, is_linked=False, offset_seconds=0.0):
    transfers = []
    for index in range(count):
        debit, credit = random.sample(range(1, 1001), 2)
        transfers.append({"id": create_id(offset_seconds), "debit": debit, "credit": credit, "amount": 1})
        if is_linked and index < count - 1:
            transfers[-1]["linked"] = True
    return transfers


@dataclass
class Payment:
    start_time: float
    latency: float
    status: str
    detail: str
    transfer_id: str


class Cluster:
    def __init__(self, directory, verifier_count, sequencer_count):
        self.directory = directory
        self.verifiers = [f"verifier-{index}" for index in range(verifier_count)]
        self.sequencers = [f"sequencer-{index}" for index in range(sequencer_count)]
        self.nodes = self.verifiers + self.sequencers
        self.addresses = {
            name: f"10.77.0.{index + 10}" for index, name in enumerate([*self.nodes, "gateway", "client"])
        }
        self.namespace_holders, self.processes, self.environments, self.wrappers = {}, {}, {}, {}

    def create_network(self):
        if LIBC.unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        run_command(
            "ip",
            "-batch",
            "-",
            input_text=(
                "link set lo up\nlink add bridge0 type bridge\naddr add 10.77.0.1/24 dev bridge0\nlink set bridge0 up\n"
            ),
        )
        own_namespace = os.readlink("/proc/thread-self/ns/net")
        for name, address in self.addresses.items():
            holder = subprocess.Popen([*EXIT_WITH_PARENT, "unshare", "--net", "sleep", "3600"])
            self.namespace_holders[name] = holder
            wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 10, "the namespace exists")
            run_command(
                "ip",
                "-batch",
                "-",
                input_text=(
                    f"link add {name} type veth peer name eth0 netns {holder.pid}\nlink set {name} master bridge0 up\n"
                ),
            )
            # Static neighbor entries keep ARP retries out of the measured times.
            neighbors = "".join(
                f"neigh add {other} lladdr {self.get_mac_address(other)} dev eth0 nud permanent\n"
                for other in self.addresses.values()
                if other != address
            )
            run_command(
                *self.get_prefix(name),
                "ip",
                "-batch",
                "-",
                input_text=(
                    f"link set lo up\nlink set eth0 address {self.get_mac_address(address)}\n"
                    f"addr add {address}/24 dev eth0\nlink set eth0 up\n{neighbors}"
                ),
            )

    @staticmethod
    def get_mac_address(address):
        return f"02:00:00:00:00:{int(address.split('.')[-1]):02x}"

    def get_prefix(self, name):
        return ["nsenter", f"--target={self.namespace_holders[name].pid}", "--net"]

    def initialize_directory(self, options, node_settings, stakes):
        hosts_path, seed_path = f"{self.directory}/hosts.csv", f"{self.directory}/seed"
        with open(hosts_path, "w") as file:
            stake_by_name = dict(zip(self.verifiers, stakes or [1] * len(self.verifiers), strict=False))
            file.write("name,host,port,stake\n")
            for name in [*self.nodes, "gateway"]:
                file.write(f"{name},{self.addresses[name]},{PEER_PORT},{stake_by_name.get(name, '')}\n")
        with open(os.open(seed_path, os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
            file.write(os.urandom(32).hex())
        if not any(option.startswith("--accounts") for option in options):
            options = [*options, "--accounts=100000"]
        self.path = f"{self.directory}/cluster"
        genesis_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 600))
        run_command(
            BINARY,
            "init",
            f"--dir={self.path}",
            f"--hosts={hosts_path}",
            f"--seed-file={seed_path}",
            f"--genesis-time={genesis_time}",
            "--allow-plain-http",
            *options,
        )
        for name in self.nodes:
            self.add_settings(f"nodes/{name}/node.toml", "worker_threads = 2\n" + node_settings)
        self.add_settings("gateway/gateway.toml", "worker_threads = 2\n")
        with open(f"{self.path}/client/token") as file:
            self.token = file.read().strip()

    def add_settings(self, relative_path, text):
        with open(f"{self.path}/{relative_path}", "a+") as file:
            file.seek(0)
            previous_text = file.read()
            file.truncate(0)
            file.write(text + "\n" + previous_text)

    def start_process(self, name):
        arguments = ["gateway"] if name == "gateway" else ["node", f"--name={name}"]
        with open(f"{self.directory}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [
                    *EXIT_WITH_PARENT,
                    *self.get_prefix(name),
                    *self.wrappers.get(name, []),
                    BINARY,
                    *arguments,
                    f"--dir={self.path}",
                ],
                stdout=log,
                stderr=log,
                env={**os.environ, **self.environments.get(name, {})},
            )

    def start_bench(self, *options, name="bench"):
        with open(f"{self.directory}/{name}.json", "w") as output, open(f"{self.directory}/{name}.log", "w") as log:
            self.processes[name] = subprocess.Popen(
                [
                    *EXIT_WITH_PARENT,
                    *self.get_prefix("client"),
                    BINARY,
                    "bench",
                    f"--dir={self.path}",
                    "--json",
                    "--series",
                    "--no-stages",
                    "--threads=2",
                    *options,
                ],
                stdout=output,
                stderr=log,
            )

    def wait_for_bench(self, name="bench", timeout=300):
        self.processes[name].wait(timeout)
        with open(f"{self.directory}/{name}.json") as file:
            return json.load(file)

    def send_signal(self, name, number):
        self.processes[name].send_signal(number)

    def kill_process(self, name, number=signal.SIGKILL):
        self.send_signal(name, number)
        self.processes[name].wait()

    def limit_egress(self, name, megabits_per_second):
        """Gives the host a link of that rate, with a buffer of 50 ms."""
        burst_bytes = max(32768, int(megabits_per_second * 1250))
        run_command(
            *self.get_prefix(name),
            "tc",
            "qdisc",
            "replace",
            "dev",
            "eth0",
            "root",
            "tbf",
            "rate",
            f"{int(megabits_per_second * 1000)}kbit",
            "burst",
            burst_bytes,
            "latency",
            "50ms",
        )

    def delay_syncs(self, delay_ms):
        """Makes strace delay each sync of every verifier's journal thread."""
        for name in self.verifiers:
            threads = Path(f"/proc/{self.processes[name].pid}/task").iterdir()
            thread_id = next(path.name for path in threads if (path / "comm").read_text().strip() == "journal")
            self.processes[f"strace-{name}"] = subprocess.Popen(
                [
                    "strace",
                    "-qq",
                    "-o",
                    "/dev/null",
                    f"--inject=fsync,fdatasync:delay_enter={delay_ms}ms",
                    "-p",
                    thread_id,
                ]
            )
        time.sleep(0.5)
        if any(process.poll() is not None for process in self.processes.values()):
            raise RuntimeError("strace cannot attach, or a process has exited")

    def set_input_rules(self, name, rules):
        """Replaces the nftables rules for packets that arrive in the namespace of `name`."""
        body = "\n".join(rules)
        run_command(
            *self.get_prefix(name),
            "nft",
            "-f",
            "-",
            input_text=(
                "table ip faults\ndelete table ip faults\n"
                f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{body}\n}}\n}}\n"
            ),
        )

    def drop_packets(self, name, sources):
        self.set_input_rules(name, [f"ip saddr {self.addresses[source]} drop" for source in sources])

    def send_request(self, name, path, body=None, timeout=30, token=None):
        """Returns the HTTP status code and the body, parsed if it is JSON."""
        port = PEER_PORT if name == "gateway" else HTTP_PORT
        with contextlib.closing(http.client.HTTPConnection(self.addresses[name], port, timeout=timeout)) as connection:
            headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json"}
            connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if "json" in response.getheader("Content-Type", "") else text

    def is_ready(self, name):
        try:
            return self.send_request(name, "/health/ready", timeout=2)[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def wait_until_ready(self, timeout=120):
        wait_until(lambda: all(map(self.is_ready, [*self.nodes, "gateway"])), timeout, "every process is ready")

    def submit_transfers(self, transfers, token=None):
        start_time = time.monotonic()
        try:
            code, reply = self.send_request("gateway", "/v1/transfers", {"transfers": transfers}, token=token)
            results = reply["results"] if code == 200 else [{"status": f"http_{code}", "detail": str(reply)}]
        except (OSError, http.client.HTTPException) as error:
            results = [{"status": "connection_error", "detail": repr(error)}]
        result = next((result for result in results if result["status"] != "committed"), results[0])
        return Payment(
            start_time, time.monotonic() - start_time, result["status"], result.get("detail", ""), result.get("id", "")
        )

    def stop_processes(self):
        for process in [*reversed(self.processes.values()), *self.namespace_holders.values()]:
            process.kill()
            process.wait()


@contextlib.contextmanager
def start_cluster(*options, verifier_count=4, sequencer_count=4, node_settings="", stakes=None):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory, verifier_count, sequencer_count)
        try:
            cluster.create_network()
            cluster.initialize_directory(options, node_settings, stakes)
            for name in [*cluster.nodes, "gateway"]:
                cluster.start_process(name)
            cluster.wait_until_ready()
            yield cluster
        finally:
            cluster.stop_processes()


@contextlib.contextmanager
def send_payments(cluster, interval=0.1, token=None, create_request=lambda: create_transfers(1)):
    """Sends one transfer through the gateway in each interval. Yields a list that is complete after the block."""
    payments, threads, stop_event = [], [], threading.Event()

    def start_requests():
        while not stop_event.wait(interval):
            threads.append(
                threading.Thread(
                    target=lambda: payments.append(cluster.submit_transfers(create_request(), token)), daemon=True
                )
            )
            threads[-1].start()

    scheduler = threading.Thread(target=start_requests, daemon=True)
    scheduler.start()
    try:
        yield payments
    finally:
        stop_event.set()
        scheduler.join()
        for thread in threads:
            thread.join()
        payments.sort(key=lambda payment: payment.start_time)


def list_late_payments(payments, limit=5.0):
    return [payment for payment in payments if payment.status != "committed" or payment.latency > limit]
