"""Offline verification of proofs against the genesis. Every failure raises VerificationError."""

import functools
import itertools
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from uuid import UUID

from ._ed25519 import verify_signature
from ._encoding import HASH_SIZE, ID_SIZE, SIGNATURE_SIZE, Decoder, compute_digest, encode_list, split_items
from ._merkle import ACCOUNTS_PER_LEAF, STATE_ARITY, compute_range_root, compute_state_root
from .blocks import (
    ENTRY_LAYOUT,
    HEADER_LAYOUT,
    Block,
    Entry,
    Header,
    check_child,
    decode_entry,
    decode_header,
    verify_block_contents,
)
from .errors import VerificationError
from .genesis import Genesis
from .operations import Operation

_VOTE_LAYOUT = struct.Struct("<BQQ32s")
_SIGNATURE_LAYOUT = struct.Struct("<H64s")
_ACCOUNT_LAYOUT = struct.Struct("<16sQ3sB4x")
_COMMIT_PHASE = 1
_ISSUER_FLAG = 1
_FROZEN_FLAG = 2
_FINALITY_CACHE_SIZE = 32


@dataclass(frozen=True, slots=True)
class Account:
    """The state of an account after the block at `height`, as `proof` shows it."""

    id: int
    currency: str
    balance: int
    is_issuer: bool
    is_frozen: bool
    height: int
    timestamp_us: int
    proof: bytes = field(repr=False)


@dataclass(frozen=True, slots=True)
class AbsenceStatement:
    """One verifier's signed statement that `ids` have no outcome and never can."""

    verifier_index: int
    ids: frozenset[UUID]
    encoded: bytes = field(repr=False)


class ProofVerifier:
    """Thread-safe. Reuse one: it caches finality proofs, which the receipts of a block share."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self._verify_cached_finality = functools.lru_cache(_FINALITY_CACHE_SIZE)(self.verify_finality)

    def verify_finality(self, finality_proof: bytes) -> Header:
        """Returns the header that `finality_proof` shows to be final."""
        decoder = Decoder(finality_proof)
        packed_headers, vote, signatures = _read_finality_fields(decoder)
        decoder.check_end()
        headers = [decode_header(encoded) for encoded in split_items(packed_headers, HEADER_LAYOUT.size)]
        if headers[0].cluster_id != self.genesis.cluster_id:
            actual, expected = headers[0].cluster_id.hex(), self.genesis.cluster_id.hex()
            raise VerificationError(f"header belongs to cluster {actual}, expected {expected}")
        for parent, child in itertools.pairwise(headers):
            check_child(parent, child)
        if vote:
            self._verify_certificate(headers[-1], vote, signatures)
        elif headers != [self.genesis.header]:
            raise VerificationError(f"header at height {headers[-1].height} has no certificate and is not the genesis")
        return headers[0]

    def verify_entries(self, range_receipt: bytes) -> list[Entry]:
        """Returns the consecutive entries that `range_receipt` proves, which need not be outcomes."""
        decoder = Decoder(range_receipt)
        header = self._read_final_header(decoder)
        first_index = decoder.read_integer(4)
        entries = decoder.read_list(ENTRY_LAYOUT.size)
        proof = decoder.read_list(HASH_SIZE)
        decoder.check_end()
        if compute_range_root(entries, first_index, header.entry_count, proof) != header.entries_root:
            raise VerificationError(f"receipt does not lead to entries_root at height {header.height}")
        return [decode_entry(entry, header, index) for index, entry in enumerate(entries, first_index)]

    def verify_receipt(self, receipt: bytes, expected: Operation | None = None) -> Entry:
        """Returns the outcome that a single-entry `receipt` proves. Its operation must equal `expected`, if given."""
        entries = self.verify_entries(receipt)
        if len(entries) != 1:
            raise VerificationError(f"receipt has {len(entries)} entries, expected 1")
        entry = entries[0]
        if not entry.result.is_outcome:
            raise VerificationError(f"result {entry.result.name} at position {entry.position} is not an outcome")
        if expected is not None and entry.operation != expected:
            raise VerificationError(f"receipt proves {entry.operation}, expected {expected}")
        return entry

    def verify_balance(self, proof: bytes, account_id: int) -> Account:
        decoder = Decoder(proof)
        header = self._read_final_header(decoder)
        slot = decoder.read_integer(8)
        leaf = decoder.read_bytes(ACCOUNTS_PER_LEAF * _ACCOUNT_LAYOUT.size)
        siblings = decoder.read_list((STATE_ARITY - 1) * HASH_SIZE)
        account_count, signers_hash = decoder.read_integer(8), decoder.read_bytes(HASH_SIZE)
        decoder.check_end()
        if compute_state_root(slot, leaf, siblings, account_count, signers_hash) != header.state_root:
            raise VerificationError(f"balance proof does not lead to state_root at height {header.height}")
        offset = slot % ACCOUNTS_PER_LEAF * _ACCOUNT_LAYOUT.size
        balance, proven_id, currency, flags = _ACCOUNT_LAYOUT.unpack_from(leaf, offset)
        if proven_id != account_id:
            raise VerificationError(f"balance proof is for account {proven_id}, expected {account_id}")
        return Account(
            id=account_id,
            currency=currency.decode(),
            balance=int.from_bytes(balance, "little", signed=True),
            is_issuer=bool(flags & _ISSUER_FLAG),
            is_frozen=bool(flags & _FROZEN_FLAG),
            height=header.height,
            timestamp_us=header.timestamp_us,
            proof=proof,
        )

    def verify_blocks(self, blocks: Sequence[bytes], finality_proof: bytes) -> list[Block]:
        """Verifies consecutive `blocks`. `finality_proof` is that of the last; the hash chain covers the others."""
        headers = [decode_header(block) for block in blocks]
        final_header = self.verify_finality(finality_proof)
        if headers[-1:] != [final_header]:
            raise VerificationError(f"last block does not have the certified header of height {final_header.height}")
        for parent, child in itertools.pairwise(headers):
            check_child(parent, child)
        return list(map(verify_block_contents, headers, blocks))

    def verify_absence(self, statement: bytes) -> AbsenceStatement:
        """One statement proves nothing by itself; see `is_expired`."""
        decoder = Decoder(statement)
        verifier_index, ids = decoder.read_integer(2), decoder.read_list(ID_SIZE)
        signature = decoder.read_bytes(SIGNATURE_SIZE)
        decoder.check_end()
        digest = compute_digest("absence", self.genesis.cluster_id, encode_list(ids))
        self._verify_signature(verifier_index, digest, signature)
        return AbsenceStatement(verifier_index, frozenset(UUID(bytes=raw_id) for raw_id in ids), statement)

    def is_expired(self, operation_id: UUID, statements: Iterable[AbsenceStatement]) -> bool:
        """Whether the id is proven unpaid. One that is older than the genesis may have been paid before it."""
        return not self.genesis.is_later_than_id(operation_id) and self.is_absent(operation_id, statements)

    def is_absent(self, operation_id: UUID, statements: Iterable[AbsenceStatement]) -> bool:
        """Whether distinct verifiers with at least a third of the stake list `operation_id`."""
        indexes = {statement.verifier_index for statement in statements if operation_id in statement.ids}
        return bool(indexes) and 3 * self._sum_stake(indexes) >= self.genesis.total_stake

    def _read_final_header(self, decoder: Decoder) -> Header:
        start = decoder.offset
        _read_finality_fields(decoder)
        return self._verify_cached_finality(decoder.data[start : decoder.offset])

    def _verify_certificate(self, header: Header, vote: bytes, packed_signatures: bytes) -> None:
        phase, _view, height, block_hash = _VOTE_LAYOUT.unpack(vote)
        if phase != _COMMIT_PHASE:
            raise VerificationError(f"certificate has phase {phase}; only phase {_COMMIT_PHASE} proves finality")
        if (height, block_hash) != (header.height, header.block_hash):
            raise VerificationError(f"certificate for height {height} does not name the header at {header.height}")
        digest = compute_digest("vote", self.genesis.cluster_id, vote)
        indexes: list[int] = []
        for index, signature in _SIGNATURE_LAYOUT.iter_unpack(packed_signatures):
            if indexes and index <= indexes[-1]:
                raise VerificationError(f"certificate lists verifier {index} after verifier {indexes[-1]}")
            self._verify_signature(index, digest, signature)
            indexes.append(index)
        stake, total_stake = self._sum_stake(indexes), self.genesis.total_stake
        if 3 * stake <= 2 * total_stake:
            raise VerificationError(f"certificate has stake {stake} of {total_stake}, expected more than two thirds")

    def _verify_signature(self, verifier_index: int, digest: bytes, signature: bytes) -> None:
        if verifier_index >= len(self.genesis.verifiers):
            raise VerificationError(f"node {verifier_index} is not a verifier")
        verifier = self.genesis.verifiers[verifier_index]
        if not verify_signature(verifier.public_key, digest, signature):
            raise VerificationError(f"signature of {verifier.name} is invalid")

    def _sum_stake(self, verifier_indexes: Iterable[int]) -> int:
        return sum(self.genesis.verifiers[index].stake for index in verifier_indexes)


def _read_finality_fields(decoder: Decoder) -> tuple[bytes, bytes, bytes]:
    """Returns the concatenated headers, the vote and the signatures. The last two are empty without a certificate."""
    headers = decoder.read_bytes(HEADER_LAYOUT.size) + decoder.read_packed_list(HEADER_LAYOUT.size)
    if not decoder.read_bool():
        return headers, b"", b""
    return headers, decoder.read_bytes(_VOTE_LAYOUT.size), decoder.read_packed_list(_SIGNATURE_LAYOUT.size)
