"""Unread replies can refuse a token's next request, but never fail the reply to one that was submitted."""

import http.client
import json
import subprocess
import uuid
from contextlib import closing

from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until

TRANSFER_COUNT = 8192
# Each of the first three gets 429 at a quarter of the quota. The share of the fourth then ends before that.
TOKEN_COUNT = 4


def send_without_reading(cluster, token, path, transfers):
    """Returns the response, whose body is unread."""
    connection = http.client.HTTPConnection(cluster.get_http_address(GATEWAY), timeout=60)
    cluster.enter_context(closing(connection))
    connection.request("POST", path, json.dumps({"transfers": transfers}), {"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def is_committed(results):
    return all(result["status"] == "committed" for result in results)


def test_reply_beyond_the_quota_has_every_result(tmp_path):
    options = ["--sequencers=1", "--verifiers=1", "--accounts=10", "--id-window-after=10m"]
    with start_cluster(tmp_path, *options) as cluster:
        names = [f"backend-{index}" for index in range(TOKEN_COUNT)]
        tokens = [cluster.run_command("token", "create", name, "--scopes=submit").strip() for name in names]
        wait_until(lambda: cluster.send_raw_request(GATEWAY, "/v1/transfers", {}, tokens[-1])[0] != 401, "tokens work")
        cluster.run_command("epoch", "propose", "--limit=max_holds=9000000", "--output=proposal.json")
        cluster.run_command("epoch", "approve", "proposal.json", "--output=approval.json")
        cluster.run_command("epoch", "submit", "proposal.json", "approval.json", "--timeout=100s")
        transfers = [make_transfer(1, 2, 1, linked=index % 2 == 0) for index in range(TRANSFER_COUNT)]
        wait_until(lambda: is_committed(cluster.submit_transfers(*transfers)), "the transfers are committed", 120)
        refusals = []

        def find_streamed_reply(path, transfers):
            """Leaves the replies unread until one has no length, because it is encoded while it is read."""
            for token in tokens:
                while (response := send_without_reading(cluster, token, path, transfers)).status == 200:
                    if response.chunked:
                        assert response.getheader("Content-Type") == "application/json"
                        reply = json.load(response)
                        return all(result["status"] != "pending" for result in reply["results"]) and reply
                refusals.append(response.read())
                assert response.status in (429, 503), refusals[-1]

        # Each conflict has a receipt, so a reply takes about 20 MB.
        conflicts = [transfer | {"amount": "2"} for transfer in transfers]
        results = wait_until(lambda: find_streamed_reply("/v1/transfers", conflicts), "a long reply", 300)["results"]
        assert [uuid.UUID(result["id"]) for result in results] == [uuid.UUID(it["id"]) for it in transfers]
        assert {result["status"] for result in results} == {"conflict"}
        assert any(b"waiting to be read; nothing was submitted" in refusal for refusal in refusals)

        # The retry of a group's last member has `linked_entries`.
        suffixes = transfers[1:2048:2]
        reply = wait_until(lambda: find_streamed_reply("/v1/transfers?receipts=true", suffixes), "receipts", 300)
        assert len(reply["results"]) == len(reply["linked_entries"]) == len(suffixes) and reply["epoch_proofs"]
        for result in reply["results"]:
            del result["group_differs"], result["detail"]
        # Without `epochs.bin` beside it, the receipts need the reply's epoch proofs.
        (tmp_path / "genesis.json").write_bytes((cluster.directory / "genesis.json").read_bytes())
        command = [cluster.binary, "verify", "receipt", "-", "--genesis", tmp_path / "genesis.json"]
        subprocess.run(command, input=json.dumps(reply), text=True, stdout=subprocess.DEVNULL, check=True)
