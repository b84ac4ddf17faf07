"""Operations, their ids and their compact encoding."""

import re
import secrets
import struct
import time
from collections.abc import Iterator, Sequence
from enum import IntEnum, IntFlag
from typing import NamedTuple
from uuid import UUID

from ._encoding import check_integer, encode_integer

NO_REFERENCE = bytes(16)
LINKED_FLAG = 0x10
REFERENCE_FLAG = 0x20
_STORED_VERSION = 1
_STORED_PREFIX = struct.Struct("<BI")
_STORED_LAYOUT = struct.Struct("<16sQQQ16sHB?")


class Kind(IntEnum):
    TRANSFER = 0
    OPEN_ACCOUNT = 1
    FREEZE = 2
    UNFREEZE = 3
    ADD_SIGNER = 4
    REVOKE_SIGNER = 5


class Permissions(IntFlag):
    TRANSFER = 1
    DEBIT_ISSUER = 2
    FREEZE = 4
    ADMINISTER = 8


class Operation(NamedTuple):
    """Store it with `serialize_operations` before submitting: only the same operations make a retry safe."""

    id: UUID
    debit: int
    credit: int = 0
    amount: int = 0
    reference: bytes = NO_REFERENCE
    code: int = 0
    kind: Kind = Kind.TRANSFER
    linked: bool = False


def generate_id() -> UUID:
    """Returns a UUIDv7 with the current time. By default it can enter the log for 60 s."""
    random_bits = secrets.randbits(80) & ~(0xF << 76 | 0x3 << 62)
    return UUID(int=time.time_ns() // 1_000_000 << 80 | 7 << 76 | 2 << 62 | random_bits)


def create_transfer(
    debit: int, credit: int, amount: int, *, linked: bool = False, code: int = 0, reference: bytes = NO_REFERENCE
) -> Operation:
    """`amount` is in minor units. `linked` ties the transfer to the next operation."""
    return Operation(generate_id(), debit, credit, amount, reference, code, Kind.TRANSFER, linked)


def create_open_account(account_id: int, currency: str, *, issuer: bool = False, linked: bool = False) -> Operation:
    if not re.fullmatch("[A-Z]{3}", currency):
        raise ValueError(f"currency must be three upper-case letters, got {currency!r}")
    reference = currency.encode().ljust(16, b"\0")
    return Operation(generate_id(), account_id, 0, 0, reference, int(issuer), Kind.OPEN_ACCOUNT, linked)


def create_freeze(account_id: int) -> Operation:
    return Operation(generate_id(), account_id, kind=Kind.FREEZE)


def create_unfreeze(account_id: int) -> Operation:
    return Operation(generate_id(), account_id, kind=Kind.UNFREEZE)


def create_add_signer(public_key: bytes, permissions: Permissions) -> Operation:
    if len(public_key) != 32:
        raise ValueError(f"public_key must have 32 bytes, got {len(public_key)}")
    debit, credit, reference = struct.unpack("<QQ16s", public_key)
    return Operation(generate_id(), debit, credit, int(permissions), reference, kind=Kind.ADD_SIGNER)


def create_revoke_signer(signer_index: int) -> Operation:
    return Operation(generate_id(), signer_index, kind=Kind.REVOKE_SIGNER)


def check_id(operation_id: UUID) -> None:
    if not isinstance(operation_id, UUID) or operation_id.version != 7:
        raise ValueError(f"id must be a uuid.UUID of version 7, got {operation_id!r}")


def check_operation(operation: Operation) -> None:
    check_id(operation.id)
    check_integer("debit", operation.debit, 64)
    check_integer("credit", operation.credit, 64)
    check_integer("amount", operation.amount, 64)
    check_integer("code", operation.code, 16)
    if type(operation.reference) is not bytes or len(operation.reference) != 16:
        raise ValueError(f"reference must be 16 bytes, got {operation.reference!r}")
    if type(operation.kind) is not Kind or type(operation.linked) is not bool:
        raise ValueError(f"kind must be a Kind and linked a bool, got {operation.kind!r} and {operation.linked!r}")


def iter_groups(operations: Sequence[Operation]) -> Iterator[list[Operation]]:
    """Yields each run of linked operations together with the operation that ends it."""
    group = []
    for operation in operations:
        group.append(operation)
        if not operation.linked:
            yield group
            group = []
    if group:
        raise ValueError(f"the last operation, {group[-1].id}, must not be linked")


def serialize_operations(operations: Sequence[Operation]) -> str:
    """Returns one line of text with every field of `operations`, which must form whole linked groups."""
    encoded = [_STORED_PREFIX.pack(_STORED_VERSION, len(operations))]
    for group in iter_groups(operations):
        for operation in group:
            check_operation(operation)
            encoded.append(_STORED_LAYOUT.pack(operation.id.bytes, *operation[1:]))
    return b"".join(encoded).hex()


def deserialize_operations(text: str) -> list[Operation]:
    """The inverse of `serialize_operations`. Truncated text raises ValueError."""
    try:
        rows = _STORED_LAYOUT.iter_unpack(bytes.fromhex(text)[_STORED_PREFIX.size :])
        operations = [
            Operation(UUID(bytes=raw_id), debit, credit, amount, reference, code, Kind(kind), linked)
            for raw_id, debit, credit, amount, reference, code, kind, linked in rows
        ]
        if serialize_operations(operations) != text.strip().lower():
            raise ValueError(f"the version is not {_STORED_VERSION}, or the count is not {len(operations)}")
    except (ValueError, struct.error) as error:
        raise ValueError(f"the stored operations are invalid: {error}") from error
    return operations


def encode_compact(operation: Operation) -> bytes:
    debit, credit, amount, code = (
        encode_integer(value, (value.bit_length() + 7) // 8)
        for value in (operation.debit, operation.credit, operation.amount, operation.code)
    )
    reference = b"" if operation.reference == NO_REFERENCE else operation.reference
    flags = operation.kind | (LINKED_FLAG if operation.linked else 0) | (REFERENCE_FLAG if reference else 0)
    prefix = bytes((flags, len(debit) | len(credit) << 4, len(amount) | len(code) << 4))
    return b"".join((prefix, operation.id.bytes, debit, credit, amount, code, reference))
