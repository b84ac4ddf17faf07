"""The removal of the only node that keeps every block must wait, also if the others have not pruned yet.

Every node but the observer has `retention`. `--control` proposes the removal after they have pruned.
"""

from case_support import IS_CONTROL, run_case
from leads_support import create_cluster
from storage_support import FREQUENT_SNAPSHOTS, SHORT_WINDOW_OPTIONS


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        others = cluster.verifiers + cluster.sequencers
        for name in others:
            cluster.write_settings(name, 'retention = "20s"\n' + FREQUENT_SNAPSHOTS)
        cluster.start_all()
        payment = cluster.commit_transfer()
        if IS_CONTROL:
            cluster.wait_until_pruned(others, payment["height"])
        result = cluster.change_epoch("--remove=observer-0", timeout="10s", check=False)
        print("epoch submit:", result.returncode, result.stderr.strip()[-300:])
        cluster.wait_until_pruned(others, payment["height"])
        status, node_status = cluster.get_transfer_status(payment["id"]), cluster.get_status("verifier-0")
        print({key: node_status.get(key) for key in ("epoch", "history_safe", "problems")})
        return (
            []
            if status == "committed"
            else [f"the observer was removed without accept-loss, and a payment is now {status}"]
        )


if __name__ == "__main__":
    run_case(find_faults)
