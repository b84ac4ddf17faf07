"""A real cluster for the tests of one file."""

from contextlib import contextmanager

import pytest
from attestlog import Client, Genesis, Signer
from local_cluster import SMALL_CLUSTER_OPTIONS, start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_client_cluster(tmp_path_factory.mktemp("clients")) as cluster:
        yield cluster


@contextmanager
def start_client_cluster(working_directory):
    with start_cluster(working_directory, *SMALL_CLUSTER_OPTIONS) as cluster:
        cluster.client_genesis = Genesis.load_file(cluster.directory / "genesis.json")
        cluster.operator = Signer.load_file(cluster.client_genesis, cluster.directory / "client/operator.key")
        cluster.read_token = cluster.run_command("token", "create", "reader", "--scopes=read").strip()
        cluster.node_urls = [url for name, url in cluster.urls.items() if name != "gateway"]
        yield cluster


def create_client(cluster, client_type=Client, **options):
    defaults = {"gateway_urls": [cluster.urls["gateway"]], "node_urls": cluster.node_urls, "timeout": 120}
    tokens = {"gateway_token": cluster.token, "node_token": cluster.read_token}
    return client_type(cluster.client_genesis, **defaults | tokens | options)


def get_example_variables(cluster):
    """Returns the environment variables of the guides' examples."""
    urls = {"GATEWAY_URL": cluster.urls["gateway"], "NODE_URLS": " ".join(cluster.node_urls)}
    return urls | {"GATEWAY_TOKEN": cluster.token, "NODE_TOKEN": cluster.read_token}
