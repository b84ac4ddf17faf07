"""Runs jobs as processes, and reports their results and times."""

import asyncio
import csv
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from .core_queue import CoreQueue

CORE_COUNT = len(os.sched_getaffinity(0))
# On 2 cores this admits one job at a time.
CAPACITY = CORE_COUNT * 0.95
# Keeps clusters from starting at the same moment.
START_INTERVAL_SECONDS = 0.1
# A job's load comes in bursts, so it reserves this multiple of its mean, and at least one core.
PEAK_TO_MEAN_RATIO = 1.5
LATENCY_SENSITIVE_CORE_COUNT = 4
TEMPORARY_DIRECTORY_NAME = "tmp"


class Duration(NamedTuple):
    seconds: float
    cpu_seconds: float

    def estimate_core_count(self) -> float:
        return PEAK_TO_MEAN_RATIO * self.cpu_seconds / max(self.seconds, 1)


# A job without a record starts early and reserves 1.5 cores, which is more than most tests do.
DEFAULT_DURATION = Duration(seconds=60, cpu_seconds=60)


class Scheduling(Enum):
    # For the builds that the tests wait for.
    IMMEDIATE = auto()
    # For tests that depend on real time: they wait for their cores.
    QUEUED = auto()
    # For pure computation: it starts at once under SCHED_IDLE, and any other process preempts it.
    BACKGROUND = auto()


@dataclass
class Job:
    name: str
    phase: str
    command: list[str]
    scheduling: Scheduling
    variables: dict[str, str] = field(default_factory=dict)
    working_directory: Path = Path()
    # Returns the number of tests by outcome, given the job's directory.
    count_outcomes: Callable[[Path], Counter[str]] = lambda _: Counter()
    is_latency_sensitive: bool = False


@dataclass
class Result:
    job: Job
    directory: Path
    is_success: bool
    start_seconds: float
    duration: Duration
    outcomes: Counter[str]


def read_durations(path: Path) -> dict[str, Duration]:
    with path.open(newline="") as file:
        rows = csv.DictReader(file)
        return {row["job"]: Duration(float(row["seconds"]), float(row["cpu_seconds"])) for row in rows}


def read_output(directory: Path) -> str:
    return (directory / "output").read_text(errors="replace")


class Runner:
    def __init__(self, output_directory: Path, recorded_durations: dict[str, Duration]) -> None:
        self.output_directory = output_directory
        self.recorded_durations = recorded_durations
        self.queue = CoreQueue(CAPACITY, START_INTERVAL_SECONDS)
        self.start_time = time.monotonic()
        self.job_count = 0
        self.results: list[Result] = []

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self.start_time

    async def run_job(self, job: Job) -> Result:
        """The job's directory, which is in its variable JOB_DIRECTORY, holds its output."""
        self.job_count += 1
        directory = self.output_directory / str(self.job_count)
        directory.mkdir()
        expected = self.recorded_durations.get(job.name, DEFAULT_DURATION)
        min_core_count = LATENCY_SENSITIVE_CORE_COUNT if job.is_latency_sensitive else 1
        reservation = self.queue.reserve_cores(max(min_core_count, expected.estimate_core_count()), expected.seconds)
        async with reservation if job.scheduling is Scheduling.QUEUED else nullcontext():
            start_seconds = self.get_elapsed_seconds()
            exit_code = await run_process(job, directory)
            seconds = self.get_elapsed_seconds() - start_seconds
        cpu_time_path = directory / "cpu_seconds"
        duration = Duration(seconds, float(cpu_time_path.read_text()) if cpu_time_path.exists() else 0)
        outcomes = job.count_outcomes(directory)
        result = Result(job, directory, exit_code == 0 and not outcomes["failed"], start_seconds, duration, outcomes)
        self.results.append(result)
        verdict = "ok" if result.is_success else "FAILED"
        print(f"[{self.get_elapsed_seconds():4.0f} s] {verdict} {job.name} ({seconds:.1f} s)", flush=True)
        if result.is_success:
            # Module-scoped clusters would otherwise leave tens of gigabytes by the end of the run.
            await asyncio.to_thread(shutil.rmtree, directory / TEMPORARY_DIRECTORY_NAME, ignore_errors=True)
        else:
            print(f"{read_output(directory)}\n{job.name} exited with {exit_code}", flush=True)
        return result

    async def run_jobs(self, jobs: list[Job]) -> list[Result]:
        """Latency-sensitive jobs start after the others have ended, because reserved cores do not reserve the disk."""
        results = await asyncio.gather(*(self.run_job(job) for job in jobs if not job.is_latency_sensitive))
        return results + await asyncio.gather(*(self.run_job(job) for job in jobs if job.is_latency_sensitive))

    def write_durations(self, path: Path) -> None:
        with path.open("w", newline="") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(["job", *Duration._fields])
            for result in sorted(self.results, key=lambda result: result.job.name):
                if result.job.scheduling is Scheduling.QUEUED:
                    writer.writerow([result.job.name, *(f"{seconds:.1f}" for seconds in result.duration)])

    def print_phases(self) -> None:
        phases = defaultdict(list)
        for result in sorted(self.results, key=lambda result: result.start_seconds):
            phases[result.job.phase].append(result)
        print(f"\n{'Phase':32} {'Jobs':>5} {'Start s':>8} {'End s':>8} {'Job s':>8} {'CPU s':>8}")
        for phase, results in phases.items():
            columns = [
                results[0].start_seconds,
                max(result.start_seconds + result.duration.seconds for result in results),
                sum(result.duration.seconds for result in results),
                sum(result.duration.cpu_seconds for result in results),
            ]
            print(f"{phase:32} {len(results):5}", *(f"{column:8.0f}" for column in columns))

    def finish_run(self) -> bool:
        """Prints the summary, deletes the directories of the successful jobs, and returns whether all succeeded."""
        outputs = (read_output(result.directory) for result in self.results)
        notes = Counter(note for text in outputs for note in re.findall(r"^(?:SKIPPED|XFAIL|XPASS) .*", text, re.M))
        for note, count in sorted(notes.items()):
            print(note if count == 1 else f"{note} ({count} jobs)")
        self.print_phases()
        print()
        for result in self.results:
            if result.is_success:
                shutil.rmtree(result.directory, ignore_errors=True)
            else:
                print(f"FAILED {result.job.name}; its output and files are in {result.directory}")
        outcomes = sum((result.outcomes for result in self.results), Counter[str]())
        counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())
        print(f"{counts or 'no tests ran'} in {self.get_elapsed_seconds():.0f}s")
        return all(result.is_success for result in self.results)


async def run_process(job: Job, directory: Path) -> int:
    policy = ["chrt", "--idle", "0"] if job.scheduling is Scheduling.BACKGROUND else []
    supervisor = [sys.executable, "-I", str(Path(__file__).with_name("supervisor.py")), str(directory / "cpu_seconds")]
    with (directory / "output").open("w") as output_file:
        process = await asyncio.create_subprocess_exec(
            *supervisor,
            *policy,
            *job.command,
            cwd=job.working_directory,
            env=os.environ | job.variables | {"JOB_DIRECTORY": str(directory)},
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=output_file,
        )
    return await process.wait()
