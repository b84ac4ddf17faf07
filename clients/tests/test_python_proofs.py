"""The test vectors, and the rejection of forged proofs."""

import hashlib
import json
import subprocess
from uuid import UUID

import pytest
from attestlog import Genesis, Kind, ProofVerifier, Result, Signer, VerificationError, create_transfer, generate_id
from environment import get_binary_path
from nacl.bindings import crypto_scalarmult_ed25519_base_noclamp
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from proof_builder import (
    GENESIS,
    HEADER_LAYOUT,
    VECTORS,
    build_block,
    build_finality,
    build_header,
    build_receipt,
    compute_digest,
    encode_entry,
    encode_header,
    flip_bit,
    get_vector,
    sign_digest,
)

from harness.crypto import GROUP_ORDER, PRIME

VERIFIER = ProofVerifier(GENESIS)
TRANSFER = create_transfer(1, 2, 250, code=7, reference=b"0123456789abcdef")
BLOCK_HEADER = VERIFIER.verify_finality(get_vector("receipt")[: 2 * HEADER_LAYOUT.size + 5] + get_vector("certificate"))
BALANCE_ACCOUNT_ID = 10


def verify_vector_block(block):
    return VERIFIER.verify_blocks([block], build_finality(BLOCK_HEADER))[0]


def test_genesis_matches_vectors():
    assert GENESIS.cluster_id == get_vector("cluster_id")
    assert encode_header(GENESIS.header) == get_vector("genesis_header")


def test_block_and_envelope_match_vectors():
    block = verify_vector_block(get_vector("block"))
    assert block.header.block_hash == get_vector("block_hash")
    assert [encode_entry(entry.operation, entry.result).hex() for entry in block.entries] == VECTORS["entries"]
    envelope = Signer(GENESIS, get_vector("signer_seed")).sign_envelope([entry.operation for entry in block.entries])
    assert envelope == get_vector("envelope")
    assert compute_digest("envelope", GENESIS.cluster_id, envelope[:-64]) == get_vector("envelope_digest")


def test_proofs_match_vectors():
    assert compute_digest("vote", GENESIS.cluster_id, get_vector("certificate")[:49]) == get_vector("vote_digest")
    entries = VERIFIER.verify_entries(get_vector("receipt"))
    assert entries == verify_vector_block(get_vector("block")).entries[entries[0].position : entries[-1].position + 1]
    account = VERIFIER.verify_balance(get_vector("balance_proof"), BALANCE_ACCOUNT_ID)
    assert (account.balance, account.currency, account.is_issuer) == (1_000_000, "XTS", False)
    statement = VERIFIER.verify_absence(get_vector("absence_statement"))
    assert (statement.verifier_index, statement.ids) == (2, {UUID("00000000-0001-7000-8000-000000000001")})


@pytest.mark.parametrize(
    ("name", "verify"),
    [
        ("receipt", VERIFIER.verify_entries),
        ("balance_proof", lambda proof: VERIFIER.verify_balance(proof, BALANCE_ACCOUNT_ID)),
        ("absence_statement", VERIFIER.verify_absence),
        ("block", verify_vector_block),
    ],
)
def test_every_changed_byte_and_length_is_rejected(name, verify):
    """Covers each amount, result, position and proof hash of the vectors."""
    data = get_vector(name)
    verify(data)
    for offset in range(len(data)):
        for changed in (flip_bit(data, offset), data[:offset], data + b"\0"):
            with pytest.raises(VerificationError):
                verify(changed)


@pytest.mark.parametrize(
    "change",
    [
        {"id": generate_id()},
        {"debit": 3},
        {"credit": 3},
        {"amount": 251},
        {"code": 8},
        {"kind": Kind.FREEZE},
        {"linked": True},
    ],
)
def test_receipt_of_other_content_is_rejected(change):
    assert VERIFIER.verify_receipt(build_receipt(TRANSFER), TRANSFER).operation == TRANSFER
    with pytest.raises(VerificationError, match="receipt proves"):
        VERIFIER.verify_receipt(build_receipt(TRANSFER), TRANSFER._replace(**change))


def test_receipt_may_have_the_link_that_a_keyed_call_adds():
    assert VERIFIER.verify_receipt(build_receipt(TRANSFER._replace(linked=True)), TRANSFER).operation.linked


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"signers": (0, 1)}, "stake 4 of 6"),
        ({"signers": (1, 2, 3)}, "stake 3 of 6"),
        ({"signers": (0, 0)}, "signers are repeated"),
        ({"signers": (0, 1, 2, 4)}, "node 4 is not a verifier"),
        ({"phase": 0}, "lock certificate"),
        ({"cluster_id": bytes(32)}, "signature is invalid"),
        ({"result": Result.DUPLICATE}, "not an outcome"),
        ({"result": Result.OUT_OF_WINDOW}, "not an outcome"),
    ],
)
def test_signed_receipt_that_proves_no_outcome_is_rejected(options, message):
    with pytest.raises(VerificationError, match=message):
        VERIFIER.verify_receipt(build_receipt(TRANSFER, **options))


def test_receipt_of_another_cluster_with_the_same_keys_is_rejected():
    other_genesis = Genesis.parse_document(VECTORS["genesis"] | {"timestamp_us": 1})
    with pytest.raises(VerificationError, match="belongs to cluster"):
        ProofVerifier(other_genesis).verify_entries(get_vector("receipt"))


def test_only_the_exact_genesis_header_needs_no_certificate():
    assert VERIFIER.verify_finality(get_vector("genesis_header") + bytes(5)) == GENESIS.header
    with pytest.raises(VerificationError, match="not for the header at height 0"):
        VERIFIER.verify_finality(encode_header(GENESIS.header._replace(state_root=bytes(32))) + bytes(5))


@pytest.mark.parametrize("change", [{"height": 3}, {"first_position": 1}, {"timestamp_us": 1}, {"epoch": 1}])
def test_descendant_must_follow_from_its_parent(change):
    parent = build_header()
    with pytest.raises(VerificationError, match=next(iter(change)).removesuffix("_us")):
        VERIFIER.verify_finality(build_finality(parent, build_header(parent, **change)))


def test_block_that_is_not_the_parent_of_a_certified_block_is_rejected():
    header, parent = build_block(GENESIS.header, [TRANSFER])
    _, forged_parent = build_block(GENESIS.header, [TRANSFER._replace(amount=251)])
    child_header, child = build_block(header, [TRANSFER])

    def verify_run(first):
        return VERIFIER.verify_blocks([first, child], build_finality(child_header))

    assert verify_run(parent)[0].header == header
    with pytest.raises(VerificationError, match=r"height 2 does not follow .* parent_hash"):
        verify_run(forged_parent)


def encode_scalar(value):
    return value.to_bytes(32, "little")


def create_mixed_order_nonce():
    """Returns 5 * B plus the point of order 2, which negates both coordinates."""
    sign, y = divmod(int.from_bytes(crypto_scalarmult_ed25519_base_noclamp(encode_scalar(5)), "little"), 2**255)
    return 5, encode_scalar((1 - sign) << 255 | PRIME - y)


@pytest.mark.parametrize(
    ("nonce", "nonce_point"),
    [
        create_mixed_order_nonce(),
        (0, bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")),
        (0, encode_scalar(PRIME + 1)),
        (0, encode_scalar(1 << 255 | 1)),
    ],
    ids=["mixed-order", "order-8", "unreduced-y", "negative-zero-x"],
)
def test_certificate_valid_only_under_zip215_is_accepted_as_by_the_binary(nonce, nonce_point, tmp_path):
    def craft_signature(node_index, digest):
        public_key = GENESIS.verifiers[node_index].public_key
        seed_hash = hashlib.sha512(bytes.fromhex(VECTORS["node_seeds"][node_index])).digest()
        secret = int.from_bytes(seed_hash[:32], "little") & (2**254 - 8) | 2**254
        challenge = int.from_bytes(hashlib.sha512(nonce_point + public_key + digest).digest(), "little")
        signature = nonce_point + encode_scalar((nonce + challenge * secret) % GROUP_ORDER)
        with pytest.raises(BadSignatureError):
            VerifyKey(public_key).verify(digest, signature)
        return signature

    receipt = build_receipt(TRANSFER, sign=craft_signature)
    assert VERIFIER.verify_receipt(receipt, TRANSFER).result is Result.COMMITTED
    (tmp_path / "genesis.json").write_text(json.dumps(VECTORS["genesis"]))
    (tmp_path / "receipt.json").write_text(json.dumps({"receipt": receipt.hex()}))
    command = [get_binary_path(), "verify", "receipt", "receipt.json", "--genesis", "genesis.json"]
    subprocess.run(command, cwd=tmp_path, check=True)


def test_signature_with_an_unreduced_scalar_is_rejected():
    def sign_unreduced(node_index, digest):
        signature = sign_digest(node_index, digest)
        return signature[:32] + encode_scalar(int.from_bytes(signature[32:], "little") + GROUP_ORDER)

    with pytest.raises(VerificationError, match="signature"):
        VERIFIER.verify_receipt(build_receipt(TRANSFER, sign=sign_unreduced))
