"""Requests to the native library, and its responses. crates/binding defines their layout."""

import struct
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from . import _native
from .errors import (
    AttestlogError,
    LogDivergedError,
    RequestError,
    UnavailableError,
    UnconfirmedError,
    VerificationError,
)

T = TypeVar("T")

_LENGTH = struct.Struct("<I")
_REFUSED_STATUS = 2
_ERROR_TYPES: dict[int, type[Exception]] = {
    1: ValueError,
    3: UnavailableError,
    4: LogDivergedError,
    5: VerificationError,
    6: AttestlogError,
    7: UnconfirmedError,
}


def check_integer(name: str, value: int, bit_count: int) -> None:
    # The exact type excludes bool, float and Decimal.
    if type(value) is not int or not 0 <= value < 1 << bit_count:
        raise ValueError(f"{name} must be an int from 0 to 2**{bit_count} - 1, got {value!r}")


def encode_integer(name: str, value: int, bit_count: int = 64) -> bytes:
    check_integer(name, value, bit_count)
    return value.to_bytes(bit_count // 8, "little")


def encode_bytes(data: bytes) -> bytes:
    return _LENGTH.pack(len(data)) + data


def encode_text(text: str) -> bytes:
    return encode_bytes(text.encode())


def encode_list(items: Sequence[T], encode_item: Callable[[T], bytes]) -> bytes:
    return _LENGTH.pack(len(items)) + b"".join(map(encode_item, items))


def encode_option(value: T | None, encode_value: Callable[[T], bytes]) -> bytes:
    return b"\0" if value is None else b"\1" + encode_value(value)


class Reader:
    __slots__ = ("data", "offset")

    def __init__(self, data: bytes, offset: int = 0) -> None:
        self.data = data
        self.offset = offset

    def read_fields(self, layout: struct.Struct) -> tuple[Any, ...]:
        fields = layout.unpack_from(self.data, self.offset)
        self.offset += layout.size
        return fields

    def read_array(self, size: int) -> bytes:
        self.offset += size
        return self.data[self.offset - size : self.offset]

    def read_integer(self, size: int = 8, *, signed: bool = False) -> int:
        return int.from_bytes(self.read_array(size), "little", signed=signed)

    def read_balance(self) -> int:
        return self.read_integer(16, signed=True)

    def read_bool(self) -> bool:
        return self.read_array(1) == b"\1"

    def read_length(self) -> int:
        length: int = _LENGTH.unpack_from(self.data, self.offset)[0]
        self.offset += 4
        return length

    def read_bytes(self, item_size: int = 1) -> bytes:
        """Returns a list of items of a fixed size, undecoded."""
        start = self.offset + 4
        self.offset = start + _LENGTH.unpack_from(self.data, self.offset)[0] * item_size
        return self.data[start : self.offset]

    def read_text(self) -> str:
        return self.read_bytes().decode()

    def read_hash(self) -> bytes:
        return self.read_array(32)

    def read_list(self, read_item: Callable[["Reader"], T]) -> list[T]:
        length = self.read_length()
        return [read_item(self) for _ in range(length)] if length else []

    def read_option(self, read_value: Callable[["Reader"], T]) -> T | None:
        return read_value(self) if self.read_bool() else None


def open_response(response: bytes) -> Reader:
    """Returns a reader of the result, or raises the error."""
    reader, status = Reader(response, 1), response[0]
    if not status:
        return reader
    status_code, message = reader.read_integer(2), reader.read_text()
    raise RequestError(message, status_code) if status == _REFUSED_STATUS else _ERROR_TYPES[status](message)


def call_function(method: str, arguments: bytes = b"") -> Reader:
    return open_response(_native.call_function(encode_text(method) + arguments))


def call_method(session: _native.Session, method: str, arguments: bytes = b"") -> Reader:
    return open_response(session.call_method(encode_text(method) + arguments))


def open_session(settings: bytes) -> _native.Session:
    return _create_session(lambda: _native.Session(settings))


def reopen_session(session: _native.Session) -> _native.Session:
    return _create_session(session.reopen)


def _create_session(create: Callable[[], _native.Session]) -> _native.Session:
    try:
        return create()
    except _native.OpenError as error:
        response = error.args[0]
    open_response(response)
    raise AssertionError("an OpenError holds an error response")
