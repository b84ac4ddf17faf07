"""The jobs of the Rust and Python tests."""

import json
import re
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from .pytest_plugin import JOBS_FILE_NAME, OUTCOMES_FILE_NAME
from .runner import CORE_COUNT, Job, Scheduling, read_output

PYTEST_COMMAND = [sys.executable, "-m", "pytest", "-p", "scripts.test_runner.pytest_plugin", "-p", "no:cacheprovider"]
MESSAGES_FILE_NAME = "messages.json"
# The tests of these crates never wait for real time.
BACKGROUND_CRATES = {"model-check", "simulator"}
# For a Rust test binary, and for a build that a Python test starts.
THREAD_COUNT = str(min(CORE_COUNT, 8))


def count_pytest_outcomes(directory: Path, expected_count: int) -> Counter[str]:
    """A test that was collected but has no outcome counts as failed."""
    path = directory / OUTCOMES_FILE_NAME
    outcomes = Counter[str](json.loads(path.read_text()) if path.exists() else {})
    return outcomes + Counter(failed=max(0, expected_count - outcomes.total()))


def list_pytest_jobs(collection_directory: Path) -> list[Job]:
    jobs = []
    for name, (test_count, is_sensitive) in json.loads((collection_directory / JOBS_FILE_NAME).read_text()).items():
        phase = "Cases" if name.startswith("tests/cases/") else "Python tests"
        job = Job(
            name,
            "Latency-sensitive tests" if is_sensitive else phase,
            [*PYTEST_COMMAND, name.partition("::")[0], f"--job={name}"],
            Scheduling.QUEUED,
            variables={"CARGO_BUILD_JOBS": THREAD_COUNT},
            count_outcomes=partial(count_pytest_outcomes, expected_count=test_count),
            is_latency_sensitive=is_sensitive,
        )
        jobs.append(job)
    return jobs


def count_rust_outcomes(directory: Path) -> Counter[str]:
    """An output without a summary counts as a failed test."""
    summaries = re.findall(r"^test result: \w+\. (\d+) passed; (\d+) failed; (\d+) ign", read_output(directory), re.M)
    outcomes = Counter(failed=0 if summaries else 1)
    for passed, failed, ignored in summaries:
        outcomes.update(passed=int(passed), failed=int(failed), skipped=int(ignored))
    return outcomes


def create_rust_build_job(cargo_test: list[str]) -> Job:
    redirection = ["bash", "-c", f'"$@" >"$JOB_DIRECTORY/{MESSAGES_FILE_NAME}"', "bash"]
    command = [*redirection, *cargo_test, "--no-run", "--message-format=json-render-diagnostics"]
    return Job("build Rust tests", "Build: Rust tests", command, Scheduling.BACKGROUND)


def list_rust_jobs(cargo_test: list[str], build_directory: Path) -> list[Job]:
    """Returns a job for each test binary that the build job has named, and one for the doctests."""
    jobs = []
    for line in (build_directory / MESSAGES_FILE_NAME).read_text().splitlines():
        message = json.loads(line)
        if message["reason"] != "compiler-artifact" or not message["profile"]["test"]:
            continue
        crate_directory = Path(message["manifest_path"]).parent
        is_background = crate_directory.name in BACKGROUND_CRATES
        job = Job(
            str(Path(message["target"]["src_path"]).relative_to(Path.cwd())),
            "Simulator and model check" if is_background else "Rust tests",
            [message["executable"], *([] if is_background else ["--test-threads", THREAD_COUNT])],
            Scheduling.BACKGROUND if is_background else Scheduling.QUEUED,
            variables={"CARGO_MANIFEST_DIR": str(crate_directory)},
            working_directory=crate_directory,
            count_outcomes=count_rust_outcomes,
        )
        jobs.append(job)
    assert jobs, f"{build_directory / MESSAGES_FILE_NAME} names no test binary"
    command = [*cargo_test, "--doc", "--no-fail-fast"]
    return [*jobs, Job("doctests", "Doctests", command, Scheduling.BACKGROUND, count_outcomes=count_rust_outcomes)]
