"""A log whose epochs commit 4fc387a activated, under its weaker rule, still replays and continues.

The archive was written like those of `stored_release.py`. Epoch 1 adds an observer that never started, which today's
rule would refuse. Epoch 2 removes it. Each epoch pays 100, and `proofs/` has its receipt and a statement.
"""

import itertools
import subprocess

from local_cluster import LocalCluster
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, unpack_release


def check_audits(cluster, epoch, checkpoint_epoch):
    for name in NODE_NAMES:
        audit = cluster.run_json("audit", "--node", name, "--replay")
        assert audit["valid"] and audit["replayed"] and audit["epoch"] == epoch, audit
        assert audit["checkpoint"].startswith(f"{checkpoint_epoch}:"), audit


def verify_proofs(cluster, *options):
    for kind, epoch in itertools.product(["receipt", "statement"], range(3)):
        path = cluster.directory / "proofs" / f"{kind}-{epoch}.json"
        command = [cluster.binary, "verify", kind, path, "--genesis", cluster.directory / "genesis.json", *options]
        yield subprocess.run(command, capture_output=True, text=True)


def test_stored_activations_replay_and_their_proofs_verify(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / "4fc387a-epochs.tar.xz")
        check_audits(cluster, epoch=2, checkpoint_epoch=0)
        cluster.start_nodes()
        checkpoint = cluster.run_json("epoch", "status")["checkpoint"]
        assert [result.returncode for result in verify_proofs(cluster, f"--checkpoint={checkpoint}")] == [0] * 6
        assert cluster.run_json("balance", "254700000002")["balance"] == "300"
        cluster.run_command("cluster", "set-stake", "verifier-0", "2")
        cluster.run_command("compare")
        cluster.run_command("cluster", "down")
        check_audits(cluster, epoch=3, checkpoint_epoch=3)

        assert all(result.returncode == 1 and "is unconfirmed" in result.stderr for result in verify_proofs(cluster))
        (cluster.directory / "epochs.bin").unlink()
        assert [result.returncode for result in verify_proofs(cluster)] == [0] * 6
