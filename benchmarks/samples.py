"""Samples this machine's processors with `perf`, and lists the most frequent symbols of each thread."""

import subprocess
from collections import Counter, defaultdict
from pathlib import Path

SAMPLES_PER_SECOND = 499
MAX_PROFILE_SECONDS = 5
MAX_SYMBOL_COUNT = 25
MAX_SYMBOL_LENGTH = 160
MIN_THREAD_CORES = 0.03


def record_samples(perf: Path, data_path: Path, seconds: float) -> None:
    options = ["--all-cpus", "--event=cpu-clock", f"--freq={SAMPLES_PER_SECOND}", "--no-buildid", "--quiet"]
    subprocess.run([perf, "record", *options, "--output", data_path, "sleep", str(seconds)], check=True)


def describe_samples(perf: Path, data_path: Path, seconds: float) -> str:
    """Threads whose names differ only in a trailing number are added up."""
    options = ["--sort=comm,sym", "--show-nr-samples", "--field-separator=\t", "--stdio", "--quiet"]
    report = subprocess.check_output([perf, "report", "--input", data_path, *options], text=True)
    threads: dict[str, Counter[str]] = defaultdict(Counter)
    for line in filter(str.strip, report.splitlines()):
        _share, sample_count, thread, symbol = map(str.strip, line.split("\t")[:4])
        threads[thread.rstrip("-0123456789")][symbol[:MAX_SYMBOL_LENGTH]] += int(sample_count)
    lines = []
    for thread, symbols in sorted(threads.items(), key=lambda item: -item[1].total()):
        cores = symbols.total() / SAMPLES_PER_SECOND / seconds
        if thread != "swapper" and cores >= MIN_THREAD_CORES:
            kernel_share = sum(count for name, count in symbols.items() if name.startswith("[k]")) / symbols.total()
            lines.append(f"{thread}: {cores:.2f} cores, {kernel_share:.0%} in the kernel")
            lines += [f"  {count / symbols.total():6.1%} {it}" for it, count in symbols.most_common(MAX_SYMBOL_COUNT)]
    return "\n".join([*lines, ""])
