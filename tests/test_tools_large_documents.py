"""`verify` and `renew` take a reply that is larger than a frame of the client port."""

import json
import subprocess

from local_cluster import make_transfer, start_cluster

FRAME_BYTES = 32 << 20


def test_lookup_reply_above_32_mib_is_verified_and_renewed(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=10") as cluster:
        (result,) = cluster.submit_transfers(make_transfer(1, 2, 1))
        reply = cluster.fetch_json("/v1/transfers/lookup?receipts=true", {"ids": [result["id"]]})
        # Real replies reach the size with 1,024 long proofs, which need over 150 blocks a second.
        path = tmp_path / "reply.json"
        path.write_text(json.dumps(reply).replace("{", "{" + " " * FRAME_BYTES, 1))
        assert cluster.run_json("renew", "receipt", path, "--output", tmp_path / "renewed.json")["invalid_count"] == 0
        command = [cluster.binary, "verify", "receipt", path, "--genesis", cluster.directory / "genesis.json", "--json"]
        assert json.loads(subprocess.check_output(command))["valid"]
