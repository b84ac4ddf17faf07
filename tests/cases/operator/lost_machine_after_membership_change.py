"""A node whose machine is lost must rejoin with `node.key`, the files of `shared.tar` and `init-node --replacement`.

Trigger: the node has had a new key, or joined after the genesis. `--control` replaces an unchanged genesis node.
"""

import shutil
import subprocess

from case_support import IS_CONTROL, poll_until, run_case
from operator_support import start_cluster


def find_faults():
    faults = []
    with start_cluster() as cluster:
        cluster.run_command("cluster", "rekey", "verifier-1")
        cluster.run_command("cluster", "add", "--role=verifier", "--count=3")
        cluster.read_topology()
        for name in ["verifier-0"] if IS_CONTROL else ["verifier-1", "verifier-4"]:
            cluster.stop_nodes([name])
            directory = cluster.root / name
            (directory / "nodes" / name).mkdir(parents=True)
            for path in ["genesis.json", "addresses.toml", "tokens.toml", f"nodes/{name}/node.key"]:
                shutil.copy2(cluster.path / path, directory / path)
            result = cluster.run_command("init-node", "--replacement", "--name", name, directory=directory, check=False)
            if result.returncode != 0:
                faults.append(result.stderr.strip())
                continue
            node = subprocess.Popen(
                [cluster.binary, "node", "--name", name, "--dir", directory], stderr=subprocess.DEVNULL
            )
            try:
                if not poll_until(lambda: cluster.get_status(name).get("voting"), 40):
                    faults.append(f"{name} does not vote within 40 s")
            finally:
                node.kill()
                node.wait()
    return faults


if __name__ == "__main__":
    run_case(find_faults)
