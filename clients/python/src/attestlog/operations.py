"""Operations and their ids."""

import re
import struct
from collections.abc import Sequence
from enum import IntEnum, IntFlag
from typing import Literal, NamedTuple
from uuid import UUID, SafeUUID

from . import _native
from ._messages import Reader, call_function, check_integer, encode_list, encode_text

NO_REFERENCE = bytes(16)
OPERATION_LAYOUT = struct.Struct("<16sQQQ16sHB??16s")
_GENERATE_ID_REQUEST = encode_text("generate_id")

FreezeDirection = Literal["both", "debit", "credit"]


class Kind(IntEnum):
    TRANSFER = 0
    OPEN_ACCOUNT = 1
    FREEZE = 2
    UNFREEZE = 3
    ADD_SIGNER = 4
    REVOKE_SIGNER = 5
    HOLD = 6
    CAPTURE = 7
    VOID = 8
    EXPIRE_HOLD = 9
    SET_LIMITS = 10
    SET_PERMISSIONS = 11
    RECORD_BATCH = 12
    SCHEDULE_EPOCH = 13
    ACTIVATE_EPOCH = 14
    CANCEL_EPOCH = 15


class Permissions(IntFlag):
    TRANSFER = 1
    DEBIT_ISSUER = 2
    FREEZE = 4
    ADMINISTER = 8
    LIMITS = 16


KINDS = tuple(Kind)
_TRANSFER = Kind.TRANSFER  # Python 3.11 takes 0.2 µs to look up a member.


class Operation(NamedTuple):
    """Only a transfer's and a hold's fields are what their names say; read the other kinds through `parameters`."""

    id: UUID
    debit: int
    credit: int = 0
    amount: int = 0
    reference: bytes = NO_REFERENCE
    code: int = 0
    kind: Kind = Kind.TRANSFER
    linked: bool = False
    up_to: bool = False
    argument: bytes = NO_REFERENCE

    @property
    def parameters(self) -> dict[str, str]:
        """What the operation asks for, as text, under the names of the HTTP API."""
        reader = call_function("describe_operation", encode_operation(self))
        return dict(reader.read_list(lambda item: (item.read_text(), item.read_text())))


_create_object, _set_attribute, _UNKNOWN_SAFETY = object.__new__, object.__setattr__, SafeUUID.unknown


def decode_id(raw_id: bytes) -> UUID:
    # The constructor's checks would take as long as the rest of decoding an entry.
    operation_id = _create_object(UUID)
    _set_attribute(operation_id, "int", int.from_bytes(raw_id))
    _set_attribute(operation_id, "is_safe", _UNKNOWN_SAFETY)
    return operation_id


def generate_id() -> UUID:
    """Returns a UUIDv7 with the cluster's time, once a client exists. By default it can enter the log for 60 s."""
    return decode_id(_native.call_function(_GENERATE_ID_REQUEST)[1:])


def create_transfer(
    debit: int,
    credit: int,
    amount: int,
    *,
    linked: bool = False,
    code: int = 0,
    reference: bytes | str = NO_REFERENCE,
    up_to: bool = False,
) -> Operation:
    """`amount` is in minor units, and with `up_to` the most that may move. `linked` ties it to the next operation."""
    reference = parse_reference(reference) if isinstance(reference, str) else reference
    fields = (generate_id(), debit, credit, amount, reference, code, _TRANSFER, linked, up_to, NO_REFERENCE)
    return tuple.__new__(Operation, fields)


def create_hold(
    debit: int,
    credit: int,
    amount: int,
    timeout_seconds: int,
    *,
    linked: bool = False,
    code: int = 0,
    reference: bytes | str = NO_REFERENCE,
) -> Operation:
    """Reserves `amount` and moves nothing. The id of the logged operation is the hold's."""
    hold = _create_operation(
        Kind.HOLD, linked, debit=debit, credit=credit, amount=amount, timeout_seconds=timeout_seconds
    )
    return hold._replace(code=code, reference=parse_reference(reference) if isinstance(reference, str) else reference)


def create_capture(hold_id: UUID, amount: int | None = None, *, linked: bool = False) -> Operation:
    """Moves `amount`, by default all that is held, and releases the rest."""
    return _create_operation(Kind.CAPTURE, linked, {"hold_id": str(hold_id)}, amount=amount)


def create_void(hold_id: UUID, *, linked: bool = False) -> Operation:
    return _create_operation(Kind.VOID, linked, {"hold_id": str(hold_id)})


def create_open_account(account_id: int, currency: str, *, issuer: bool = False, linked: bool = False) -> Operation:
    if not re.fullmatch("[A-Z]{3}", currency):
        raise ValueError(f"currency must be three upper-case letters, got {currency!r}")
    texts = {"currency": currency, "account_kind": "issuer" if issuer else "wallet"}
    return _create_operation(Kind.OPEN_ACCOUNT, linked, texts, account=account_id)


def create_set_limits(
    account_id: int, *, min_balance: int | None = None, max_balance: int | None = None, linked: bool = False
) -> Operation:
    """Replaces both limits. None is the default of the account's kind."""
    return _create_operation(
        Kind.SET_LIMITS, linked, account=account_id, min_balance=min_balance, max_balance=max_balance
    )


def create_freeze(account_id: int, *, direction: FreezeDirection = "both", linked: bool = False) -> Operation:
    return _create_operation(Kind.FREEZE, linked, {"direction": direction}, account=account_id)


def create_unfreeze(account_id: int, *, direction: FreezeDirection = "both", linked: bool = False) -> Operation:
    return _create_operation(Kind.UNFREEZE, linked, {"direction": direction}, account=account_id)


def create_add_signer(public_key: bytes, permissions: Permissions, *, linked: bool = False) -> Operation:
    if len(public_key) != 32:
        raise ValueError(f"public_key must have 32 bytes, got {len(public_key)}")
    return _create_operation(Kind.ADD_SIGNER, linked, {"public_key": public_key.hex()}, permissions=int(permissions))


def create_set_permissions(signer_index: int, permissions: Permissions, *, linked: bool = False) -> Operation:
    return _create_operation(Kind.SET_PERMISSIONS, linked, signer=signer_index, permissions=int(permissions))


def create_revoke_signer(signer_index: int, *, linked: bool = False) -> Operation:
    return _create_operation(Kind.REVOKE_SIGNER, linked, signer=signer_index)


def parse_reference(text: str) -> bytes:
    """Takes up to 16 printable ASCII characters, 32 hexadecimal digits or a UUID, as the gateway does."""
    return call_function("parse_reference", encode_text(text)).read_array(16)


def _create_operation(
    kind: Kind, linked: bool, texts: dict[str, str] | None = None, **integers: int | None
) -> Operation:
    fields = list((texts or {}).items())
    for name, value in integers.items():
        if type(value) is int:
            fields.append((name, str(value)))
        elif value is not None:
            raise ValueError(f"{name} must be an int, got {value!r}")
    arguments = bytes([kind]) + encode_list(fields, lambda field: encode_text(field[0]) + encode_text(field[1]))
    return _read_operation(call_function("create_operation", arguments))._replace(linked=linked)


def serialize_operations(operations: Sequence[Operation]) -> str:
    """Returns one line of text with every field of `operations`, which must form whole linked groups."""
    return call_function("serialize_operations", encode_list(operations, encode_operation)).read_text()


def deserialize_operations(text: str) -> list[Operation]:
    """The inverse of `serialize_operations`. Truncated text raises ValueError."""
    return call_function("deserialize_operations", encode_text(text)).read_list(_read_operation)


def encode_id(operation_id: UUID) -> bytes:
    if not isinstance(operation_id, UUID) or operation_id.int >> 62 & 0x3C003 != 0x1C002:
        raise ValueError(f"id must be a uuid.UUID of version 7, got {operation_id!r}")
    return operation_id.int.to_bytes(16)


def encode_operation(operation: Operation) -> bytes:
    operation_id, debit, credit, amount, reference, code, kind, linked, up_to, argument = operation
    # One test for the common case. The exact type excludes bool, float and Decimal.
    are_integers = type(debit) is type(credit) is type(amount) is type(code) is int
    if not are_integers or (debit | credit | amount) >> 64 or code >> 16:
        for name, value in (("debit", debit), ("credit", credit), ("amount", amount)):
            check_integer(name, value, 64)
        check_integer("code", code, 16)
    if not (type(reference) is type(argument) is bytes and len(reference) == len(argument) == 16):
        raise ValueError(f"reference must be 16 bytes, like argument, got {reference!r} and {argument!r}")
    if type(kind) is not Kind or not type(linked) is type(up_to) is bool:
        raise ValueError(f"kind must be a Kind, and linked and up_to bools, got {kind!r}, {linked!r} and {up_to!r}")
    raw_id = encode_id(operation_id)
    return OPERATION_LAYOUT.pack(raw_id, debit, credit, amount, reference, code, kind, linked, up_to, argument)


def _read_operation(reader: Reader) -> Operation:
    raw_id, debit, credit, amount, reference, code, kind, *rest = reader.read_fields(OPERATION_LAYOUT)
    return Operation(decode_id(raw_id), debit, credit, amount, reference, code, KINDS[kind], *rest)
