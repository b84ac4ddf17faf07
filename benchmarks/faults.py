"""Faults during a load. Each machine applies them to its own nodes, and times them by the wall clock."""

import random
import signal
import time
from itertools import accumulate

from .plan import FAULT_END_SECONDS, FAULT_START_SECONDS, SEQUENCER_COUNT, SIGNAL_FAULTS, Load, Node
from .servers import Server

STALLED_SEQUENCER_COUNT = 2
STALL_EPISODE_SECONDS = 8
STALL_SEED = 1
STOPPED_RANGE_MS = (2, 30)
RUNNING_RANGE_MS = (2, 20)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def apply_fault(load: Load, start_time: float, server: Server, nodes: list[Node]) -> bool:
    """Blocks until the fault has ended. Returns whether it affected `server`."""
    if load.fault == "stall":
        return stall_sequencer(server, start_time, load.seconds)
    if load.fault not in SIGNAL_FAULTS:
        return False
    action, _, target = load.fault.partition(":")
    warmup_end_time = start_time + load.warmup_seconds
    sleep_until(warmup_end_time + FAULT_START_SECONDS - 0.02)
    leader = server.read_status().get("sequencer") if server.name.startswith("sequencer") else None
    if server.name not in list_targets(target, leader, nodes):
        return False
    sleep_until(warmup_end_time + FAULT_START_SECONDS)
    server.process.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    sleep_until(warmup_end_time + FAULT_END_SECONDS)
    if action == "kill":
        server.process.wait()
        server.start_process()
    else:
        server.process.send_signal(signal.SIGCONT)
    return True


def list_targets(target: str, leader: str | None, nodes: list[Node]) -> list[str]:
    if target == "leader":
        return [leader] if leader else []
    verifiers = sorted((node for node in nodes if node.stake), key=lambda node: node.stake, reverse=True)
    stake_sums = list(accumulate(node.stake for node in verifiers))
    names = [node.name for node, stake in zip(verifiers, stake_sums, strict=True) if 3 * stake < stake_sums[-1]]
    if target == "most" and leader:
        # The survivor is the last one in the rotation.
        leader_index = int(leader.rpartition("-")[2])
        names += [f"sequencer-{(leader_index + offset) % SEQUENCER_COUNT}" for offset in range(SEQUENCER_COUNT - 1)]
    return names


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
