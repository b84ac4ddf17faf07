"""Runs the `sh` blocks of each guide in one shell, and checks each `output` block against the block before it."""

import os
import re
import subprocess

import pytest
from environment import REPOSITORY, get_binary_path, require_program
from local_cluster import start_cluster

GUIDE_DIRECTORY = REPOSITORY / "docs" / "guides"
BLOCK_PATTERN = re.compile(r"^```sh\n(.*?)^```\n(?:\n```output\n(.*?)^```\n)?", re.MULTILINE | re.DOTALL)
SETUP_PATTERN = re.compile(r"^attestlog cluster up --dir cluster (.*)$", re.MULTILINE)
SEPARATOR = "--- end of block ---"


@pytest.mark.parametrize("team", ["backend", "recipes", "fraud", "audit", "settlement"])
def test_guide_commands_give_the_documented_output(team, tmp_path, request):
    text = (GUIDE_DIRECTORY / f"{team}.md").read_text()
    blocks = BLOCK_PATTERN.findall(text)
    assert sum(bool(output) for _, output in blocks) == text.count("```output") > 0
    for name in set(re.findall(r"\b(?:curl|jq)\b", text)):
        require_program(name, name)
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin" / "attestlog").symlink_to(get_binary_path())
    environment = os.environ | {"PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}"}
    if "ATTESTLOG_DATABASE" in text:
        environment["ATTESTLOG_DATABASE"] = request.getfixturevalue("postgres_server").url
    script = "".join(f"{commands}echo '{SEPARATOR}'\n" for commands, _ in blocks)

    with start_cluster(tmp_path, *SETUP_PATTERN.search(text)[1].split()):
        command = ["bash", "-euxo", "pipefail", "-c", script]
        result = subprocess.run(command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True)

    assert result.returncode == 0, result.stdout
    for (commands, expected), output in zip(blocks, result.stdout.split(SEPARATOR)[:-1], strict=True):
        for line in expected.splitlines():
            assert re.search(rf"(^|\s){re.escape(line)}(\s|$)", output), f"{commands}printed:\n{output}"
