"""A client for the attestlog payment log that verifies every outcome, balance and block."""

from .async_client import AsyncClient
from .blocks import Block, Entry, Header, Movement, Result
from .client import Client
from .errors import (
    AttestlogError,
    LogDivergedError,
    RequestError,
    UnavailableError,
    UnconfirmedError,
    VerificationError,
)
from .follower import AsyncLogFollower, Cursor, LogFollower
from .genesis import Genesis, Verifier
from .history import HistoryEntry, HistoryPage, PastBalance
from .operations import (
    Kind,
    Operation,
    Permissions,
    create_add_signer,
    create_capture,
    create_freeze,
    create_hold,
    create_open_account,
    create_revoke_signer,
    create_set_limits,
    create_set_permissions,
    create_transfer,
    create_unfreeze,
    create_void,
    deserialize_operations,
    generate_id,
    serialize_operations,
)
from .outcomes import Outcome, Status, UnknownReason
from .proofs import AbsenceStatement, Account, Hold, ProofVerifier, Statement
from .signer import Signer

__all__ = [
    "AbsenceStatement",
    "Account",
    "AsyncClient",
    "AsyncLogFollower",
    "AttestlogError",
    "Block",
    "Client",
    "Cursor",
    "Entry",
    "Genesis",
    "Header",
    "HistoryEntry",
    "HistoryPage",
    "Hold",
    "Kind",
    "LogDivergedError",
    "LogFollower",
    "Movement",
    "Operation",
    "Outcome",
    "PastBalance",
    "Permissions",
    "ProofVerifier",
    "RequestError",
    "Result",
    "Signer",
    "Statement",
    "Status",
    "UnavailableError",
    "UnconfirmedError",
    "UnknownReason",
    "VerificationError",
    "Verifier",
    "create_add_signer",
    "create_capture",
    "create_freeze",
    "create_hold",
    "create_open_account",
    "create_revoke_signer",
    "create_set_limits",
    "create_set_permissions",
    "create_transfer",
    "create_unfreeze",
    "create_void",
    "deserialize_operations",
    "generate_id",
    "serialize_operations",
]
