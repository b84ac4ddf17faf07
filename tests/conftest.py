import tempfile
from pathlib import Path

import pytest
from environment import reserve_ports
from faulty_cluster import FaultyCluster
from local_cluster import LocalCluster
from postgres_server import PostgresServer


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
def faulty_cluster(tmp_path):
    with FaultyCluster(tmp_path) as cluster:
        yield cluster
