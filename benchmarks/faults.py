"""Faults during a load. Each machine applies them to its own nodes, and times them by the wall clock."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

from .barrier import Barrier
from .firewall import drop_packets
from .plan import NODE_FAULTS, SEQUENCER_COUNT, Load, Node
from .servers import Server

STALLED_SEQUENCER_COUNT = 2
STALL_EPISODE_SECONDS = 8
STALL_SEED = 1
STOPPED_RANGE_MS = (2, 30)
RUNNING_RANGE_MS = (2, 20)
# The machines agree on the leader this long before a fault.
LEADER_QUERY_SECONDS = 0.08


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@dataclass(frozen=True)
class FaultInjector:
    load: Load
    start_time: float
    nodes: list[Node]
    host: str
    barrier: Barrier
    rejoin_timeout: float

    def apply_fault(self, servers: list[Server]) -> dict[str, dict[str, Any]]:
        """Blocks until the fault has ended. Returns fields for the record of each of `servers` that it affected."""
        with ThreadPoolExecutor(len(servers) + 1) as pool:
            if self.load.fault == "stall":
                flags = pool.map(lambda it: stall_sequencer(it, self.start_time, self.load.seconds), servers)
                return {server.name: {} for server, was_stalled in zip(servers, flags, strict=True) if was_stalled}
            if self.load.fault not in NODE_FAULTS:
                return {}
            action, _, target = self.load.fault.partition(":")
            sleep_until(self.start_time + self.load.fault_start - LEADER_QUERY_SECONDS)
            names = list_targets(target, self.find_leader(servers), self.nodes)
            targets = [server for server in servers if server.name in names]
            sleep_until(self.start_time + self.load.fault_start)
            if action == "cut":
                with drop_packets([node for node in self.nodes if node.name in names], self.nodes, self.host):
                    self.wait_for_fault_end()
                return {server.name: {} for server in targets}
            fields = pool.map(lambda it: self.pause_node(it) if action == "pause" else self.kill_node(it), targets)
            return {server.name: it for server, it in zip(targets, fields, strict=True)}

    def find_leader(self, servers: list[Server]) -> str | None:
        """Returns on every machine the leader of the highest view that a sequencer reports."""
        statuses = [server.read_status() for server in servers if server.name.startswith("sequencer")]
        views = self.barrier.gather_values([(it["view"], it["sequencer"]) for it in statuses if it.get("sequencer")])
        _, leader = self.barrier.broadcast_value(max((tuple(it) for row in views for it in row), default=(0, None)))
        return str(leader) if leader else None

    def wait_for_fault_end(self) -> None:
        sleep_until(self.start_time + self.load.fault_end)

    def pause_node(self, server: Server) -> dict[str, Any]:
        server.process.send_signal(signal.SIGSTOP)
        self.wait_for_fault_end()
        server.process.send_signal(signal.SIGCONT)
        return {}

    def kill_node(self, server: Server) -> dict[str, Any]:
        server.kill_process()
        if self.load.fault.startswith("wipe"):
            server.delete_data()
        self.wait_for_fault_end()
        restart_time = time.monotonic()
        server.start_process()
        # A sequencer has no vote.
        field = "voting" if server.name.startswith("verifier") else "ready"
        while not server.read_status().get(field):
            if time.monotonic() > restart_time + self.rejoin_timeout or server.find_exit_error():
                return {"error": f"{server.name} was not {field} within --start-timeout of its restart"}
            time.sleep(0.1)
        return {"rejoin_seconds": time.monotonic() - restart_time}


def list_targets(target: str, leader: str | None, nodes: list[Node]) -> list[str]:
    verifiers = sorted((node for node in nodes if node.stake), key=lambda node: node.stake, reverse=True)
    stake_sums = list(accumulate(node.stake for node in verifiers))
    third = [node.name for node, stake in zip(verifiers, stake_sums, strict=True) if 3 * stake < stake_sums[-1]]
    if target in ("verifier", "third"):
        return third[:1] if target == "verifier" else third
    if leader is None:
        return []
    leader_index = int(leader.rpartition("-")[2])
    if target == "site":
        return [node.name for node in nodes if int(node.name.rpartition("-")[2]) % SEQUENCER_COUNT == leader_index]
    if target == "most":
        # The survivor is the last one in the rotation.
        return third + [f"sequencer-{(leader_index + it) % SEQUENCER_COUNT}" for it in range(SEQUENCER_COUNT - 1)]
    return [leader]


def stall_sequencer(server: Server, start_time: float, seconds: int) -> bool:
    """Emulates a virtual machine whose host withholds over half of its processor time, for some of the episodes."""
    names = [f"sequencer-{index}" for index in range(SEQUENCER_COUNT)]
    episode_generator, was_stalled = random.Random(STALL_SEED), False
    for offset in range(0, seconds, STALL_EPISODE_SECONDS):
        seeds = {name: episode_generator.random() for name in episode_generator.sample(names, STALLED_SEQUENCER_COUNT)}
        if server.name not in seeds:
            continue
        generator, was_stalled = random.Random(seeds[server.name]), True
        sleep_until(start_time + offset)
        while time.time() < start_time + min(seconds, offset + STALL_EPISODE_SECONDS):
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(generator.uniform(*STOPPED_RANGE_MS) / 1000)
            server.process.send_signal(signal.SIGCONT)
            time.sleep(generator.uniform(*RUNNING_RANGE_MS) / 1000)
    return was_stalled
