"""The binary routes require the header that names the package's cluster. The JSON routes serve any program."""

import struct
import uuid

import pytest
from harness_cluster import expect_no_entries, sign_envelope
from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY
from harness.workload import create_transfers, generate_id


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(
        tmp_path_factory.mktemp("headers"), "--sequencers=2", "--verifiers=4", "--accounts=10"
    ) as cluster:
        yield cluster


def test_submission_without_the_cluster_header_is_refused_before_it_pays(cluster):
    envelope = sign_envelope(cluster, create_transfers([(1, 2, 1)]))
    transfer = uuid.UUID(generate_id()).bytes + struct.pack("<3Q16xHBB", 1, 2, 1, 0, 0, 0)
    with expect_no_entries(cluster):
        for path, body in [
            ("/v1/submit/operations", struct.pack("<I", 1) + transfer + b"\0"),
            ("/v1/submit/envelope", envelope),
        ]:
            status_code, _, reply = cluster.send_raw_request(GATEWAY, path, body)
            assert status_code == 400 and b"lacks the header Attestlog-Cluster" in reply, path


def test_json_routes_ignore_the_user_agent(cluster):
    for path, body in [
        ("/v1/transfers", {"transfers": [make_transfer(1, 2, 1, reference="00" * 16, code=0, linked=False)]}),
        ("/v1/envelopes", {"envelope": sign_envelope(cluster, create_transfers([(1, 2, 1)])).hex()}),
    ]:
        headers = {"User-Agent": "python-urllib3/2.5.0"}
        assert cluster.send_raw_request(GATEWAY, f"{path}?receipts=true", body, headers=headers)[0] == 200, path
