import pytest
from client_cluster import cluster
from drivers import LANGUAGES, Driver
from mock_server import start_server

__all__ = ["cluster", "driver", "start_server"]


@pytest.fixture(scope="module", params=LANGUAGES)
def driver(request):
    driver = Driver(request.param)
    yield driver
    driver.kill_process()


@pytest.fixture
def connect(driver, cluster):
    """Returns a function that creates a client of `cluster`, by default of its gateway."""

    def connect(*gateways, nodes=(), driver=driver, is_signing=False, **options):
        seed = (cluster.directory / "client/operator.key").read_text().strip()
        signer = f"{cluster.operator.index}:{seed}" if is_signing else ""
        gateways = gateways if gateways or nodes else [cluster.urls["gateway"]]
        tokens = (cluster.token, cluster.read_token)
        return driver.create_client(
            *gateways, nodes=nodes, genesis=cluster.client_genesis, tokens=tokens, signer=signer, **options
        )

    return connect
