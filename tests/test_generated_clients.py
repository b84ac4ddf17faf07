"""Clients that public generators make from `/openapi.json` are exact for ids and amounts above 2^53."""

import importlib.util
import json
import shutil
import subprocess
import sys

import pytest
from environment import REPOSITORY, report_missing_file, require_program
from local_cluster import start_cluster
from operation_requests import open_wallet

from harness.cluster import GATEWAY

SOURCE_DIRECTORY = REPOSITORY / "tests" / "generated_clients"
ISSUER = "900"
AMOUNT = 2**53 + 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=1", "--verifiers=1", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("generated"), *options) as cluster:
        cluster.run_command("open-account", ISSUER, "--currency=XTS", "--issuer")
        yield cluster


def run_program(directory, *command):
    result = subprocess.run(list(map(str, command)), cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def generate_typescript_client(directory):
    node, modules = require_program("node", "nodejs"), SOURCE_DIRECTORY / "node_modules"
    if not modules.exists():
        report_missing_file(f"{modules} (from `npm ci`)", "npm")
    (directory / "node_modules").symlink_to(modules)
    run_program(directory, modules / ".bin/openapi-typescript", "openapi.json", "--output", "schema.d.ts")
    run_program(directory, modules / ".bin/tsc", "--strict", "--module", "nodenext", "--target", "es2022", "wallet.ts")
    return node, "wallet.js"


def generate_python_client(directory):
    if not importlib.util.find_spec("openapi_python_client"):
        report_missing_file("openapi-python-client (from requirements-dev.txt)", "python3-venv")
    (directory / "config.json").write_text('{"post_hooks": []}')
    options = ["--path=openapi.json", "--config=config.json", "--meta=none", "--output-path=generated_client"]
    run_program(directory, sys.executable, "-m", "openapi_python_client", "generate", *options, "--fail-on-warning")
    return sys.executable, "wallet.py"


@pytest.mark.parametrize("generate_client", [generate_typescript_client, generate_python_client])
def test_generated_client_pays_holds_and_reads(cluster, tmp_path, generate_client):
    shutil.copytree(SOURCE_DIRECTORY, tmp_path, dirs_exist_ok=True, ignore=shutil.ignore_patterns("node_modules"))
    (tmp_path / "openapi.json").write_bytes(cluster.send_raw_request(GATEWAY, "/openapi.json")[2])
    command = generate_client(tmp_path)
    payer, payee = open_wallet(cluster, ISSUER, 5 * AMOUNT), open_wallet(cluster, ISSUER)

    output = run_program(tmp_path, *command, cluster.urls[GATEWAY], cluster.token, payer, payee, AMOUNT)

    assert json.loads(output) == {
        "payment": "committed",
        "hold": [payer, payee, str(AMOUNT)],
        "account": [payer, str(4 * AMOUNT), str(AMOUNT), str(3 * AMOUNT)],
        "captured": str(AMOUNT),
        "statement": [payee, str(2 * AMOUNT)],
    }
