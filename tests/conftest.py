import os
import tempfile
from pathlib import Path

import pytest
from environment import reserve_ports
from faulty_cluster import FaultyCluster
from local_cluster import LocalCluster
from postgres_server import PostgresServer
from s3_server import S3Server


@pytest.fixture
def start_local_cluster(tmp_path):
    """Returns a function that starts 2 sequencers, 4 verifiers and an observer, with more `cluster up` options."""
    with LocalCluster(tmp_path) as cluster:
        yield lambda *options: cluster.start_nodes("--sequencers=2", "--verifiers=4", "--observers=1", *options)


@pytest.fixture
def postgres_server():
    # Another user runs the server, and cannot enter pytest's temporary directories.
    with tempfile.TemporaryDirectory() as directory, reserve_ports() as port:
        server = PostgresServer(Path(directory), port)
        server.start_server()
        yield server
        server.crash_server()


@pytest.fixture
def s3_server(tmp_path, monkeypatch):
    """The processes that the test starts get the credentials of a writer, and no other `AWS_*` variable."""
    with S3Server(tmp_path / "s3") as server:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in server.get_environment().items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture
def faulty_cluster(tmp_path):
    with FaultyCluster(tmp_path) as cluster:
        yield cluster
