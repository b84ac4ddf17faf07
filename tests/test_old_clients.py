"""A client package that is too old for the gateway is refused before it pays."""

import struct
import uuid

import pytest
from harness_cluster import expect_no_entries, sign_envelope
from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY
from harness.workload import create_transfers, generate_id

URLLIB3 = {"User-Agent": "python-urllib3/2.5.0"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("old"), "--sequencers=2", "--verifiers=4", "--accounts=10") as cluster:
        yield cluster


def make_package_body():
    return {"transfers": [make_transfer(1, 2, 1, reference="00" * 16, code=0, linked=False)]}


def test_old_packages_are_refused(cluster):
    envelope = sign_envelope(cluster, create_transfers([(1, 2, 1)]))
    transfer = uuid.UUID(generate_id()).bytes + struct.pack("<3Q16xHBB", 1, 2, 1, 0, 0, 0)
    with expect_no_entries(cluster):
        for path, body, headers in [
            ("/v1/transfers?receipts=true", make_package_body(), URLLIB3),
            ("/v1/envelopes?receipts=true", {"envelope": envelope.hex()}, URLLIB3),
            ("/v1/submit/operations", struct.pack("<I", 1) + transfer + b"\0", {}),
            ("/v1/submit/envelope", envelope, {}),
        ]:
            status_code, _, reply = cluster.send_raw_request(GATEWAY, path, body, headers=headers)
            assert status_code == 400 and b"too old" in reply, path


def test_other_programs_are_served(cluster):
    for path, body, headers in [
        ("/v1/transfers?receipts=true", {"transfers": [make_transfer(1, 2, 1, reference="INV-7", code=1)]}, URLLIB3),
        ("/v1/transfers?receipts=true", make_package_body(), {"User-Agent": "python-requests/2.32"}),
        ("/v1/transfers", make_package_body(), URLLIB3),
    ]:
        assert cluster.send_raw_request(GATEWAY, path, body, headers=headers)[0] == 200, (path, headers)
