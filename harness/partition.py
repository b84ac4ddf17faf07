"""Partitions a local cluster with a TCP proxy for each pair of nodes.

A cut link delivers nothing but stays open, so nodes must find the fault by their own timeouts. The proxies are Python
threads: use them with small clusters and low rates.
"""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.cluster import LOOPBACK, Cluster

Link = tuple[str, str]


class ProxyNetwork:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        # Pairs of sender and receiver.
        self.cut_links: set[Link] = set()

    @contextlib.contextmanager
    def route_peers(self) -> Iterator[None]:
        """Restarts the cluster behind the proxies, and again afterwards without them."""
        with contextlib.ExitStack() as cleanup:
            self.cluster.run_command("cluster", "down")
            cleanup.callback(self.cluster.run_command, "cluster", "up")
            directories = [self.create_node_directory(name, cleanup) for name in self.cluster.node_names]
            cleanup.callback(self.cluster.run_command, "cluster", "down")
            for name, directory in zip(self.cluster.node_names, directories, strict=True):
                Cluster(directory, self.cluster.binary).run_command("cluster", "start", name)
            self.cluster.run_command("cluster", "up")
            yield

    def create_node_directory(self, name: str, cleanup: contextlib.ExitStack) -> Path:
        """Returns a cluster directory whose addresses lead `name` to its proxies."""
        proxy_addresses = {
            addresses["peer"]: self.start_proxy((name, peer), addresses["peer"], cleanup)
            for peer, addresses in self.cluster.addresses["nodes"].items()
            if peer != name
        }
        return self.cluster.create_linked_directory(proxy_addresses, cleanup)

    def start_proxy(self, link: Link, address: str, cleanup: contextlib.ExitStack) -> str:
        """Returns the address of a proxy for the local `address`."""
        listener = cleanup.enter_context(socket.create_server((LOOPBACK, 0)))
        start_thread(self.accept_connections, listener, link, int(address.split(":")[1]))
        return f"{LOOPBACK}:{listener.getsockname()[1]}"

    def wait_for_link(self, link: Link) -> None:
        while link in self.cut_links:
            time.sleep(0.01)

    def accept_connections(self, listener: socket.socket, link: Link, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                start_thread(self.relay_connection, listener.accept()[0], link, port)

    def relay_connection(self, inbound: socket.socket, link: Link, port: int) -> None:
        with contextlib.suppress(OSError), inbound, socket.create_connection((LOOPBACK, port)) as outbound:
            reverse = start_thread(self.forward_bytes, outbound, inbound, link[::-1])
            self.forward_bytes(inbound, outbound, link)
            reverse.join()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, link: Link) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65_536):
                self.wait_for_link(link)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def start_thread(target: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread
