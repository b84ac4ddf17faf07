"""Fault schedules for a local cluster. Each ends with every process running."""

import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial

from harness.cluster import GATEWAY, Cluster, HarnessError, get_time_us, wait_until
from harness.partition import ProxyNetwork
from harness.processes import LocalProcesses
from harness.record import EventLog, Record

# A restart may take 10 s. The check of gaps allows 5 s after the end of an outage, so the outage covers the rest.
RESTART_ALLOWANCE_US = 5_000_000
SAMPLE_INTERVAL_SECONDS = 2


class FaultInjector:
    def __init__(self, cluster: Cluster, record: Record, seed: int, network: ProxyNetwork | None) -> None:
        self.cluster = cluster
        self.network = network
        self.record = record
        self.random = random.Random(seed)
        self.events = EventLog(record.faults_path)
        self.processes = LocalProcesses(cluster, self.events)
        self.verifiers = cluster.list_names("verifier")
        self.sequencers = cluster.list_names("sequencer")
        schedule = record.read_json("schedule")
        self.start_us: int = schedule["start_us"]
        self.duration_us: int = schedule["duration_us"]

    def run_scenario(self, scenario: str, is_soak: bool) -> None:
        stopped = threading.Event()
        sampler = threading.Thread(target=self.sample_resources, args=[stopped])
        self.sleep_until(0)
        if is_soak:
            sampler.start()
        try:
            SCENARIOS[scenario](self)
            self.sleep_until(1)
        finally:
            stopped.set()
            self.processes.restore_processes()

    def sample_resources(self, stopped: threading.Event) -> None:
        samples = EventLog(self.record.resources_path)
        while not stopped.wait(SAMPLE_INTERVAL_SECONDS):
            self.processes.sample_resources(samples)

    def sleep_until(self, fraction: float) -> None:
        """Sleeps until that fraction of the load's duration has passed."""
        time.sleep(max(self.start_us + fraction * self.duration_us - get_time_us(), 0) / 1_000_000)

    def list_live_names(self, names: list[str]) -> list[str]:
        return [name for name in names if name not in self.processes.stopped_names | self.processes.paused_names]

    def find_active_sequencer(self) -> str:
        def get_live_sequencer() -> str | None:
            name = self.cluster.get_status(self.list_live_names(self.sequencers)[0]).get("sequencer")
            return name if name in self.list_live_names(self.sequencers) else None

        return wait_until(get_live_sequencer, "a live sequencer is active")

    def choose_minority(self) -> list[str]:
        """Returns random verifiers with less than a third of the stake, to which no other can be added."""
        names: list[str] = []
        for name in self.random.sample(self.verifiers, len(self.verifiers)):
            if 3 * sum(self.cluster.stakes[chosen] for chosen in [*names, name]) < sum(self.cluster.stakes.values()):
                names.append(name)
        return names

    def choose_blocking_set(self) -> list[str]:
        names = self.choose_minority()
        return [*names, self.random.choice([name for name in self.verifiers if name not in names])]

    def wait_until_recovered(self, names: list[str]) -> None:
        for name in names:
            wait_until(partial(self.has_rejoined, name), f"{name} is ready and votes")
        self.processes.record_action("recovered", names)

    def has_rejoined(self, name: str) -> bool:
        return bool(self.cluster.get_status(name).get("voting" if name in self.verifiers else "ready"))

    @contextmanager
    def declare_outage(self, allowance_us: int = 0) -> Iterator[None]:
        """Marks a period in which the faults exceed what the promise of progress allows."""
        start_us = get_time_us()
        yield
        self.events.append_event("outage", start_us=start_us, end_us=get_time_us() + allowance_us)

    def kill_sequencers(self) -> None:
        """Kills the active sequencer, and later the next active one and all but one of the rest."""
        self.sleep_until(0.25)
        self.processes.stop_processes([self.find_active_sequencer()])
        self.sleep_until(0.5)
        self.processes.stop_processes(self.list_sequencers_from_active()[:-1])

    def list_sequencers_from_active(self) -> list[str]:
        index = self.sequencers.index(self.find_active_sequencer())
        return self.list_live_names(self.sequencers[index:] + self.sequencers[:index])

    def apply_worst_case(self) -> None:
        """Pauses, and later kills, all sequencers but one together with just under a third of the stake."""
        self.sleep_until(0.1)
        names = self.list_sequencers_from_active()[:-1] + self.choose_minority()
        self.processes.pause_processes(names)
        self.sleep_until(0.45)
        self.processes.resume_processes(names)
        self.wait_until_recovered(names)
        self.sleep_until(0.6)
        self.processes.stop_processes(self.list_sequencers_from_active()[:-1] + self.choose_minority())

    def kill_all(self) -> None:
        self.sleep_until(0.3)
        with self.declare_outage(RESTART_ALLOWANCE_US):
            self.processes.stop_processes(self.cluster.server_names)
            self.processes.start_processes(self.cluster.server_names)

    def remove_quorum(self) -> None:
        """Pauses just a third of the stake or more for half of the load."""
        self.sleep_until(0.15)
        names = self.choose_blocking_set()
        with self.declare_outage():
            self.processes.pause_processes(names)
            self.processes.wait_until_paused(names)
            self.observe_halt(self.duration_us / 2_000_000)
            self.processes.resume_processes(names)

    def observe_halt(self, duration_seconds: float) -> None:
        """Records the highest final height at the end of a period without a quorum."""
        start_us = get_time_us()
        time.sleep(duration_seconds)
        statuses = map(self.cluster.get_status, self.list_live_names(self.cluster.node_names))
        height = max(status.get("height", 0) for status in statuses)
        self.events.append_event("halt", start_us=start_us, end_us=get_time_us(), height=height)

    @contextmanager
    def cut_links(self, names: list[str], can_send: bool = False, can_receive: bool = False) -> Iterator[None]:
        """Separates `names` from the other nodes. Clients still reach both sides."""
        if self.network is None:
            raise HarnessError("the scenario partitions needs the command run, which starts the proxies")
        outbound = {(name, other) for name in names for other in self.cluster.node_names if other not in names}
        inbound = {(other, name) for name, other in outbound}
        self.events.append_event(
            "partition", time_us=get_time_us(), names=names, can_send=can_send, can_receive=can_receive
        )
        self.network.cut_links = (set() if can_send else outbound) | (set() if can_receive else inbound)
        try:
            yield
        finally:
            self.network.cut_links = set()
            self.processes.record_action("heal", names)

    def apply_partitions(self) -> None:
        """Splits the stake so that neither side has a quorum, then cuts off minorities with the active sequencer."""
        self.sleep_until(0.05)
        with self.declare_outage(), self.cut_links(self.choose_blocking_set() + self.sequencers[::2]):
            self.observe_halt(self.duration_us / 8_000_000)
        while get_time_us() < self.start_us + 0.9 * self.duration_us:
            time.sleep(self.random.uniform(0.5, 2))
            sequencers = self.list_sequencers_from_active()[: self.random.randrange(len(self.sequencers))]
            directions = self.random.choice([(False, False), (True, False), (False, True)])
            with self.cut_links(self.choose_minority() + sequencers, *directions):
                time.sleep(self.random.choice([0.3, 1, 7]))

    def restart_each(self) -> None:
        """Stops each process with SIGTERM, starts it, and waits until it has rejoined."""
        self.sleep_until(0.02)
        for name in self.cluster.server_names:
            self.processes.stop_processes([name], signal.SIGTERM)
            self.processes.start_processes([name])
            self.wait_until_recovered([name])

    def damage_disks(self) -> None:
        """Gives a minority of the stake and a sequencer an old disk, then an empty one, then flipped bits."""
        self.sleep_until(0.05)
        for fault in ("old_disk", "wipe", "flip_bits"):
            names = [*self.choose_minority(), self.random.choice(self.sequencers)]
            self.apply_faults(dict.fromkeys(names, fault), 2)
            self.wait_until_recovered(names)

    def apply_random_faults(self) -> None:
        """Repeats rounds of mixed faults on less than a third of the stake and all sequencers but one.

        Some rounds kill the processes again while they recover, and some also kill every other process.
        """
        while get_time_us() < self.start_us + 0.9 * self.duration_us:
            time.sleep(self.random.uniform(0, 2))
            minority = self.choose_minority()
            names = minority[: self.random.choice([len(minority), self.random.randint(0, len(minority))])]
            names += self.random.sample(self.sequencers, self.random.randrange(len(self.sequencers)))
            names += [name for name in self.cluster.list_names("observer") if self.random.random() < 0.3]
            kinds = ["kill", "kill", "pause", "pause", "stop", "wipe", "old_disk", "flip_bits"]
            faults = {name: self.random.choice(kinds) for name in names}
            if self.random.random() < 0.3:
                faults[GATEWAY] = self.random.choice(["kill", "pause"])
            duration_seconds, crash_count = self.random.uniform(0.1, 4), self.random.choice([0, 0, 1, 2])
            is_total = self.random.random() < 0.15
            faults = dict.fromkeys(self.cluster.server_names if is_total else [], "kill") | faults
            with self.declare_outage(RESTART_ALLOWANCE_US) if is_total else nullcontext():
                self.apply_faults(faults, duration_seconds, crash_count)
            self.wait_until_recovered(list(faults))

    def change_epochs(self) -> None:
        """Changes keys and members, while a minority and a sequencer fail at about the time of the boundary.

        Each node that is added is removed in the next round, and the first round replaces every key.
        """
        added_name = ""
        command: list[object] = ["rekey", *self.cluster.node_names]
        while added_name or get_time_us() < self.start_us + 0.8 * self.duration_us:
            names = [*self.choose_minority(), self.random.choice(self.sequencers)]
            faults = {name: self.random.choice(["kill", "pause", "stop", "wipe"]) for name in names}
            with ThreadPoolExecutor(1) as pool:
                change = pool.submit(self.cluster.run_json, "cluster", *command)
                time.sleep(self.random.uniform(0, 0.6))
                self.apply_faults(faults, self.random.uniform(0.1, 1))
                result = change.result()
            self.processes.record_action("epoch", result["names"])
            self.wait_until_recovered(names)
            added_name = result["name"] if command[0] == "add" else ""
            command = ["remove", added_name] if added_name else self.choose_change()

    def choose_change(self) -> list[object]:
        if self.random.random() < 0.3:
            return ["rekey", *self.random.sample(self.cluster.node_names, 3)]
        return ["add", "--role", self.random.choice(["verifier", "sequencer"])]

    def apply_faults(self, faults: dict[str, str], duration_seconds: float, crash_count: int = 0) -> None:
        """Applies each process's fault, ends it, and kills them all `crash_count` times as they recover."""

        def select_names(*kinds: str) -> list[str]:
            return [name for name, kind in faults.items() if kind in kinds]

        if old_disk_names := select_names("old_disk"):
            self.processes.pause_processes(old_disk_names)
            self.processes.wait_until_paused(old_disk_names)
            for name in old_disk_names:
                self.processes.copy_disk(name)
            self.processes.resume_processes(old_disk_names)
            time.sleep(duration_seconds)
        self.processes.pause_processes(select_names("pause"))
        self.processes.stop_processes(select_names("kill", "wipe", "old_disk", "flip_bits"))
        self.processes.stop_processes(select_names("stop"), signal.SIGTERM)
        for name in old_disk_names:
            self.processes.install_old_disk(name)
        for name in select_names("wipe"):
            self.processes.wipe_disk(name)
        for name in select_names("flip_bits"):
            self.processes.flip_bits(name, random.Random(self.random.random()))
        time.sleep(duration_seconds)
        self.processes.restore_processes()
        for _ in range(crash_count):
            time.sleep(self.random.uniform(0, 1))
            self.processes.stop_processes(list(faults))
            self.processes.restore_processes()


SCENARIOS: dict[str, Callable[[FaultInjector], None]] = {
    "none": lambda _: None,
    "kill-sequencers": FaultInjector.kill_sequencers,
    "kill-all": FaultInjector.kill_all,
    "worst-case": FaultInjector.apply_worst_case,
    "no-quorum": FaultInjector.remove_quorum,
    "rolling-restart": FaultInjector.restart_each,
    "disks": FaultInjector.damage_disks,
    "partitions": FaultInjector.apply_partitions,
    "epochs": FaultInjector.change_epochs,
    "random": FaultInjector.apply_random_faults,
}
