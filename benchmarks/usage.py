"""Counters of processor time and packets, from Linux's /proc."""

import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
Counters = dict[str, float]


def read_machine_counters() -> Counters:
    """`withheld` is the time for which a hypervisor ran something else on this machine's cores."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _idle, iowait, irq, softirq, steal = (count / TICKS_PER_SECOND for count in ticks)
    counters = {"busy": user + nice + system + irq + softirq, "iowait": iowait, "withheld": steal}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        counters[f"{interface}_kilopackets"] = (int(fields[1]) + int(fields[9])) / 1e3
        counters[f"{interface}_MB"] = (int(fields[0]) + int(fields[8])) / 1e6
    return counters


def read_processor_type() -> str:
    """Virtual machines hide the model's name, so the family and model numbers follow it."""
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    fields = {name.strip(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    return " ".join(fields.get(name, "?") for name in ("model name", "cpu family", "model"))


def read_process_counters(process_id: int) -> Counters:
    """Returns seconds in user mode, in the kernel and waiting for a core, and the first two by `[thread name]`."""
    counters: Counters = defaultdict(float)
    for task in Path(f"/proc/{process_id}").glob("task/*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
            user, system = (int(ticks) / TICKS_PER_SECOND for ticks in fields.split()[11:13])
            counters["user"] += user
            counters["system"] += system
            counters["run_queue"] += int((task / "schedstat").read_text().split()[1]) / 1e9
            counters[f"[{name.rstrip('-0123456789')}]"] += user + system
    return counters


def read_peak_mebibytes(process_id: int) -> int:
    """Returns 0 for a process that has exited."""
    with suppress(FileNotFoundError, IndexError):
        return int(Path(f"/proc/{process_id}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024
    return 0


def compute_rates(first: Counters, last: Counters, seconds: float) -> Counters:
    return {name: (value - first.get(name, 0)) / seconds for name, value in last.items()}
