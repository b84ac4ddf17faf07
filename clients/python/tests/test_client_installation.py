"""Both documented ways of installing, each into a fresh virtual environment. Needs a package index."""

import shutil
import subprocess
import sys

import pytest
from environment import REPOSITORY

CHECK_SCRIPT = """
import importlib.resources, json, sys, attestlog
assert attestlog.__file__.startswith(sys.prefix), attestlog.__file__
assert importlib.resources.files("attestlog").joinpath("py.typed").is_file()
vectors = json.load(open(sys.argv[1]))
verifier = attestlog.ProofVerifier(attestlog.Genesis.parse_document(vectors["genesis"]))
assert verifier.verify_entries(bytes.fromhex(vectors["receipt"]))
"""


def run_command(*arguments, directory):
    subprocess.run(arguments, cwd=directory, check=True)


def build_wheel(source, python):
    run_command(python, "-m", "pip", "wheel", "--no-deps", "--wheel-dir=dist", "./clients/python", directory=source)
    return next(source.glob("dist/attestlog-*-py3-none-any.whl"))


def create_git_repository(source, python):
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], [*identity, "commit", "--message=Add the package"]):
        run_command("git", *arguments, directory=source)
    return f"git+{source.as_uri()}#subdirectory=clients/python"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_git_repository])
def test_installed_package_verifies_a_receipt(create_requirement, tmp_path):
    source, python = tmp_path / "source", tmp_path / "environment/bin/python"
    shutil.copytree(REPOSITORY / "clients", source / "clients", ignore=shutil.ignore_patterns(".*", "__pycache__"))
    run_command(sys.executable, "-m", "venv", "environment", directory=tmp_path)
    run_command(python, "-m", "pip", "install", create_requirement(source, python), directory=tmp_path)
    run_command(python, "-I", "-c", CHECK_SCRIPT, REPOSITORY / "docs/test-vectors.json", directory=tmp_path)
