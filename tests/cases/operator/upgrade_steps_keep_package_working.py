"""A package must pay, retry, read, follow and renew after each step of the upgrade from release 0.2.0 in CHANGELOG.md.

One client lives through all steps, and a new one joins at each. With --control, the cluster starts on this release.
"""

import signal
from uuid import UUID

import attestlog
from case_support import BINARY, IS_CONTROL, find_binary, run_case
from storage_support import create_cluster

REQUIREMENTS = ["release-0.2.0"]
PAYEE = 2


class Backend:
    def __init__(self, cluster):
        self.cluster, self.payments, self.followed_ids = cluster, {}, []
        self.genesis = attestlog.Genesis.load_file(cluster.directory / "genesis.json")
        self.client = self.create_client()
        self.follower, self.opening_balance = self.client.follow_log(0), self.client.read_account(PAYEE).balance

    def create_client(self):
        url = f"http://127.0.0.1:{self.cluster.http_ports['gateway']}"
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


def iter_upgrade_steps(cluster):
    yield "packages"
    cluster.binary = BINARY
    for name in ["gateway", *cluster.nodes]:
        cluster.stop_process(name, signal.SIGTERM)
        cluster.start_process(name)
        cluster.wait_until_ready([name])
        yield name
    if not IS_CONTROL:
        cluster.change_epoch("--protocol-version=3", timeout="90s")
        yield "protocol version 3"


def find_faults():
    binary = BINARY if IS_CONTROL else find_binary("ATTESTLOG_BIN_CF09303")
    with create_cluster(binary=binary) as cluster:
        cluster.start_all()
        backend = Backend(cluster)
        for step in iter_upgrade_steps(cluster):
            try:
                backend.check_calls(step)
            except (AssertionError, attestlog.AttestlogError) as error:
                return [f"after the upgrade of {step}: {error!r}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
