"""Controls the processes and disks of a cluster that `attestlog cluster up` started on this machine."""

import contextlib
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness.cluster import Cluster, get_time_us, wait_until
from harness.record import EventLog

FLIPPED_BIT_COUNT = 8


class LocalProcesses:
    """Every action is appended to `events`."""

    def __init__(self, cluster: Cluster, events: EventLog) -> None:
        self.cluster = cluster
        self.events = events
        self.stopped_names: set[str] = set()
        self.paused_names: set[str] = set()
        nodes = cluster.run_json("cluster", "status")["nodes"]
        self.data_directories = {node["name"]: Path(node["data_directory"]) for node in nodes}

    def record_action(self, action: str, names: list[str]) -> None:
        if names:
            self.events.append_event(action, time_us=get_time_us(), names=names)

    def report_crashes(self) -> dict[str, int]:
        """Records the processes that exited without a fault, and returns the running ones."""
        pids = self.cluster.get_pids()
        if crashed_names := set(self.cluster.server_names) - self.stopped_names - set(pids):
            self.record_action("crash", sorted(crashed_names))
            self.stopped_names |= crashed_names
        return pids

    def send_signal(self, names: list[str], number: signal.Signals) -> None:
        pids = self.report_crashes()
        self.record_action(number.name, names)
        for name in pids.keys() & names:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pids[name], number)

    def stop_processes(self, names: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(names, number)
        self.stopped_names.update(names)
        wait_until(lambda: not self.cluster.get_pids().keys() & names, f"{names} exit after {number.name}", 30)

    def start_processes(self, names: list[str]) -> None:
        self.record_action("start", names)
        with ThreadPoolExecutor(max(len(names), 1)) as pool:
            list(pool.map(partial(self.cluster.run_command, "cluster", "start"), names))
        self.stopped_names.difference_update(names)

    def pause_processes(self, names: list[str]) -> None:
        self.send_signal(names, signal.SIGSTOP)
        self.paused_names.update(names)

    def wait_until_paused(self, names: list[str]) -> None:
        for name, pid in self.cluster.get_pids().items():
            if name in names:
                wait_until(partial(is_process_stopped, pid), f"every thread of {name} has stopped")

    def resume_processes(self, names: list[str]) -> None:
        self.send_signal(names, signal.SIGCONT)
        self.paused_names.difference_update(names)

    def restore_processes(self) -> None:
        self.resume_processes(sorted(self.paused_names))
        self.start_processes(sorted(self.stopped_names))

    def wipe_disk(self, name: str) -> None:
        self.record_action("wipe", [name])
        shutil.rmtree(self.data_directories[name])
        self.data_directories[name].mkdir()

    def get_copy_path(self, name: str) -> Path:
        return self.data_directories[name].with_name(f"{name}.old")

    def copy_disk(self, name: str) -> None:
        """The node must be paused or stopped, so that the copy is what a crash could have left."""
        self.record_action("copy_disk", [name])
        shutil.copytree(self.data_directories[name], self.get_copy_path(name), copy_function=copy_data_file)

    def install_old_disk(self, name: str) -> None:
        self.record_action("old_disk", [name])
        shutil.rmtree(self.data_directories[name])
        self.get_copy_path(name).rename(self.data_directories[name])

    def flip_bits(self, name: str, generator: random.Random) -> None:
        """Flips bits in the written part of random files."""
        paths = sorted(path for path in self.data_directories[name].rglob("*") if path.is_file())
        for path in generator.choices(paths, k=generator.randint(1, FLIPPED_BIT_COUNT)):
            if written_length := len(path.read_bytes().rstrip(b"\0")):
                offset = generator.randrange(written_length)
                flip_bit(path, offset)
                self.events.append_event("flip_bit", time_us=get_time_us(), name=name, path=str(path), offset=offset)

    def sample_resources(self, samples: EventLog) -> None:
        for name, pid in self.cluster.get_pids().items():
            with contextlib.suppress(OSError):
                resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                usage = {
                    "resident_bytes": resident_pages * os.sysconf("SC_PAGE_SIZE"),
                    "descriptor_count": len(os.listdir(f"/proc/{pid}/fd")),
                }
                samples.append_event("sample", time_us=get_time_us(), name=name, pid=pid, **usage)


def is_process_stopped(pid: int) -> bool:
    """`kill` returns before SIGSTOP takes effect: the other threads run until the one that takes it is scheduled."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    return False


def copy_data_file(source: str, destination: str) -> None:
    """Links a segment, which is immutable, so that the time and space of a copy do not grow with the log."""
    (os.link if source.endswith(".segment") else shutil.copy2)(source, destination)


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
