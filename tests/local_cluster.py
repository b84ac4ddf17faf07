"""A small cluster of real processes that one test, or one module of tests, owns."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cached_property
from pathlib import Path

from environment import get_binary_path, reserve_ports

from harness.cluster import GATEWAY, Cluster, wait_until
from harness.processes import is_process_stopped
from harness.workload import generate_id

SMALL_CLUSTER_OPTIONS = ["--sequencers=2", "--verifiers=4", "--stakes=3,2,2,2", "--observers=1", "--accounts=100"]


def make_transfer(debit, credit, amount, **fields):
    return {"id": generate_id(), "debit": str(debit), "credit": str(credit), "amount": str(amount), **fields}


@contextmanager
def start_cluster(working_directory, *options):
    with LocalCluster(working_directory) as cluster:
        yield cluster.start_nodes(*options)


class LocalCluster(Cluster, ExitStack):
    """Commands run in `working_directory`, whose subdirectory `cluster` is the cluster directory.

    Leaving the context stops every process that was started through it.
    """

    def __init__(self, working_directory, binary=None):
        Cluster.__init__(self, working_directory / "cluster", binary or get_binary_path(), working_directory)
        ExitStack.__init__(self)
        self.base_port = self.enter_context(reserve_ports())

    @cached_property
    def urls(self):
        return {server: f"http://{self.get_http_address(server)}" for server in self.server_names}

    def start_nodes(self, *options):
        self.callback(self.try_command, "cluster", "down")
        self.run_command("cluster", "up", *options, "--base-port", self.base_port)
        return self

    def apply_tuning(self, **settings):
        """Restarts the cluster with `settings` in the `[tuning]` table of every node."""
        self.run_command("cluster", "down")
        lines = "".join(f"tuning.{name} = {json.dumps(value)}\n" for name, value in settings.items())
        for name in self.node_names:
            path = self.get_node_path(name, "node.toml")
            path.write_text(lines + path.read_text())
        self.run_command("cluster", "up")

    def read_metric(self, name, metric):
        text = self.send_raw_request(name, "/metrics")[2].decode()
        return float(re.search(rf"^attestlog_{metric} (\S+)$", text, re.MULTILINE)[1])

    def count_admitted_envelopes(self):
        return {name: self.read_metric(name, "admitted_envelopes_total") for name in self.list_names("sequencer")}

    def run_failing_command(self, *arguments):
        """Returns the error message."""
        result = self.try_command(*arguments)
        assert result.returncode == 1, f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}"
        return result.stderr

    def start_command(self, *arguments, **options):
        """Runs a command in the background."""
        process = subprocess.Popen(self.build_command(*arguments), cwd=self.working_directory, **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    @contextmanager
    def replace_process(self, name, settings="", wait=True, command=None, **options):
        """Runs the server `name` with more settings and `Popen` options, in place of the one of `cluster up`."""
        is_gateway = name == GATEWAY
        path = self.directory / GATEWAY / "gateway.toml" if is_gateway else self.get_node_path(name, "node.toml")
        command = command or self.build_command(*([GATEWAY] if is_gateway else ["node", "--name", name]))
        previous_settings = path.read_text()
        self.run_command("cluster", "stop", name, "--grace-period=1s")
        path.write_text(settings + previous_settings)
        process = subprocess.Popen(command, **{"stderr": subprocess.DEVNULL} | options)
        try:
            if wait:
                wait_until(lambda: self.get_status(name), f"{name} answers", 30)
            yield process
        finally:
            process.kill()
            process.wait()
            path.write_text(previous_settings)
            self.run_command("cluster", "up")

    def get_nodes(self):
        return {node["name"]: node for node in self.run_json("cluster", "status")["nodes"]}

    def get_data_directory(self, name):
        return Path(self.get_nodes()[name]["data_directory"])

    def roll_back_machines(self, data_copy_directory):
        """Replaces every node's disk with an earlier copy that no watermark exposes."""
        shutil.rmtree(self.directory / "data")
        data_copy_directory.rename(self.directory / "data")
        for path in self.directory.glob("nodes/*/journal.watermark"):
            path.unlink()

    def get_node_path(self, name, file_name):
        return self.directory / "nodes" / name / file_name

    def read_output(self, name):
        return self.get_node_path(name, "output.log").read_text()

    def kill_nodes(self, *names):
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal.SIGKILL)
        wait_until(lambda: not self.get_pids().keys() & names, f"{names} have exited")

    @contextmanager
    def pause_process(self, name):
        pid = self.get_pids()[name]
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda: is_process_stopped(pid), f"every thread of {name} has stopped")
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def send_raw_request(self, server, path, body=None, token=None, headers=None):
        """Returns the status code, the headers and the body. `token` defaults to the cluster's, and "" sends none."""
        token = self.token if token is None else token
        with closing(http.client.HTTPConnection(self.get_http_address(server), timeout=60)) as connection:
            data = json.dumps(body).encode() if isinstance(body, dict) else body
            headers = ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {})
            # A server may refuse a request and close the connection before it has read the body.
            with suppress(BrokenPipeError, ConnectionResetError):
                connection.request("GET" if body is None else "POST", path, data, headers)
            response = connection.getresponse()
            return response.status, response.headers, response.read()

    def send_request(self, path, body=None, server=GATEWAY):
        """Returns the status code and the JSON reply. A `body` makes it a POST."""
        status_code, _, reply = self.send_raw_request(server, path, body)
        return status_code, json.loads(reply)

    def fetch_json(self, path, body=None, server=GATEWAY):
        status_code, reply = self.send_request(path, body, server)
        assert status_code == 200, reply
        return reply

    def fetch_status(self, server):
        """Unlike `get_status`, fails if `server` does not answer."""
        return self.fetch_json("/v1/status", server=server)

    def wait_for_head(self):
        """Returns the gateway's status once it has a head, which it omits if it cannot verify one within 3 s."""
        return wait_until(
            lambda: "next_position" in (status := self.fetch_status(GATEWAY)) and status, "the gateway has a head"
        )

    def read_block(self, height, server=GATEWAY):
        """Waits until `server` holds the block."""

        def try_read():
            status_code, reply = self.send_request(f"/v1/blocks/{height}?min_height={height}", server=server)
            return status_code == 200 and reply

        return wait_until(try_read, f"{server} serves block {height}")

    def submit_transfers(self, *transfers, query=""):
        return self.fetch_json(f"/v1/transfers{query}", {"transfers": transfers})["results"]
