"""A running joining node must follow a second proposal after the first was cancelled.

Trigger: the first proposal adds verifier-4 and verifier-5, and the second only verifier-5, whose id thus changes.
With `--control` the first lists them in the other order, so the id stays.
"""

import shutil
import subprocess

from case_support import BASE_PORT, IS_CONTROL, run_case
from operator_support import start_cluster

ABSENT_NODE, JOINING_NODE = "verifier-4", "verifier-5"


def create_machine(cluster, name, port):
    """Returns the `--add` option of the node."""
    directory = cluster.root / name
    public_key = cluster.run_command("keygen", "--name", name, directory=directory).stdout.strip()
    for file_name in ["genesis.json", "addresses.toml", "tokens.toml"]:
        shutil.copy(cluster.path / file_name, directory)
    cluster.urls[name] = f"http://127.0.0.1:{port + 2}"
    return f"--add=name={name},role=verifier,public_key={public_key},address=127.0.0.1:{port}"


def approve_additions(cluster, options):
    """`options` maps each new node to its `--add` option. Returns the arguments of `epoch submit`."""
    cluster.run_command("epoch", "propose", *options.values(), "--output=proposal.json")
    cluster.run_command("epoch", "approve", "proposal.json", "--output=approval.json")
    for name in options:
        cluster.run_command("epoch", "approve", "proposal.json", f"--output={name}.json", directory=cluster.root / name)
    return ["epoch", "submit", "proposal.json", "approval.json", *(f"{name}.json" for name in options)]


def find_faults():
    with start_cluster("--stakes=3,2,2,2") as cluster:
        names = [JOINING_NODE, ABSENT_NODE] if IS_CONTROL else [ABSENT_NODE, JOINING_NODE]
        options = {name: create_machine(cluster, name, BASE_PORT + 30 + 3 * index) for index, name in enumerate(names)}
        cluster.run_command(*approve_additions(cluster, options), "--no-wait")
        directory, log_path = cluster.root / JOINING_NODE, cluster.root / "joining.log"
        cluster.run_command("init-node", "--name", JOINING_NODE, directory=directory)
        with log_path.open("w") as log:
            process = subprocess.Popen([cluster.binary, "node", "--name", JOINING_NODE, "--dir", directory], stderr=log)
        try:
            cluster.wait_until_ready([JOINING_NODE])
            cluster.run_command("epoch", "cancel")
            arguments = approve_additions(cluster, {JOINING_NODE: options[JOINING_NODE]})
            result = cluster.run_command(*arguments, "--timeout=20s", check=False)
            faults = ["the change is not activated within 20 s"] if result.returncode else []
            if process.poll() is not None:
                faults.append(
                    f"{JOINING_NODE} exited with {process.returncode}: {log_path.read_text().splitlines()[-1]}"
                )
            return faults
        finally:
            process.kill()
            process.wait()


if __name__ == "__main__":
    run_case(find_faults)
