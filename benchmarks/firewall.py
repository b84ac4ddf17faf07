"""Partitions the nodes of a measurement with nftables, which needs root."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from .plan import PORTS_PER_NODE, Node

TABLE = "ip attestlog_benchmark"


def format_rules(cut_nodes: list[Node], nodes: list[Node], host: str) -> str:
    """Each side drops what arrives from the other, so a sender sees no error. Only the ports of `nodes` match."""
    cut_hosts = {node.host for node in cut_nodes}
    addresses = ", ".join(sorted(map(socket.gethostbyname, cut_hosts)))
    source = f"iif != lo ip saddr {'!= ' if host in cut_hosts else ''}{{ {addresses} }}"
    ports = f"{nodes[0].port}-{nodes[-1].port + PORTS_PER_NODE - 1}"
    rules = [f"{source} tcp {field} {ports} drop" for field in ("sport", "dport")]
    return "\n".join([f"table {TABLE} {{ chain input {{", "type filter hook input priority 0", *rules, "}", "}", ""])


@contextmanager
def drop_packets(cut_nodes: list[Node], nodes: list[Node], host: str) -> Iterator[None]:
    """The machines of `cut_nodes` still reach each other."""
    subprocess.run(["nft", "--file", "-"], input=format_rules(cut_nodes, nodes, host), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", *TABLE.split()], check=True)
