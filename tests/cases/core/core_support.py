"""A cluster whose processes are children of this process, each with its own cluster directory as on separate hosts."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from case_support import BASE_PORT, create_hex_id, find_binary, run_program, send_json_request, wait_until

LOOPBACK = "127.0.0.1"


def create_transfer(amount=1, **fields):
    return {"id": create_hex_id(), "debit": 1, "credit": 2, "amount": amount, **fields}


class Cluster:
    """`hosts` maps names to IP addresses, `settings` is appended to each node.toml, and `options` go to `init`."""

    def __init__(self, directory, stakes, sequencer_count, observer_count, settings="", options=(), hosts=None):
        self.binary = find_binary("ATTESTLOG_BIN")
        self.directory = Path(directory)
        self.verifiers = [f"verifier-{index}" for index in range(len(stakes))]
        self.sequencers = [f"sequencer-{index}" for index in range(sequencer_count)]
        self.observers = [f"observer-{index}" for index in range(observer_count)]
        self.nodes = self.verifiers + self.sequencers + self.observers
        self.servers = [*self.nodes, "gateway"]
        self.hosts = {name: hosts[name] if hosts is not None else LOOPBACK for name in self.servers}
        self.ports = {"gateway": BASE_PORT} | {name: BASE_PORT + 1 + 3 * index for index, name in enumerate(self.nodes)}
        self.processes = {}

        stake_by_name = dict(zip(self.verifiers, stakes, strict=False))
        rows = [
            f"{name},{self.hosts[name]},{self.ports[name]},{stake_by_name.get(name, '')}\n" for name in self.servers
        ]
        hosts_path, source = self.directory / "hosts.csv", self.directory / "administrator"
        hosts_path.write_text("name,host,port,stake\n" + "".join(rows))
        self.run_command(
            "init", "--hosts", hosts_path, "--accounts=1000", "--worker-threads=1", "--submitters=8", *options
        )
        self.token = (source / "client/token").read_text().strip()
        self.submit_token = self.run_command("token", "create", "backend", "--scopes=submit,read").stdout.strip()
        for name in self.servers:
            target = self.directory / name
            own_path = "gateway" if name == "gateway" else f"nodes/{name}"
            shutil.copytree(source / own_path, target / own_path)
            for path in filter(Path.is_file, source.iterdir()):
                shutil.copy(path, target)
            if name != "gateway":
                settings_path = target / own_path / "node.toml"
                settings_path.write_text(settings + settings_path.read_text())
                (target / "data").mkdir()
                if (source / "data" / name).exists():
                    shutil.move(source / "data" / name, self.get_data_directory(name))

    def get_data_directory(self, name):
        return self.directory / name / "data" / name

    def build_command(self, *arguments, host="administrator"):
        return [self.binary, *map(str, arguments), "--dir", str(self.directory / host)]

    def run_command(self, *arguments, host="administrator", check=True):
        return run_program(self.build_command(*arguments, host=host), check)

    def start_process(self, name, command, environment=None):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            environment = {**os.environ, **(environment or {})}
            self.processes[name] = subprocess.Popen(command, env=environment, stdout=log_file, stderr=log_file)

    def start_servers(self, *names, binary=None, environment=None, command_prefix=()):
        for name in names:
            arguments = ["gateway"] if name == "gateway" else ["node", "--name", name]
            command = [*command_prefix, binary or self.binary, *self.build_command(*arguments, host=name)[1:]]
            self.start_process(name, command, environment)

    def stop_processes(self, *names, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def write_faults(self, name, **faults):
        """Returns once `name`, which must be a fault-injection build, has loaded `faults` or has exited."""
        path, text = self.directory / name / "nodes" / name / "faults.tmp", json.dumps(faults)
        path.write_text(text)
        path.rename(path.with_suffix(".json"))
        loaded_path, process = path.with_suffix(".loaded.json"), self.processes[name]
        wait_until(
            lambda: process.poll() is not None or (loaded_path.exists() and loaded_path.read_text() == text),
            60,
            f"{name} loads {text}",
        )

    def send_request(self, name, path, body=None, timeout=15):
        port, token = (self.ports[name], self.submit_token) if name == "gateway" else (self.ports[name] + 2, self.token)
        return send_json_request(self.hosts[name], port, path, token, body, timeout)

    def get_status(self, name):
        return self.send_request(name, "/v1/status")[1]

    def wait_for_height(self, name):
        """Returns the final height of `name`, which its status omits while it catches up."""
        return wait_until(lambda: self.get_status(name).get("height"), 60, f"{name} states a final block")

    def is_ready(self, name):
        return self.send_request(name, "/health/ready")[0] == 200

    def wait_for_ready(self, *names):
        wait_until(lambda: all(map(self.is_ready, names)), 60, f"{names} are ready")

    def wait_for_block(self, name, height):
        def read_block():
            status_code, block = self.send_request(name, f"/v1/blocks/{height}?min_height={height}")
            return status_code == 200 and block

        return wait_until(read_block, 60, f"{name} serves block {height}")

    def submit_transfer(self, transfer):
        status_code, reply = self.send_request("gateway", "/v1/transfers", {"transfers": [transfer]})
        return reply["results"][0] if status_code == 200 else {"status": f"HTTP {status_code}", **reply}

    def commit_transfer(self, amount=1):
        result = self.submit_transfer(create_transfer(amount))
        if result["status"] != "committed":
            raise RuntimeError(f"expected a committed transfer, got {result}")
        return result


@contextlib.contextmanager
def create_cluster(stakes=(1, 1, 1, 1), sequencer_count=2, observer_count=0, **keywords):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory, stakes, sequencer_count, observer_count, **keywords)
        try:
            yield cluster
        finally:
            cluster.stop_processes(*cluster.processes)
