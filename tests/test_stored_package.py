"""A package pays, retries, reads, follows and renews after each step of the upgrade of a stored cluster of 0.2.0.

One client lives through all steps, and a new one joins at each.
"""

from uuid import UUID

import attestlog
from local_cluster import LocalCluster
from stored_release import NODE_NAMES, RELEASE_DIRECTORY, unpack_release

from harness.cluster import GATEWAY

PAYEE = 254700000001


class Backend:
    def __init__(self, cluster):
        self.cluster, self.payments, self.followed_ids = cluster, {}, []
        self.genesis = attestlog.Genesis.load_file(cluster.directory / "genesis.json")
        self.client = self.create_client()
        self.follower = self.client.follow_log(self.client.read_head().end_position)
        self.opening_balance = self.client.read_account(PAYEE).balance

    def create_client(self):
        url = self.cluster.urls[GATEWAY]
        return attestlog.Client(self.genesis, gateway_urls=[url], gateway_token=self.cluster.token, timeout=60)

    def check_calls(self, step):
        transfer = attestlog.create_transfer(1, PAYEE, 1)
        outcome = self.client.submit_operation(transfer, idempotency_key=step)
        assert outcome.status == "committed", outcome
        self.payments[step] = transfer, outcome
        for client in (self.client, self.create_client()):
            for key, (transfer, first) in self.payments.items():
                # A current id, and one that is past its window and needs a key lookup.
                stale_transfer = transfer._replace(id=UUID(int=transfer.id.int - (600_000 << 80)))
                for retry in (transfer, attestlog.create_transfer(1, PAYEE, 1), stale_transfer):
                    outcome = client.submit_operation(retry, idempotency_key=key)
                    assert (outcome.status, outcome.entry) == ("committed", first.entry), (key, outcome)
                assert client.look_up_outcomes([first.id])[0].entry == first.entry, key
                receipt = client.renew_receipt(first.receipt)
                verifier = attestlog.ProofVerifier(self.genesis, epoch_proofs=client.epoch_proofs)
                assert verifier.verify_receipt(receipt).position == first.entry.position, key
            assert client.read_account(PAYEE).balance == self.opening_balance + len(self.payments)
            end_position = client.read_head().end_position
        while self.follower.cursor.position < end_position:
            entry = next(self.follower)
            if entry.movement:
                self.followed_ids.append(entry.operation.id)
        assert self.followed_ids == [first.id for _, first in self.payments.values()], self.followed_ids


def test_package_works_after_each_step_from_protocol_version_2_to_the_latest(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        unpack_release(cluster, RELEASE_DIRECTORY / "cf09303-killed.tar.xz")
        cluster.start_nodes()
        # This also makes final the blocks that were in flight at the kill.
        cluster.run_command("transfer", "--debit=1", "--credit", PAYEE, "--amount=1")
        status = cluster.fetch_status(NODE_NAMES[0])
        assert status["protocol_version"] == 2
        backend = Backend(cluster)
        backend.check_calls("start")
        for name in [GATEWAY, *NODE_NAMES]:
            cluster.run_command("cluster", "stop", name)
            cluster.run_command("cluster", "up")
            backend.check_calls(f"restart of {name}")
        for version in range(3, status["latest_protocol_version"] + 1):
            cluster.run_command("epoch", "propose", "--protocol-version", version, f"--output=proposal-{version}.json")
            cluster.run_command("epoch", "approve", f"proposal-{version}.json", f"--output=approval-{version}.json")
            cluster.run_command("epoch", "submit", f"proposal-{version}.json", f"approval-{version}.json")
            backend.check_calls(f"protocol version {version}")
        assert cluster.run_json("epoch", "status")["protocol_version"] == status["latest_protocol_version"]
