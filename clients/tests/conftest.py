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
