"""Checks after a run that the nodes hold one log, and that replaying it gives their state."""

import json
import subprocess
import time
from pathlib import Path
from typing import Any

from .barrier import Barrier
from .servers import Server, Variant

REPLAYING_NODE = "verifier-0"


def read_block_identity(server: Server, height: int, deadline: float) -> str | None:
    """Returns None if the node has not executed `height` by the monotonic `deadline`."""
    while time.monotonic() < deadline:
        if block := json.loads(server.request_text(f"/v1/blocks/{height}?min_height={height}") or "{}"):
            return f"hash {block['hash']} and state root {block['state_root']}"
        time.sleep(0.1)
    return None


def list_disagreements(height: int, identities: dict[str, str | None]) -> list[str]:
    expected = next(filter(None, identities.values()), None)
    return [
        f"{name} has {identity} at height {height}; expected {expected}"
        if identity
        else f"{name} lacks height {height}"
        for name, identity in identities.items()
        if identity is None or identity != expected
    ]


def check_agreement(servers: list[Server], barrier: Barrier, deadline: float) -> list[str]:
    """Compares all nodes at the highest height of any. Returns the errors on the coordinator."""
    heights = barrier.gather_values(max((server.read_status().get("height", 0) for server in servers), default=0))
    height = barrier.broadcast_value(max(heights, default=0))
    machines = barrier.gather_values({it.name: read_block_identity(it, height, deadline) for it in servers})
    return list_disagreements(height, {name: it for identities in machines for name, it in identities.items()})


def replay_log(servers: list[Server], variant: Variant, directory: Path, barrier: Barrier) -> tuple[Any, list[str]]:
    """Runs `audit --replay` on the machine of REPLAYING_NODE. Returns its report and errors on every machine."""
    outcome: tuple[Any, list[str]] | None = None
    if any(server.name == REPLAYING_NODE for server in servers):
        start_time = time.monotonic()
        options = ["--dir", str(directory), "--node", REPLAYING_NODE, "--replay", "--json"]
        result = subprocess.run([str(variant.binary), "audit", *options], capture_output=True, text=True, check=False)
        if result.returncode == 0:
            outcome = json.loads(result.stdout) | {"seconds": time.monotonic() - start_time}, []
        else:
            outcome = None, [f"audit --replay of {REPLAYING_NODE} failed: {result.stderr[-300:]}"]
    report, errors = barrier.broadcast_value(next(filter(None, barrier.gather_values(outcome)), None))
    return report, errors
