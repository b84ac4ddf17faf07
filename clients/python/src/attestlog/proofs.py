"""Offline verification of proofs against the genesis. Every failure raises VerificationError."""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from uuid import UUID

from ._messages import (
    Reader,
    call_method,
    encode_bytes,
    encode_integer,
    encode_list,
    encode_option,
    open_session,
)
from .blocks import Block, Entry, Header, read_block, read_entries, read_entry, read_header
from .genesis import Genesis, encode_trust
from .operations import Operation, decode_id, encode_id, encode_operation

_ACCOUNT_LAYOUT = struct.Struct("<Q3s16s??QQ")
_HOLD_LAYOUT = struct.Struct("<16s6Q")


@dataclass(frozen=True, slots=True)
class Account:
    """The state of an account after the block at `height`, as `proof` shows it.

    A read also verifies `held`, `available` and the limits, where None is no limit. `proof` does not cover them, so
    `verify_balance` leaves all four None.
    """

    id: int
    currency: str
    balance: int
    is_issuer: bool
    is_frozen: bool
    height: int
    timestamp_us: int
    proof: bytes = field(repr=False)
    is_frozen_for_debits: bool = False
    is_frozen_for_credits: bool = False
    held: int | None = field(default=None, compare=False)
    available: int | None = field(default=None, compare=False)
    min_balance: int | None = field(default=None, compare=False)
    max_balance: int | None = field(default=None, compare=False)


@dataclass(frozen=True, slots=True)
class Hold:
    """A hold that is open after the block at `height`. `position` is that of the entry that opened it."""

    id: UUID
    debit: int
    credit: int
    amount: int
    expires_at_us: int
    position: int
    height: int


@dataclass(frozen=True, slots=True)
class Statement:
    """What a quorum has signed about one account or hold. Both are None if it did not exist, or was not open.

    `encoded` verifies offline, and shows no other account. The `proof` of `account` is empty.
    """

    height: int
    timestamp_us: int
    account: Account | None
    hold: Hold | None
    encoded: bytes = field(repr=False)


@dataclass(frozen=True, slots=True)
class AbsenceStatement:
    """One verifier's signed statement that `ids` have no outcome and never can."""

    verifier_index: int
    ids: frozenset[UUID]
    encoded: bytes = field(repr=False)


class ProofVerifier:
    """Thread-safe. Reuse one: it caches certificates, which the receipts of a block share."""

    def __init__(self, genesis: Genesis, *, epoch_proofs: bytes | None = None, checkpoint: str | None = None) -> None:
        """A proof of a later epoch needs a client's `epoch_proofs`. They must lead to `checkpoint`."""
        self.genesis = genesis
        self._session = open_session(encode_trust(genesis, epoch_proofs, checkpoint) + b"\0")

    def verify_finality(self, finality_proof: bytes) -> Header:
        """Returns the header that `finality_proof` shows to be final."""
        return read_header(call_method(self._session, "verify_finality", encode_bytes(finality_proof)))

    def verify_entries(self, range_receipt: bytes) -> list[Entry]:
        """Returns the consecutive entries that `range_receipt` proves, which need not be outcomes."""
        return list(read_entries(call_method(self._session, "verify_entries", encode_bytes(range_receipt))))

    def verify_receipt(self, receipt: bytes, expected: Operation | None = None) -> Entry:
        """Returns the outcome that a single-entry `receipt` proves. Its operation must equal `expected`, if given."""
        arguments = encode_bytes(receipt) + encode_option(expected, encode_operation)
        return read_entry(call_method(self._session, "verify_receipt", arguments))

    def verify_balance(self, proof: bytes, account_id: int) -> Account:
        arguments = encode_bytes(proof) + encode_integer("account_id", account_id)
        return read_account(call_method(self._session, "verify_balance", arguments))

    def verify_statement(self, statement: bytes, subject: int | UUID) -> Statement:
        """`subject` is the id of the account or the hold that `statement` must be about."""
        arguments = encode_bytes(statement) + encode_subject(subject)
        return read_state_statement(call_method(self._session, "verify_statement", arguments))

    def verify_blocks(self, blocks: Sequence[bytes], finality_proof: bytes) -> list[Block]:
        """Verifies consecutive `blocks`. `finality_proof` is that of the last; the hash chain covers the others."""
        arguments = encode_list(blocks, encode_bytes) + encode_bytes(finality_proof)
        return call_method(self._session, "verify_blocks", arguments).read_list(read_block)

    def verify_absence(self, statement: bytes) -> AbsenceStatement:
        """One statement proves nothing by itself; see `is_expired`."""
        return read_statement(call_method(self._session, "verify_absence", encode_bytes(statement)))

    def is_expired(self, operation_id: UUID, statements: Iterable[AbsenceStatement]) -> bool:
        """Whether the id is proven unpaid. One that is older than the genesis may have been paid before it."""
        return self._evaluate_statements("is_expired", operation_id, statements)

    def is_absent(self, operation_id: UUID, statements: Iterable[AbsenceStatement]) -> bool:
        """Whether distinct verifiers with a third of the latest epoch's stake list `operation_id`."""
        return self._evaluate_statements("is_absent", operation_id, statements)

    def _evaluate_statements(self, method: str, operation_id: UUID, statements: Iterable[AbsenceStatement]) -> bool:
        encoded = encode_list([statement.encoded for statement in statements], encode_bytes)
        return call_method(self._session, method, encode_id(operation_id) + encoded).read_bool()


def read_account(reader: Reader) -> Account:
    account_id, currency, balance, is_issuer, is_frozen, height, timestamp_us = reader.read_fields(_ACCOUNT_LAYOUT)
    balance, proof = int.from_bytes(balance, "little", signed=True), reader.read_bytes()
    freezes = reader.read_bool(), reader.read_bool()
    terms = (reader.read_option(Reader.read_balance) for _ in range(4))
    currency = currency.decode()
    return Account(account_id, currency, balance, is_issuer, is_frozen, height, timestamp_us, proof, *freezes, *terms)


def read_hold(reader: Reader) -> Hold:
    raw_id, *fields = reader.read_fields(_HOLD_LAYOUT)
    return Hold(decode_id(raw_id), *fields)


def encode_subject(subject: int | UUID) -> bytes:
    return b"\1" + encode_id(subject) if isinstance(subject, UUID) else b"\0" + encode_integer("subject", subject)


def read_state_statement(reader: Reader) -> Statement:
    height, timestamp_us = reader.read_integer(), reader.read_integer()
    account, hold = reader.read_option(read_account), reader.read_option(read_hold)
    return Statement(height, timestamp_us, account, hold, reader.read_bytes())


def read_statement(reader: Reader) -> AbsenceStatement:
    verifier_index, ids = reader.read_integer(2), reader.read_list(lambda item: decode_id(item.read_array(16)))
    return AbsenceStatement(verifier_index, frozenset(ids), reader.read_bytes())
