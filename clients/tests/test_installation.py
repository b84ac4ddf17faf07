"""Each package, from a built artifact and from a git URL, runs its guide's examples outside the checkout.

The Python builds need a package index, for maturin.
"""

import os
import re
import shutil
import subprocess
import sys

import pytest
from client_cluster import get_example_variables, start_client_cluster
from drivers import BUILD_DIRECTORY, build_java_command, get_python_environment
from environment import REPOSITORY

PYTHON_PRELUDE = """
import importlib.resources, sys, attestlog
assert attestlog.__file__.startswith(sys.prefix), attestlog.__file__
assert all(importlib.resources.files("attestlog").joinpath(name).is_file() for name in ("py.typed", "_native.pyi"))
"""


def run_command(*arguments, directory, **variables):
    # The builds share the checkout's compiled dependencies.
    environment = os.environ | {"CARGO_TARGET_DIR": str(BUILD_DIRECTORY.parent)} | variables
    return subprocess.run(
        arguments, cwd=directory, env=environment, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


@pytest.fixture(scope="module")
def git_url(tmp_path_factory):
    """Of a repository with the checkout's current sources, committed or not."""
    directory = tmp_path_factory.mktemp("repository")
    for name in (".cargo", "clients", "crates", "fuzz"):
        shutil.copytree(REPOSITORY / name, directory / name, ignore=shutil.ignore_patterns("target", "corpus"))
    for name in (".gitignore", "Cargo.lock", "Cargo.toml", "LICENSE"):
        shutil.copy(REPOSITORY / name, directory)
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], [*identity, "commit", "--message=Add the sources"]):
        run_command("git", *arguments, directory=directory)
    return directory.as_uri()


def read_examples(guide, language):
    """Returns the guide's code blocks, and what their comments say that they print."""
    examples = re.findall(rf"```{language}\n(.*?)```", (REPOSITORY / guide).read_text(), re.DOTALL)
    return examples, re.findall(r"(?:#|//) prints (.*)", "\n".join(examples))


def run_beside_cluster(command, directory, **variables):
    with start_client_cluster(directory) as cluster:
        return run_command(*command, directory=directory, **get_example_variables(cluster), **variables).splitlines()


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_python_package_runs_the_guide(source, git_url, tmp_path):
    python = tmp_path / "environment/bin/python"
    run_command(sys.executable, "-m", "venv", "environment", directory=tmp_path)
    if source == "git":
        run_command(python, "-m", "pip", "install", f"git+{git_url}#subdirectory=clients/python", directory=tmp_path)
    else:
        run_command(python, "-m", "pip", "wheel", "--wheel-dir", tmp_path, "./clients/python", directory=REPOSITORY)
        [wheel] = tmp_path.glob("attestlog-*-cp311-abi3-*.whl")
        # Neither a Rust toolchain nor another package is needed.
        run_command(python, "-m", "pip", "install", "--no-index", wheel, directory=tmp_path, PATH="")
    examples, expected = read_examples("docs/python-client.md", "python")
    assert run_beside_cluster([python, "-I", "-c", "\n".join([PYTHON_PRELUDE, *examples])], tmp_path) == expected


def test_python_examples_of_the_first_release_still_run(tmp_path):
    examples, expected = read_examples("clients/tests/examples-0.1.0.md", "python")
    command, search_path = [sys.executable, "-c", "\n".join(examples)], get_python_environment()["PYTHONPATH"]
    assert run_beside_cluster(command, tmp_path, PYTHONPATH=search_path) == expected


@pytest.mark.parametrize("source", ["jar", "git"])
def test_installed_java_package_runs_the_guide(source, git_url, tmp_path):
    jar = tmp_path / "attestlog.jar"
    command = build_java_command("Example.java", jar)
    if source == "git":
        run_command("git", "clone", git_url, "source", directory=tmp_path)
        run_command("source/clients/java/build", jar, directory=tmp_path)
        shutil.rmtree(tmp_path / "source")
    else:
        shutil.copy(BUILD_DIRECTORY / "attestlog.jar", jar)
    [example], expected = read_examples("docs/java-client.md", "java")
    (tmp_path / "Example.java").write_text(example)
    assert run_beside_cluster(command, tmp_path) == expected


def test_maven_version_is_that_of_the_workspace():
    [version] = re.findall(r'^version = "(.*)"', (REPOSITORY / "Cargo.toml").read_text(), re.MULTILINE)
    assert f"\n  <version>{version}</version>" in (REPOSITORY / "clients/java/pom.xml").read_text()


@pytest.mark.parametrize("package", ["attestlog-client", "attestlog-python", "attestlog-java"])
def test_client_links_no_code_of_the_nodes(package):
    arguments = [
        "tree",
        "--locked",
        "--edges=normal,no-proc-macro",
        "--prefix=none",
        "--format={p} {f}",
        "--package",
        package,
    ]
    tree = run_command("cargo", *arguments, directory=REPOSITORY)
    assert re.findall(r"^(?:attestlog-config|csv|reed-solomon|clap|toml)\S*", tree, re.MULTILINE) == []
    # Tokio would then use process-wide locks, which a child of `fork` could inherit while they are held.
    assert re.findall(r"^tokio .*parking_lot", tree, re.MULTILINE) == []
