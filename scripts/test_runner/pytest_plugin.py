"""Divides pytest's tests into jobs, and runs the one that --job names.

Tests of one file that use a fixture of more than function scope, or have the marker `single_job`, are one job.
So are the parameters of one function, unless it uses `tmp_path`, as a test with its own cluster does.
"""

import json
import os
from collections import Counter, defaultdict
from pathlib import Path

import pytest

from .runner import TEMPORARY_DIRECTORY_NAME

JOBS_FILE_NAME = "jobs.json"
OUTCOMES_FILE_NAME = "outcomes.json"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--job", help="run only the tests of this job")


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config: pytest.Config) -> None:
    config.option.basetemp = Path(os.environ["JOB_DIRECTORY"], TEMPORARY_DIRECTORY_NAME)


def get_job_name(item: pytest.Item) -> str:
    assert isinstance(item, pytest.Function), item
    definitions = item._fixtureinfo.name2fixturedefs
    has_shared_fixture = any(
        definition.scope != "function" and name != "tmp_path_factory"
        for name in definitions
        for definition in definitions[name]
    )
    if has_shared_fixture or item.get_closest_marker("single_job"):
        return item.nodeid.partition("::")[0]
    return item.nodeid if "tmp_path" in definitions else item.nodeid.partition("[")[0]


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if job_name := config.getoption("job"):
        items[:] = [item for item in items if get_job_name(item) == job_name]
    else:
        sensitive_names = {get_job_name(item) for item in items if item.get_closest_marker("latency_sensitive")}
        jobs = {name: (count, name in sensitive_names) for name, count in Counter(map(get_job_name, items)).items()}
        Path(os.environ["JOB_DIRECTORY"], JOBS_FILE_NAME).write_text(json.dumps(jobs))


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    test_ids = defaultdict(set)
    for outcome in ("passed", "skipped", "xfailed", "xpassed", "failed", "error"):
        for report in terminalreporter.stats.get(outcome, []):
            test_ids["failed" if outcome == "error" else outcome].add(report.nodeid)
    outcomes = {outcome: len(ids) for outcome, ids in test_ids.items()}
    Path(os.environ["JOB_DIRECTORY"], OUTCOMES_FILE_NAME).write_text(json.dumps(outcomes))
