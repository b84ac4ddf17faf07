"""Partitions a local cluster with a TCP proxy in front of every peer port.

A cut link delivers nothing but stays open, so nodes must find the fault by their own timeouts. The proxies are Python
threads: use them with small clusters and low rates.
"""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.cluster import Cluster

LOOPBACK = "127.0.0.1"
Link = tuple[str, str]


def find_socket_owner(local_port: int, remote_port: int, pids: dict[str, int]) -> str | None:
    """Returns the name of the process that holds a loopback connection."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ports = (f"{local_port:04X}", f"{remote_port:04X}")
    targets = {f"socket:[{row[9]}]" for row in rows if (row[1][-4:], row[2][-4:]) == ports}
    for name, pid in pids.items():
        for path in Path(f"/proc/{pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if os.readlink(path) in targets:
                    return name
    return None


class ProxyNetwork:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        # Pairs of sender and receiver.
        self.cut_links: set[Link] = set()

    @contextlib.contextmanager
    def route_peers(self) -> Iterator[None]:
        """Restarts the cluster with `addresses.toml` pointing at the proxies, and again afterwards without them."""
        cluster = self.cluster
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(cluster.run_command, "cluster", "up")
            cluster.run_command("cluster", "down")
            addresses_path = cluster.directory / "addresses.toml"
            addresses_text = addresses_path.read_text()
            cleanup.callback(addresses_path.write_text, addresses_text)
            for name, addresses in cluster.addresses["nodes"].items():
                listener = cleanup.enter_context(socket.create_server((LOOPBACK, 0)))
                start_thread(self.accept_connections, listener, name, int(addresses["peer"].rpartition(":")[2]))
                proxy_address = f"{LOOPBACK}:{listener.getsockname()[1]}"
                addresses_text = addresses_text.replace(f'"{addresses["peer"]}"', f'"{proxy_address}"')
                settings_path = cluster.directory / "nodes" / name / "node.toml"
                settings_text = settings_path.read_text()
                cleanup.callback(settings_path.write_text, settings_text)
                settings_path.write_text(f'listen.peer = "{addresses["peer"]}"\n{settings_text}')
            addresses_path.write_text(addresses_text)
            cleanup.callback(cluster.run_command, "cluster", "down")
            cluster.run_command("cluster", "up")
            yield

    def accept_connections(self, listener: socket.socket, name: str, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                start_thread(self.relay_connection, listener.accept()[0], name, port)

    def relay_connection(self, inbound: socket.socket, name: str, port: int) -> None:
        with contextlib.suppress(OSError), inbound:
            dialer = find_socket_owner(inbound.getpeername()[1], inbound.getsockname()[1], self.cluster.get_pids())
            if dialer is None:
                return
            with socket.create_connection((LOOPBACK, port)) as outbound:
                reverse = start_thread(self.forward_bytes, outbound, inbound, (name, dialer))
                self.forward_bytes(inbound, outbound, (dialer, name))
                reverse.join()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, link: Link) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65_536):
                while link in self.cut_links:
                    time.sleep(0.01)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def start_thread(target: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread
