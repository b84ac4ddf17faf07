"""Starts attestlog processes on loopback in a temporary directory, for the storage cases."""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from case_support import BASE_PORT, BINARY, create_hex_id, run_program, send_json_request, wait_until
from retention_settings import format_retention

# A short id window and frequent snapshots let retention prune within a minute.
SHORT_WINDOW_OPTIONS = ["--id-window-after=4s", "--id-window-before=1s"]
FREQUENT_SNAPSHOTS = "[tuning]\nsnapshot_interval_entries = 1000\n"
PRUNING_SETTINGS = format_retention("5s") + FREQUENT_SNAPSHOTS

# While the file FAULT_TRIGGER exists, FAULT_CALL fails with FAULT_ERRNO on paths that contain FAULT_PATH.
# With an errno of 0, the call blocks until that file is removed.
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int inject_fault(const char *call, int descriptor) {
    char link[64], path[4096] = {0};
    if (strcmp(call, getenv("FAULT_CALL")) || access(getenv("FAULT_TRIGGER"), F_OK)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("FAULT_PATH"))) return 0;
    int error = atoi(getenv("FAULT_ERRNO"));
    while (!error && !access(getenv("FAULT_TRIGGER"), F_OK)) usleep(10000);
    return errno = error;
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return inject_fault("read", descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}
ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    return inject_fault("write", descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
ssize_t read(int descriptor, void *buffer, size_t length) {
    return inject_fault("read", descriptor) ? -1 : syscall(SYS_read, descriptor, buffer, length);
}
ssize_t write(int descriptor, const void *buffer, size_t length) {
    return inject_fault("write", descriptor) ? -1 : syscall(SYS_write, descriptor, buffer, length);
}
"""


def format_archiving_settings(archive, is_writer=False):
    """Like PRUNING_SETTINGS, for a node that prunes what it has read back from `archive`."""
    return format_retention("5s", [archive], is_writer) + FREQUENT_SNAPSHOTS


def enter_mount_namespace():
    clone_newns = 0x20000
    if ctypes.CDLL(None, use_errno=True).unshare(clone_newns):
        raise OSError(ctypes.get_errno(), "cannot create a mount namespace")
    run_program(["mount", "--make-rprivate", "/"])


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))
        file.flush()
        os.fsync(file.fileno())


class Cluster:
    def __init__(self, root, verifier_count, sequencer_count, observer_count, options, thread_count):
        self.binary, self.thread_count = BINARY, thread_count
        self.root, self.directory, self.processes = Path(root), Path(root) / "cluster", {}
        self.verifiers = [f"verifier-{index}" for index in range(verifier_count)]
        self.sequencers = [f"sequencer-{index}" for index in range(sequencer_count)]
        self.observers = [f"observer-{index}" for index in range(observer_count)]
        self.nodes = self.verifiers + self.sequencers + self.observers
        self.peer_ports = {name: BASE_PORT + 1 + 3 * index for index, name in enumerate(self.nodes)}
        self.http_ports = {name: port + 2 for name, port in self.peer_ports.items()} | {"gateway": BASE_PORT}
        rows = [f"{name},127.0.0.1,{port}\n" for name, port in (self.peer_ports | {"gateway": BASE_PORT}).items()]
        (self.root / "hosts.csv").write_text("name,host,port\n" + "".join(rows))
        (self.root / "seed").write_text(os.urandom(32).hex())
        (self.root / "seed").chmod(0o600)
        if not any(option.startswith("--accounts") for option in options):
            options = [*options, "--accounts=1000"]
        files = [f"--hosts={self.root / 'hosts.csv'}", f"--seed-file={self.root / 'seed'}"]
        self.run_command(
            "init", *files, f"--genesis-time={int(time.time()) - 1}", f"--worker-threads={thread_count}", *options
        )
        self.token = (self.directory / "client/token").read_text().strip()

    def run_command(self, *arguments, check=True, timeout=120):
        return run_program([self.binary, *arguments, "--dir", self.directory], check, timeout, cwd=self.root)

    def write_settings(self, name, text):
        (self.directory / "nodes" / name / "node.toml").write_text(f"worker_threads = {self.thread_count}\n" + text)

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def list_segments(self, name):
        return sorted((self.get_data_directory(name) / "segments").glob("*.segment"))

    def get_first_sealed_height(self, name):
        segments = self.list_segments(name)
        return int(segments[0].name.split("-")[0]) if segments else 0

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def prepare_disk_fault(self, call, path_part, error_number):
        """Returns the environment of a faulty process, and the file whose existence enables the fault."""
        library, trigger = self.root / "fault.so", self.root / "fault-trigger"
        command = ["gcc", "-shared", "-fPIC", "-x", "c", "-o", str(library), "-"]
        subprocess.run(command, input=FAULT_LIBRARY_SOURCE, text=True, check=True)
        values = {"CALL": call, "PATH": path_part, "ERRNO": error_number, "TRIGGER": trigger}
        return {"LD_PRELOAD": str(library)} | {f"FAULT_{key}": str(value) for key, value in values.items()}, trigger

    def wipe_node(self, name, environment=None):
        self.stop_process(name)
        shutil.rmtree(self.get_data_directory(name))
        self.start_process(name, environment)

    def is_ready_and_safe(self, name):
        status = self.get_status(name)
        return status.get("ready") and status.get("history_safe")

    def get_transfer_status(self, transfer_id):
        status_code, body = self.send_request("gateway", f"/v1/transfers/{transfer_id}")
        return body["status"] if status_code == 200 else status_code

    def wait_until_pruned(self, names, height):
        for name in names:
            wait_until(lambda: self.get_first_sealed_height(name) > height, 170, f"pruning on {name}")

    def start_process(self, name, environment=None):
        arguments = ["gateway"] if name == "gateway" else ["node", "--name", name]
        with open(self.root / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, *arguments, "--dir", str(self.directory)],
                stdout=log,
                stderr=log,
                env=os.environ | (environment or {}),
            )
        return self.processes[name]

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def start_all(self):
        for name in [*self.nodes, "gateway"]:
            if name not in self.processes:
                self.start_process(name)
        self.wait_until_ready([*self.nodes, "gateway"])

    def send_request(self, name, path, body=None, timeout=30):
        return send_json_request("127.0.0.1", self.http_ports[name], path, self.token, body, timeout)

    def get_status(self, name):
        return self.send_request(name, "/v1/status", timeout=5)[1]

    def is_ready(self, name):
        return self.send_request(name, "/health/ready", timeout=5)[0] == 200

    def wait_until_ready(self, names, timeout=60):
        for name in names:
            wait_until(lambda: self.is_ready(name), timeout, f"readiness of {name}")

    def commit_transfer(self, debit=1, credit=2, **fields):
        transfer = {"id": create_hex_id(), "debit": str(debit), "credit": str(credit), "amount": "1", **fields}
        status_code, body = self.send_request("gateway", "/v1/transfers", {"transfers": [transfer]})
        if status_code != 200 or body["results"][0]["status"] != "committed":
            raise RuntimeError(f"the transfer was not committed: {status_code} {body}")
        return body["results"][0] | {"request": transfer}

    def run_json_command(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def stop_all(self, signal_number=signal.SIGTERM):
        for name, process in self.processes.items():
            process.send_signal(signal.SIGKILL if name == "gateway" else signal_number)
        while self.processes:
            self.processes.popitem()[1].wait()

    def restore_nodes(self, names, backup, *options):
        """Replaces the disks of the stopped nodes `names`, by docs/operations.md and docs/catch-up.md."""
        for name in names:
            shutil.rmtree(self.get_data_directory(name))
            summary = self.run_json_command("restore", name, f"--input={backup}", *options)
        exclusions = [f"--without={name}" for name in self.nodes if not self.get_data_directory(name).exists()]
        self.run_command("recover", "--accept-risk", *exclusions)
        return summary

    def change_epoch(self, *changes, timeout="30s", check=True):
        self.run_command("epoch", "propose", *changes, "--output=proposal.json")
        self.run_command("epoch", "approve", "proposal.json", "--output=approval.json")
        return self.run_command(
            "epoch", "submit", "proposal.json", "approval.json", f"--timeout={timeout}", check=check
        )


@contextlib.contextmanager
def create_cluster(verifier_count=4, sequencer_count=2, observer_count=0, options=(), thread_count=2):
    with tempfile.TemporaryDirectory() as root:
        cluster = Cluster(root, verifier_count, sequencer_count, observer_count, options, thread_count)
        try:
            yield cluster
        finally:
            for name in list(cluster.processes):
                cluster.stop_process(name)
