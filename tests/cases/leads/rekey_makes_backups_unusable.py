"""A backup must restore the cluster with the keys that docs/membership.md says to keep.

Two of four verifiers are rekeyed after the backup, and only their new keys remain. Then every disk is lost.
`--control` takes the backup after the change.
"""

import re

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from leads_support import create_cluster


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        cluster.commit_transfer()
        cluster.run_command("backup", "verifier-0", "--output=before")
        changes = []
        for name in cluster.verifiers[2:]:
            output = cluster.run_command("keygen", "--next", f"--name={name}").stdout
            changes.append(f"--rekey={name}={re.search('[0-9a-f]{64}', output)[0]}")
        cluster.change_epoch(*changes)
        wait_until(lambda: not list(cluster.directory.rglob("next.key")), 40, "the replacement of node.key")
        cluster.run_command("backup", "verifier-0", "--output=after")
        cluster.stop_all()
        print("files of verifier-3:", sorted(path.name for path in (cluster.directory / "nodes/verifier-3").iterdir()))
        if not IS_CONTROL:  # Only a backup of an earlier epoch needs this step.
            for path in [*cluster.directory.rglob("epochs.bin"), *cluster.directory.glob("checkpoint")]:
                path.unlink()
        try:
            cluster.restore_nodes(cluster.nodes, "after" if IS_CONTROL else "before")
        except RuntimeError as error:
            print(error)
        for name in [*cluster.nodes, "gateway"]:
            cluster.start_process(name)
        if poll_until(lambda: cluster.is_ready("gateway"), 20):
            return []
        print("verifier-0:", cluster.get_status("verifier-0").get("problem"))
        return [f"the log does not resume; verifier-3: {cluster.read_log('verifier-3').splitlines()[-1][-220:]}"]


if __name__ == "__main__":
    run_case(find_faults)
