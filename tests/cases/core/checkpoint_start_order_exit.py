"""Nodes may start in any order, also one that missed an epoch and has received the published checkpoint.

An observer is down during a change of stakes, and starts first after a stop of the whole cluster. With `--control` it
has no `checkpoint` file.
"""

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from core_support import create_cluster

OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1) as cluster:
        cluster.start_servers(*cluster.servers)
        cluster.wait_for_ready(*cluster.servers)
        cluster.stop_processes(OBSERVER)
        proposal_path, approval_path = cluster.directory / "proposal.json", cluster.directory / "approval.json"
        cluster.run_command(
            "epoch", "propose", *(f"--stake={name}=2" for name in cluster.verifiers), "--output", proposal_path
        )
        cluster.run_command("epoch", "approve", proposal_path, "--output", approval_path)
        cluster.run_command("epoch", "submit", proposal_path, approval_path)
        wait_until(lambda: cluster.get_status("verifier-0").get("epoch") == 1, 60, "verifier-0 enters epoch 1")
        if not IS_CONTROL:
            (cluster.directory / OBSERVER / "checkpoint").write_text(cluster.get_status("verifier-0")["checkpoint"])
        cluster.stop_processes(*cluster.processes)

        cluster.start_servers(OBSERVER)
        process = cluster.processes[OBSERVER]
        if poll_until(lambda: process.poll() is not None, 5):
            return [
                f"{OBSERVER} exited with status {process.returncode}: {cluster.read_log(OBSERVER).splitlines()[-1]}"
            ]
        cluster.start_servers(*cluster.verifiers, *cluster.sequencers)
        cluster.wait_for_ready(OBSERVER)
        return []


if __name__ == "__main__":
    run_case(find_faults)
