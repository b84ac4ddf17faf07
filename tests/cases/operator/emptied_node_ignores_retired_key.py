"""After a restore that drops its new key, a node that joined after the genesis must start from an empty disk.

Its machine has no `epochs.bin`, as docs/membership.md says. It starts once with the `next-epoch.json` of the dropped
change, and once without. With `--control` that change raises a limit, and keeps the key.
"""

import shutil
import subprocess

from absent_node_support import restore_other_nodes
from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster

NODE = "observer-0"
SHARED_NAMES = ["genesis.json", "addresses.toml", "tokens.toml"]


def try_empty_machine(cluster, file_names):
    """Returns whether NODE becomes ready in a new cluster directory with `file_names` and its own keys."""
    directory = cluster.root / f"machine-{len(file_names)}"
    shutil.copytree(cluster.path / "nodes" / NODE, directory / "nodes" / NODE)
    for name in file_names:
        shutil.copy(cluster.path / name, directory)
    node = subprocess.Popen([cluster.binary, "node", "--name", NODE, "--dir", directory])
    try:
        return poll_until(lambda: cluster.get_status(NODE).get("ready"), 45)
    finally:
        node.kill()
        node.wait()


def find_faults():
    with start_cluster(observers=0) as cluster:
        cluster.run_command("cluster", "add", "--role=observer")
        cluster.read_topology()
        cluster.run_command("backup", "verifier-0", "--output=backup")
        key = None if IS_CONTROL else cluster.run_command("keygen", "--next", "--name", NODE).stdout.strip()
        change = "--limit=max_holds=9000000" if IS_CONTROL else f"--rekey={NODE}={key}"
        cluster.change_epoch(change, submit_options=["--no-wait"])
        next_key_path = cluster.path / "nodes" / NODE / "next.key"
        wait_until(lambda: cluster.get_status(NODE).get("epoch") == 2 and not next_key_path.exists(), 120, "the change")
        cluster.send_signal(["gateway"])
        cluster.run_command("cluster", "down")
        cluster.wipe_nodes(cluster.list_nodes())
        for path in cluster.path.rglob("epochs.bin"):
            path.unlink()
        restore_other_nodes(cluster, NODE)
        return [
            f"{NODE} does not become ready with {file_names}"
            for file_names in (SHARED_NAMES, [*SHARED_NAMES, "next-epoch.json"])
            if not try_empty_machine(cluster, file_names)
        ]


if __name__ == "__main__":
    run_case(find_faults)
