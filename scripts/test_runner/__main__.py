"""Usage: python -m scripts.test_runner TARGET_DIRECTORY, with the variables that scripts/test sets."""

import asyncio
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from .runner import Job, Runner, Scheduling, read_durations
from .suites import PYTEST_COMMAND, create_rust_build_job, list_pytest_jobs, list_rust_jobs

DURATIONS_PATH = Path("tests/durations.csv")


async def run_suites(runner: Runner, target_directory: Path) -> None:
    async def build_binary(name: str) -> bool:
        job = Job(f"build {name}", f"Build: {name}", ["scripts/build-test-binary", name], Scheduling.IMMEDIATE)
        return (await runner.run_job(job)).is_success

    async def build_product() -> bool:
        return await build_binary("normal") and await build_binary("clients")

    fault_build = asyncio.create_task(build_binary("fault-injection"))
    builds = asyncio.gather(build_product(), fault_build)

    async def run_python_tests() -> None:
        if all(await builds):
            command = [*PYTEST_COMMAND, "--collect-only", "--quiet", "--quiet"]
            collection = await runner.run_job(Job("collect", "Collection", command, Scheduling.IMMEDIATE))
            if collection.is_success:
                await runner.run_jobs(list_pytest_jobs(collection.directory))

    async def run_rust_tests() -> None:
        # The two builds share a target directory, which Cargo locks.
        if not await fault_build:
            return
        cargo_test = ["cargo", "test", "--locked", "--release", "--workspace"]
        cargo_test.append(f"--target-dir={target_directory / 'test-features'}")
        build = await runner.run_job(create_rust_build_job(cargo_test))
        if build.is_success:
            await builds
            await runner.run_jobs(list_rust_jobs(cargo_test, build.directory))

    await asyncio.gather(run_python_tests(), run_rust_tests())


def main() -> int:
    target_directory = Path(sys.argv[1])
    output_directory = Path(tempfile.mkdtemp(prefix="attestlog-test-"))
    runner = Runner(output_directory, read_durations(DURATIONS_PATH))
    asyncio.run(run_suites(runner, target_directory))
    runner.write_durations(target_directory / DURATIONS_PATH.name)
    is_success = runner.finish_run()
    # It remains if it holds the directory of a failed job.
    with suppress(OSError):
        output_directory.rmdir()
    return 0 if is_success else 1


if __name__ == "__main__":
    sys.exit(main())
