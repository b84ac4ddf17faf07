"""The runner behind scripts/test loses no failure, and keeps within its capacity."""

import asyncio
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest
from environment import REPOSITORY

from scripts.test_runner.core_queue import CoreQueue
from scripts.test_runner.runner import Job, Runner, Scheduling, read_output
from scripts.test_runner.suites import (
    PYTEST_COMMAND,
    count_rust_outcomes,
    create_rust_build_job,
    list_pytest_jobs,
    list_rust_jobs,
)

SAMPLE_TESTS = """
import os, pytest

@pytest.fixture(scope="module")
def shared():
    yield
    raise RuntimeError

def test_first_with_fixture(shared): pass
def test_second_with_fixture(shared): pass

@pytest.mark.parametrize("value", [0, 1])
def test_separate(tmp_path, value): assert value

@pytest.mark.latency_sensitive
@pytest.mark.parametrize("value", [0, 1])
def test_together(value): pass

def test_exit_without_outcome(): os._exit(0)
"""
SAMPLE_CRATE = {
    "Cargo.toml": '[package]\nname = "sample"\nedition = "2024"\n[workspace]',
    "src/lib.rs": "//! ```\n//! panic!();\n//! ```\n#[test] fn pass() {}",
    "tests/mixed.rs": "#[test] fn pass() {} #[test] fn fail() { panic!() } #[test] #[ignore] fn skip() {}",
    "examples/example.rs": "fn main() { panic!() }",
}


@pytest.fixture
def runner(tmp_path):
    return Runner(tmp_path, {})


def run_script(runner, script, **fields):
    return asyncio.run(runner.run_job(Job("job", "phase", ["bash", "-c", script], Scheduling.QUEUED, **fields)))


def test_queue_starts_the_longest_job_first_and_keeps_within_its_capacity():
    core_counts = {10: 1, 50: 2, 30: 9, 40: 2, 20: 3}
    running_jobs, states = [], []

    async def run_job(queue, seconds):
        async with queue.reserve_cores(core_counts[seconds], seconds):
            running_jobs.append(seconds)
            states.append(running_jobs.copy())
            # Enough turns of the event loop to admit every job that fits.
            for _ in range(100):
                await asyncio.sleep(0)
            running_jobs.remove(seconds)

    async def run_jobs():
        queue = CoreQueue(capacity=4, start_interval_seconds=0)
        await asyncio.gather(*(run_job(queue, seconds) for seconds in core_counts))

    asyncio.run(run_jobs())
    assert states == [[50], [50, 40], [30], [20], [20, 10]]


def test_every_pytest_test_is_in_one_job_and_every_failure_counts(runner, tmp_path, monkeypatch):
    (tmp_path / "test_sample.py").write_text(SAMPLE_TESTS)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))

    async def run_jobs():
        command = [*PYTEST_COMMAND, "--collect-only"]
        collection = await runner.run_job(Job("collect", "phase", command, Scheduling.IMMEDIATE))
        return await runner.run_jobs(list_pytest_jobs(collection.directory))

    assert {result.job.name: (result.is_success, result.outcomes) for result in asyncio.run(run_jobs())} == {
        "test_sample.py": (False, {"passed": 2, "failed": 1}),
        "test_sample.py::test_separate[0]": (False, {"failed": 1}),
        "test_sample.py::test_separate[1]": (True, {"passed": 1}),
        "test_sample.py::test_together": (True, {"passed": 2}),
        "test_sample.py::test_exit_without_outcome": (False, {"failed": 1}),
    }
    *other_results, last_result = runner.results
    assert last_result.job.name == "test_sample.py::test_together"
    assert all(result.start_seconds + result.duration.seconds <= last_result.start_seconds for result in other_results)
    assert not runner.finish_run()


def test_every_rust_test_binary_and_the_doctests_are_jobs(runner, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, source in SAMPLE_CRATE.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(source)
    cargo_test = ["cargo", "test", "--target-dir=target"]

    async def run_job(job):
        # The CI run's own background jobs would delay this one.
        return await runner.run_job(replace(job, scheduling=Scheduling.IMMEDIATE))

    async def run_jobs():
        build = await run_job(create_rust_build_job(cargo_test))
        return await asyncio.gather(*map(run_job, list_rust_jobs(cargo_test, build.directory)))

    assert {result.job.name: (result.is_success, result.outcomes) for result in asyncio.run(run_jobs())} == {
        "src/lib.rs": (True, Counter(passed=1)),
        "tests/mixed.rs": (False, Counter(passed=1, failed=1, skipped=1)),
        "doctests": (False, Counter(failed=1)),
    }


@pytest.mark.parametrize(
    ("script", "is_success"),
    [
        ("echo 'test result: ok. 3 passed; 0 failed; 1 ignored'", True),
        ("echo 'test result: ok. 3 passed; 0 failed; 1 ignored'; kill -KILL $$", False),
        ("echo 'test result: FAILED. 3 passed; 1 failed; 0 ignored'; exit 101", False),
        ("echo 'running 3 tests'", False),
    ],
    ids=["passed", "killed", "failed", "no_summary"],
)
def test_rust_job_needs_a_summary_and_exit_code_0(runner, script, is_success):
    result = run_script(runner, script, count_outcomes=count_rust_outcomes)
    assert runner.finish_run() == is_success
    assert result.directory.exists() != is_success


def test_detached_process_is_charged_to_its_job_and_killed(runner):
    program = "import os, time\nwhile time.process_time() < 0.5: pass\nprint(os.getpid(), flush=True)\ntime.sleep(600)"
    script = 'read -r pid < <(setsid --fork "$PYTHON" -c "$PROGRAM"); echo "$pid"'
    result = run_script(runner, script, variables={"PYTHON": sys.executable, "PROGRAM": program})
    assert result.is_success
    assert result.duration.cpu_seconds >= 0.5
    assert not Path("/proc", str(int(read_output(result.directory)))).exists()
