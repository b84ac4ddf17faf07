"""What only the Java package does. The cases are in java/JavaCases.java."""

import os
import subprocess

from attestlog import Kind, Result
from client_cluster import get_example_variables
from drivers import SOURCE_DIRECTORY, build_java_command


def test_java_cases(cluster):
    command = build_java_command(SOURCE_DIRECTORY / "java/JavaCases.java")
    environment = os.environ | get_example_variables(cluster)
    output = subprocess.check_output(command, cwd=cluster.working_directory, env=environment, text=True)
    # Another test compares those of Python with the native library's.
    assert output.splitlines() == [f"[{', '.join(item.name for item in items)}]" for items in (Kind, Result)]
