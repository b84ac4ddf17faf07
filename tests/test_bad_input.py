"""Bad input gets a clear error and changes nothing."""

import json
import random
import struct
import uuid
from contextlib import suppress

import pytest
from harness_cluster import expect_no_entries, open_socket, sign_envelope
from local_cluster import start_cluster

from harness.workload import create_transfers, generate_id


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("input"), "--sequencers=2", "--verifiers=4", "--accounts=10") as cluster:
        yield cluster


def expect_problem(cluster, path, body=None, status_codes=(400, 422), server="gateway"):
    """Returns the RFC 9457 problem."""
    status_code, headers, reply = cluster.send_raw_request(server, path, body)
    assert status_code in status_codes, (path, body, reply)
    assert headers["Content-Type"] == "application/problem+json"
    problem = json.loads(reply)
    assert problem["status"] == status_code and problem["detail"]
    return problem


BAD_INTEGERS = [
    -1,
    "-1",
    "+1",
    1.5,
    "1.5",
    1.0,
    "1.0",
    "1e3",
    2**64,
    str(2**64),
    "",
    " 1",
    "0x10",
    "\u0661",
    None,
    True,
    [1],
]
BAD_IDS = [str(uuid.UUID(int=0)), str(uuid.uuid4()), "", "payment-1", 7, None]


@pytest.mark.parametrize(
    ("field", "values"),
    [
        ("amount", BAD_INTEGERS),
        ("debit", BAD_INTEGERS),
        ("credit", BAD_INTEGERS),
        ("id", [*BAD_IDS, generate_id()[:19] + "0" + generate_id()[20:], generate_id()[:-1], generate_id() + "0"]),
        ("linked", [True, "true", 1]),
        ("code", [-1, 65_536, 0.5]),
        ("reference", ["0" * 17, "é", "0" * 33, "g" * 32, 1]),
        ("ammount", ["1"]),
    ],
)
def test_wrong_field_is_named_and_the_valid_transfer_beside_it_is_not_submitted(cluster, field, values):
    with expect_no_entries(cluster):
        for value in values:
            transfers = [*create_transfers([(1, 2, 1)]), create_transfers([(1, 2, 1)])[0] | {field: value}]
            problem = expect_problem(cluster, "/v1/transfers", {"transfers": transfers})
            assert f"transfers[1].{field}" == problem["field"], (value, problem)


def test_malformed_body_is_refused(cluster):
    valid = json.dumps({"transfers": create_transfers([(1, 2, 1)])}).encode()
    two_amounts = valid.replace(b'"amount"', b'"amount": "999", "amount"')
    no_amount = valid.replace(b'"amount": "1", ', b"")
    nested = b'{"transfers": [{"amount": ' + b"[" * 1_000_000
    with expect_no_entries(cluster):
        for body in [b"", b"{}", b"null", b"\xff\xfe", valid[:-1], valid + valid, two_amounts, no_amount, nested]:
            expect_problem(cluster, "/v1/transfers", body)


def test_oversized_request_is_refused(cluster):
    valid = json.dumps({"transfers": create_transfers([(1, 2, 1)])}).encode()
    with expect_no_entries(cluster):
        expect_problem(cluster, "/v1/transfers", valid.ljust(4 * 2**20 + 1), [413])


@pytest.mark.parametrize("server", ["gateway", "verifier-0", "sequencer-0"])
def test_malformed_read_is_refused(cluster, server):
    paths = ["accounts/-1", "accounts/1.5", f"accounts/{2**64}", "accounts/1?min_height=x", "accounts/1?other=1"]
    paths += ["blocks/x", "transfers/1", f"transfers/{uuid.uuid4()}", "log?from=-1", "heights?time=yesterday"]
    with expect_no_entries(cluster):
        for path in paths:
            expect_problem(cluster, f"/v1/{path}", server=server)
        for path in ["accounts/11", f"blocks/{2**64 - 1}", "other"]:
            expect_problem(cluster, f"/v1/{path}", status_codes=[404], server=server)
        expect_problem(cluster, "/v1/query", random.Random(1).randbytes(100), server=server)


def test_envelope_signed_as_documented_is_committed(cluster):
    envelope = sign_envelope(cluster, create_transfers([(1, 2, 250), (1, 3, 5)]))
    _, _, reply = cluster.send_raw_request("gateway", "/v1/envelopes", {"envelope": envelope.hex()})
    assert [result["status"] for result in json.loads(reply)["results"]] == ["committed"] * 2


def test_envelope_with_any_altered_byte_is_refused(cluster):
    envelope = sign_envelope(cluster, create_transfers([(1, 2, 250), (1, 3, 5)]))
    with expect_no_entries(cluster):
        for offset in range(len(envelope)):
            altered = bytearray(envelope)
            altered[offset] ^= 1
            expect_problem(cluster, "/v1/envelopes", {"envelope": altered.hex()}, [422])


def test_forged_foreign_or_malformed_envelope_is_refused(cluster):
    transfers = create_transfers([(1, 2, 250)])
    node_key_path = cluster.directory / "nodes" / "sequencer-0" / "node.key"
    envelopes = [
        sign_envelope(cluster, transfers, key_path=node_key_path),
        sign_envelope(cluster, transfers, cluster_id=bytes(range(32))),
        sign_envelope(cluster, []),
        sign_envelope(cluster, [transfers[0] | {"linked": True}]),
        sign_envelope(cluster, [transfers[0] | {"id": str(uuid.uuid4())}]),
        sign_envelope(cluster, transfers) + b"\0",
        sign_envelope(cluster, transfers)[:-1],
    ]
    with expect_no_entries(cluster):
        for envelope in envelopes:
            expect_problem(cluster, "/v1/envelopes", {"envelope": envelope.hex()}, [422])
        unknown_signer = sign_envelope(cluster, transfers, signer_index=60_000)
        expect_problem(cluster, "/v1/envelopes", {"envelope": unknown_signer.hex()}, [403])


@pytest.mark.parametrize("port", ["peer", "client", "http"])
def test_junk_on_a_port_closes_the_connection(cluster, port):
    generator = random.Random(2)
    tls_record = b"\x16\x03\x01\x02\x00" + generator.randbytes(512)
    payloads = [generator.randbytes(2**20), struct.pack("<IB", 2**32 - 1, 0) * 100, tls_record, bytes(4096)]
    with expect_no_entries(cluster):
        for addresses in cluster.addresses["nodes"].values():
            for payload in payloads:
                reply = b""
                with open_socket(addresses[port]) as connection, suppress(ConnectionError):
                    connection.sendall(payload)
                    reply = connection.makefile("rb").read()
                # Nothing, a TLS alert or an HTTP error.
                assert reply == b"" or reply.startswith((b"\x15", b"HTTP/1.1 4")), reply
