"""The borsh decoder and the domain-separated hashes of docs/formats.md."""

from collections.abc import Callable

from blake3 import blake3

from .errors import VerificationError

HASH_SIZE = 32
ID_SIZE = 16
SIGNATURE_SIZE = 64
ZERO_HASH = bytes(HASH_SIZE)
_EPOCH = bytes(8)


def create_hasher(tag: str) -> Callable[[bytes], bytes]:
    """Returns the function `H(tag, data)`."""
    key = f"attestlog/1/{tag}".encode().ljust(32, b"\0")
    return lambda data: blake3(data, key=key).digest()


def compute_hash(tag: str, data: bytes) -> bytes:
    return create_hasher(tag)(data)


def compute_digest(tag: str, cluster_id: bytes, payload: bytes) -> bytes:
    """Returns the 32 bytes that a signature over `payload` covers."""
    return compute_hash(tag, cluster_id + _EPOCH + blake3(payload).digest())


def encode_integer(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def encode_list(items: list[bytes]) -> bytes:
    return encode_integer(len(items), 4) + b"".join(items)


def check_integer(name: str, value: int, bit_count: int) -> None:
    # The exact type excludes bool, float and Decimal.
    if type(value) is not int or not 0 <= value < 1 << bit_count:
        raise ValueError(f"{name} must be an int from 0 to 2**{bit_count} - 1, got {value!r}")


class Decoder:
    """Reads untrusted bytes. The size of the input bounds every decoded length."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, size: int) -> bytes:
        start, end = self.offset, self.offset + size
        if end > len(self.data):
            raise VerificationError(f"input of {len(self.data)} bytes ends within {size} bytes at offset {start}")
        self.offset = end
        return self.data[start:end]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "little")

    def read_bool(self) -> bool:
        value = self.read_integer(1)
        if value > 1:
            raise VerificationError(f"byte at offset {self.offset - 1} is {value}, expected 0 or 1")
        return value == 1

    def read_packed_list(self, item_size: int) -> bytes:
        """Returns the concatenated items of a list."""
        return self.read_bytes(self.read_integer(4) * item_size)

    def read_list(self, item_size: int) -> list[bytes]:
        return split_items(self.read_packed_list(item_size), item_size)

    def check_end(self) -> None:
        if self.offset != len(self.data):
            raise VerificationError(f"input has {len(self.data) - self.offset} trailing bytes")


def split_items(data: bytes, item_size: int) -> list[bytes]:
    return [data[offset : offset + item_size] for offset in range(0, len(data), item_size)]
