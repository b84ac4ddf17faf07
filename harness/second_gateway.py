"""Runs a second gateway on the recorder's host, as a site with a load balancer does."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.cluster import GATEWAY, LOOPBACK, SECOND_GATEWAY, Cluster, HarnessError, wait_until


@contextmanager
def run_second_gateway(cluster: Cluster, log_path: Path) -> Iterator[None]:
    """While the context lasts, `cluster` reaches the process as `SECOND_GATEWAY`. It gets no faults."""
    with ExitStack() as cleanup:
        # The kernel assigns no other socket a bound port. The gateway can bind it too, because this one never listens.
        reservation = cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((LOOPBACK, 0))
        address = f"{LOOPBACK}:{reservation.getsockname()[1]}"
        directory = cluster.create_linked_directory({cluster.get_http_address(GATEWAY): address}, cleanup)
        command = Cluster(directory, cluster.binary).build_command("gateway")
        process = subprocess.Popen(command, stderr=cleanup.enter_context(log_path.open("w")))
        cleanup.callback(process.wait)
        cleanup.callback(process.kill)
        cluster.second_gateway_address = address

        def is_ready() -> bool:
            if process.poll() is not None:
                raise HarnessError(f"the second gateway exited with {process.returncode}; see {log_path}")
            return bool(cluster.get_status(SECOND_GATEWAY).get("ready"))

        wait_until(is_ready, "the second gateway is ready")
        yield
        is_ready()
