"""The loads to send, and the nodes that receive them."""

from __future__ import annotations

from dataclasses import dataclass
from itertools import cycle

WARMUP_SECONDS = 2
FAULT_START_SECONDS, FAULT_END_SECONDS = 4, 8
SIGNAL_FAULTS = [f"{action}:{target}" for action in ("kill", "pause") for target in ("leader", "third", "most")]
FAULTS = ["none", "stall", *SIGNAL_FAULTS]
SEQUENCER_COUNT = 4
MAX_STAKE = 31
PORTS_PER_NODE = 3


@dataclass(frozen=True)
class Load:
    label: str
    seconds: int
    rate: int
    client_count: int
    fault: str
    bench_options: list[str]

    @property
    def uses_gateway(self) -> bool:
        return "--gateway" in self.bench_options


def parse_load(line: str) -> Load:
    try:
        label, seconds, rate, client_count, fault, *bench_options = line.split()
        load = Load(label, int(seconds), int(rate), int(client_count), fault, bench_options)
    except ValueError:
        raise ValueError(f"expected LABEL SECONDS RATE CLIENTS FAULT [OPTION]..., found {line!r}") from None
    if fault not in FAULTS:
        raise ValueError(f"the fault of {label} is {fault!r}; expected one of {', '.join(FAULTS)}")
    min_seconds = FAULT_END_SECONDS if fault in SIGNAL_FAULTS else WARMUP_SECONDS
    if load.seconds <= min_seconds:
        raise ValueError(f"{label} lasts {seconds} s; with the fault {fault} it must exceed {min_seconds} s")
    return load


def parse_plan(lines: list[str]) -> list[Load]:
    return [parse_load(line) for line in map(str.strip, lines) if line and not line.startswith("#")]


@dataclass(frozen=True)
class Node:
    name: str
    host: str
    port: int
    stake: int

    @property
    def role(self) -> str:
        return self.name.partition("-")[0]

    @property
    def http_port(self) -> int:
        return self.port + 2


def assign_nodes(
    sequencer_hosts: list[str], verifier_hosts: list[str], verifier_count: int, first_port: int
) -> list[Node]:
    """Assigns the nodes of each role to that role's hosts in rotation. Sequencers come last."""
    verifiers = zip(range(verifier_count), cycle(verifier_hosts))
    sequencers = zip(range(SEQUENCER_COUNT), cycle(sequencer_hosts))
    rows = [(f"verifier-{index}", host, index % MAX_STAKE + 1) for index, host in verifiers]
    rows += [(f"sequencer-{index}", host, 0) for index, host in sequencers]
    return [
        Node(name, host, first_port + PORTS_PER_NODE * index, stake) for index, (name, host, stake) in enumerate(rows)
    ]
