"""One flipped bit in the optional `epochs.bin` must not keep a node down, since its log holds the same proofs.

`--control` flips a bit of the proof in the data directory instead.
"""

import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from storage_support import create_cluster, flip_bit

NODE = "verifier-0"
START_COUNT = 3


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        proposal, approval = cluster.root / "proposal.json", cluster.root / "approval.json"
        cluster.run_command("epoch", "propose", "--limit=max_clock_skew_ms=1200", "--output", proposal)
        cluster.run_command("epoch", "approve", proposal, "--output", approval)
        cluster.run_command("epoch", "submit", proposal, approval)
        proof_path = cluster.get_data_directory(NODE) / "epochs/0000000000.proof"
        path = proof_path if IS_CONTROL else cluster.directory / "epochs.bin"
        wait_until(lambda: path.exists() and proof_path.exists(), 30, "storing the proof")
        time.sleep(3)
        cluster.stop_process(NODE)
        flip_bit(path, path.stat().st_size // 2)
        for _ in range(START_COUNT):
            process = cluster.start_process(NODE)
            poll_until(lambda: process.poll() is not None or cluster.is_ready(NODE), 30)
            if cluster.is_ready(NODE):
                return []
            cluster.stop_process(NODE)
        return [f"{START_COUNT} starts failed with: {cluster.read_log(NODE).splitlines()[-1]}"]


if __name__ == "__main__":
    run_case(find_faults)
