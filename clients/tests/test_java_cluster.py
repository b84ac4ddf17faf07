"""What only the Java package does. The cases are in java/JavaCases.java."""

import os
import subprocess
import zipfile

import pytest
from attestlog import Kind, Result
from client_cluster import get_example_variables
from drivers import BUILD_DIRECTORY, SOURCE_DIRECTORY, build_java_command


def test_java_cases(cluster):
    command = build_java_command(SOURCE_DIRECTORY / "java/JavaCases.java")
    environment = os.environ | get_example_variables(cluster)
    output = subprocess.check_output(command, cwd=cluster.working_directory, env=environment, text=True)
    # Another test compares those of Python with the native library's.
    assert output.splitlines() == [f"[{', '.join(item.name for item in items)}]" for items in (Kind, Result)]


def run_relocated_package(tmp_path):
    jar_path, source_path = tmp_path / "shaded.jar", tmp_path / "Main.java"
    with zipfile.ZipFile(BUILD_DIRECTORY / "attestlog.jar") as jar, zipfile.ZipFile(jar_path, "w") as shaded_jar:
        # A name of the same length keeps the class files valid.
        for name in filter(lambda name: name.startswith("io/attestlog/"), jar.namelist()):
            content = jar.read(name).replace(b"io/attestlog", b"my/attestlog").replace(b"io.attestlog", b"my.attestlog")
            shaded_jar.writestr(name.replace("io/", "my/", 1), content)
        for name in filter(lambda name: name.startswith("native/"), jar.namelist()):
            shaded_jar.writestr(name, jar.read(name))
    source_path.write_text(
        "class Main { public static void main(String[] a) { my.attestlog.Operation.generateId(); } }"
    )
    return subprocess.run(build_java_command(source_path, jar_path), capture_output=True, text=True)


def test_relocated_package_names_the_cause(tmp_path):
    assert "io.attestlog is relocated to my.attestlog" in run_relocated_package(tmp_path).stderr


@pytest.mark.xfail(raises=AssertionError, reason="known issue")
def test_relocated_package_finds_its_native_methods(tmp_path):
    assert "UnsatisfiedLinkError" not in run_relocated_package(tmp_path).stderr


@pytest.mark.xfail(raises=AssertionError, reason="known issue")
def test_discarded_class_loaders_leave_at_most_one_mapped_library():
    command = build_java_command(SOURCE_DIRECTORY / "java/DiscardedLoaders.java")
    assert int(subprocess.check_output(command, text=True)) <= 1
