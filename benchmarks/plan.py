"""The loads to send, and the nodes that receive them."""

from __future__ import annotations

import argparse
from dataclasses import dataclass
from itertools import cycle

WARMUP_SECONDS = 2
# From the end of the warm-up.
FAULT_DELAY_SECONDS = 2
FAULT_SECONDS = 4
TARGETS = ("leader", "verifier", "third", "site", "most")
NODE_FAULTS = [*(f"{action}:{target}" for action in ("kill", "pause", "cut") for target in TARGETS), "wipe:verifier"]
TIMED_FAULTS = ["surge", *NODE_FAULTS]
FAULTS = ["none", "stall", *TIMED_FAULTS]
SEQUENCER_COUNT = 4
MAX_STAKE = 31
PORTS_PER_NODE = 3
DEFAULT_LARGE_SHARE = 0.8


@dataclass(frozen=True)
class Load:
    label: str
    seconds: int
    rate: int
    client_count: int
    fault: str
    bench_options: list[str]
    warmup_seconds: int
    large_client_count: int
    large_share: float
    # In seconds from the start of the load.
    fault_start: int
    fault_seconds: int

    @property
    def fault_end(self) -> int:
        return self.fault_start + self.fault_seconds

    @property
    def uses_gateway(self) -> bool:
        return "--gateway" in self.bench_options

    def list_host_options(self, host_index: int, host_count: int) -> list[str]:
        """Returns one load host's part as options of bench. The large clients are assigned to the hosts in rotation."""
        share, options = 1 / host_count, list(self.bench_options)
        if self.large_client_count:
            large_count = len(range(host_index, self.large_client_count, host_count))
            large_share = self.large_share * large_count / self.large_client_count
            share = large_share + (1 - self.large_share) / host_count
            options += [f"--large-clients={large_count}", f"--large-share={large_share and large_share / share:.6g}"]
        if self.fault == "surge":
            options += [f"--surge-start={self.fault_start}s", f"--surge-duration={self.fault_seconds}s"]
        if not self.uses_gateway:
            client_count = self.client_count // host_count
            options += [f"--clients={client_count}", f"--first-submitter={host_index * client_count}"]
        return [f"--rate={round(self.rate * share)}", *options]


def parse_load(line: str) -> Load:
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False, exit_on_error=False)
    parser.add_argument("--warmup-seconds", type=int, default=WARMUP_SECONDS)
    parser.add_argument("--large-clients", dest="large_client_count", type=int, default=0)
    parser.add_argument("--large-share", type=float, default=DEFAULT_LARGE_SHARE)
    parser.add_argument("--fault-start", type=int)
    parser.add_argument("--fault-seconds", type=int, default=FAULT_SECONDS)
    try:
        label, seconds, rate, client_count, fault, *options = line.split()
        runner_options, bench_options = parser.parse_known_args(options)
        if runner_options.fault_start is None:
            runner_options.fault_start = runner_options.warmup_seconds + FAULT_DELAY_SECONDS
        load = Load(label, int(seconds), int(rate), int(client_count), fault, bench_options, **vars(runner_options))
    except (ValueError, argparse.ArgumentError):
        raise ValueError(f"expected LABEL SECONDS RATE CLIENTS FAULT [OPTION]..., found {line!r}") from None
    if fault not in FAULTS:
        raise ValueError(f"the fault of {label} is {fault!r}; expected one of {', '.join(FAULTS)}")
    if min(load.fault_start, load.fault_seconds) < 1:
        raise ValueError(f"--fault-start and --fault-seconds of {label} must be at least 1")
    min_seconds = max(load.warmup_seconds, load.fault_end if fault in TIMED_FAULTS else 0)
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
