"""The feed must wait out an outage in which a node restarts with its previous key. `--control` changes no key."""

import shutil
import subprocess

from case_support import BINARY, IS_CONTROL, run_case, wait_until
from record_support import create_cluster

REKEYED_VERIFIER = "verifier-3"
SHARED_NAMES = ("genesis.json", "genesis-accounts.bin", "addresses.toml", "tokens.toml")


def start_command(cluster, name, *arguments, directory=None):
    with open(cluster.directory / f"{name}.log", "ab") as log_file:
        command = [BINARY, *arguments, "--dir", directory or cluster.directory]
        cluster.processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log_file)
    return cluster.processes[name]


def run_scenario(cluster):
    # The verifier restarts from this directory, which lacks the epoch proof.
    host_directory = cluster.directory / "host"
    host_directory.mkdir()
    for name in SHARED_NAMES:
        (host_directory / name).symlink_to(cluster.directory / name)
    public_key = cluster.run_command("keygen", "--next", "--name", REKEYED_VERIFIER).stdout.strip()
    shutil.copytree(cluster.directory / "nodes" / REKEYED_VERIFIER, host_directory / "nodes" / REKEYED_VERIFIER)
    cluster.start_processes(cluster.nodes)
    cluster.wait_for_ready(cluster.nodes)

    change = "--limit=max_holds=1000" if IS_CONTROL else f"--rekey={REKEYED_VERIFIER}={public_key}"
    proposal_path, approval_path = cluster.directory / "proposal.json", cluster.directory / "approval.json"
    cluster.run_command("epoch", "propose", change, "--output", proposal_path)
    cluster.run_command("epoch", "approve", proposal_path, "--output", approval_path)
    cluster.run_command("epoch", "submit", proposal_path, approval_path)
    wait_until(lambda: (cluster.directory / "epochs.bin").exists(), 60, "the epoch proof is stored")
    feed = start_command(cluster, "feed", "feed", "--report-lag=1ms")
    wait_until(lambda: "lag_p50_ms" in (cluster.directory / "feed.log").read_text(), 60, "the feed follows the log")
    if feed.poll() is not None:
        raise RuntimeError("the feed exited before the outage")

    cluster.kill_processes(cluster.nodes)
    start_command(cluster, REKEYED_VERIFIER, "node", "--name", REKEYED_VERIFIER, directory=host_directory)
    try:
        feed.wait(timeout=15)
    except subprocess.TimeoutExpired:
        return []
    last_line = (cluster.directory / "feed.log").read_text().splitlines()[-1]
    return [f"the feed exited with status {feed.returncode}: {last_line}"]


def find_faults():
    with create_cluster() as cluster:
        try:
            return run_scenario(cluster)
        finally:
            cluster.kill_processes(["feed"])


if __name__ == "__main__":
    run_case(find_faults)
