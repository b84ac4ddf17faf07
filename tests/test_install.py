"""`cargo run` works in the checkout, and the release archive outside it."""

import os
import subprocess

import pytest
from environment import REPOSITORY, get_binary_path, reserve_ports

# Both builds replace target/release/attestlog.
pytestmark = pytest.mark.single_job


def run_command(*command, directory):
    return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_cargo_run_selects_the_normal_binary():
    version = run_command("cargo", "run", "--locked", "--release", "--", "--version", directory=REPOSITORY)
    assert version.startswith("attestlog ") and "fault-injection" not in version


def test_version_is_above_that_of_earlier_releases():
    """The wheel and the jar take this version, and pip and Maven upgrade only to a higher one."""
    version = run_command(get_binary_path(), "--version", directory=REPOSITORY).split()[1]
    assert [int(part) for part in version.split(".")] > [0, 3, 0]


def test_release_archive_runs_the_demo(tmp_path):
    # scripts/test has built the same binary, so this only packages it.
    archive = REPOSITORY / run_command("scripts/release", directory=REPOSITORY).strip()
    run_command("sha256sum", "--check", f"{archive.name}.sha256", directory=archive.parent)
    run_command("tar", "--extract", "--strip-components=1", "--file", archive, directory=tmp_path)

    for path in ["LICENSE", "docs/operations.md", "deploy/systemd/attestlog-node@.service"]:
        assert (tmp_path / path).is_file(), path
    assert os.access(tmp_path / "deploy/prometheus/list_targets.py", os.X_OK)
    assert "fault-injection" not in run_command("./attestlog", "--version", directory=tmp_path)
    with reserve_ports() as base_port:
        options = ["--rate=500", "--duration=4s", f"--base-port={base_port}"]
        output = run_command("./attestlog", "demo", *options, directory=tmp_path)
    assert "Audit passed" in " ".join(output.split())
