"""The blocking client under eventlet's monkey patching."""

import subprocess
import sys

from client_cluster import get_example_variables
from drivers import get_python_environment

PROGRAM = """
import eventlet
eventlet.monkey_patch()
import os, sys
from attestlog import Client, Genesis, Status, create_transfer
urls, token, events = [os.environ["GATEWAY_URL"]], os.environ["GATEWAY_TOKEN"], []
client = Client(Genesis.load_file(sys.argv[1]), gateway_urls=urls, gateway_token=token)

def submit_payment(_):
    events.append("start")
    outcome = client.submit_operation(create_transfer(1, 2, 1))
    events.append("end")
    return outcome.status

assert list(eventlet.GreenPool().imap(submit_payment, range(50))) == [Status.COMMITTED] * 50
assert events[:2] == ["start"] * 2, "a call blocked the other green threads"
"""


def test_green_threads_pay_concurrently(cluster):
    command = [sys.executable, "-c", PROGRAM, cluster.directory / "genesis.json"]
    subprocess.run(command, env=get_python_environment() | get_example_variables(cluster), check=True)
