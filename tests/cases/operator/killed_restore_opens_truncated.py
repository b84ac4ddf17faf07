"""The copy of a killed `restore` must not open, so that no cluster continues from a part of its backup.

Trigger: `restore` gets SIGKILL at its second rename (by strace). `--control` lets it finish.
"""

import subprocess

from case_support import IS_CONTROL, run_case, wait_until
from operator_support import start_cluster

REQUIREMENTS = ["strace"]


def find_faults():
    with start_cluster() as cluster:
        wait_until(lambda: list(cluster.path.glob("data/observer-0/segments/*.segment")), 40, "no segment is sealed")
        payment = cluster.submit_transfer(500)
        backup = cluster.run_json_command("backup", "observer-0", "--output=backup")
        cluster.run_command("cluster", "down")
        cluster.wipe_nodes(cluster.list_nodes())
        injection = (
            []
            if IS_CONTROL
            else ["strace", "-f", "-o", "/dev/null", "-e", "inject=rename,renameat,renameat2:signal=KILL:when=2"]
        )
        restore = subprocess.run(
            [*injection, cluster.binary, "restore", "observer-0", "--input=backup", "--dir", cluster.path],
            cwd=cluster.root,
        )
        assert (restore.returncode == 0) == IS_CONTROL
        if cluster.run_command("cluster", "start", "observer-0", check=IS_CONTROL).returncode != 0:
            summary = cluster.run_json_command("restore", "observer-0", "--input=backup")
            return [] if summary == backup else [f"the repeated restore gives {summary}, expected {backup}"]
        cluster.start_nodes(cluster.list_nodes("sequencer"))
        for name in cluster.list_nodes("verifier"):
            report = cluster.run_json_command(
                "recover", name, "--accept-risk", "--without", ",".join(cluster.list_nodes("verifier"))
            )
        cluster.start_nodes([*cluster.list_nodes("verifier"), "gateway"])
        wait_until(lambda: cluster.can_commit(1), 40, "the log does not resume")
        status = cluster.send_request("gateway", f"/v1/transfers/{payment['id']}")[1].get("status")
        if status != "committed" and report["height"] > 0:
            return [
                f"the partial copy opened, and the log resumed at height {report['height']} of {backup['height']}; "
                f"a payment of the backup is now {status}"
            ]
    return []


if __name__ == "__main__":
    run_case(find_faults)
