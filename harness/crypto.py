"""BLAKE3 and Ed25519 in plain Python, so that the checks share no code with the product.

Both are slow and not constant-time. Use them only with test keys.
"""

import hashlib
import struct
from collections.abc import Sequence

INITIAL_VECTOR = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
CHUNK_START, CHUNK_END, PARENT, ROOT, KEYED = 1, 2, 4, 8, 16
CHUNK_BYTES = 1024
WORD_MASK = 0xFFFFFFFF


def build_schedule() -> list[tuple[int, ...]]:
    """Returns the four state indexes and two message indexes of each of the 56 quarter rounds."""
    order = list(range(16))
    schedule: list[tuple[int, ...]] = []
    for _ in range(7):
        schedule += [(*cells, order[2 * i], order[2 * i + 1]) for i, cells in enumerate(COLUMNS + DIAGONALS)]
        order = [order[index] for index in PERMUTATION]
    return schedule


SCHEDULE = build_schedule()


def compress_block(chaining: Sequence[int], block: bytes, counter: int, flags: int) -> list[int]:
    words = struct.unpack("<16I", block.ljust(64, b"\0"))
    state = [*chaining, *INITIAL_VECTOR[:4], counter, 0, len(block), flags]
    for i, j, k, m, first, second in SCHEDULE:
        a, b, c, d = state[i], state[j], state[k], state[m]
        for word, d_rotation, b_rotation in ((words[first], 16, 12), (words[second], 8, 7)):
            a = (a + b + word) & WORD_MASK
            d = ((d ^ a) * 0x100000001 >> d_rotation) & WORD_MASK
            c = (c + d) & WORD_MASK
            b = ((b ^ c) * 0x100000001 >> b_rotation) & WORD_MASK
        state[i], state[j], state[k], state[m] = a, b, c, d
    return [state[index] ^ state[index + 8] for index in range(8)]


def hash_subtree(key: Sequence[int], data: bytes, counter: int, mode: int, root_flag: int) -> bytes:
    if len(data) > CHUNK_BYTES:
        split = 1 << ((len(data) - 1).bit_length() - 1)
        left = hash_subtree(key, data[:split], counter, mode, 0)
        right = hash_subtree(key, data[split:], counter + split // CHUNK_BYTES, mode, 0)
        return struct.pack("<8I", *compress_block(key, left + right, 0, mode | PARENT | root_flag))
    chaining = key
    for offset in range(0, max(len(data), 1), 64):
        flags = mode | (CHUNK_START if offset == 0 else 0) | (CHUNK_END | root_flag if offset + 64 >= len(data) else 0)
        chaining = compress_block(chaining, data[offset : offset + 64], counter, flags)
    return struct.pack("<8I", *chaining)


def hash_unkeyed(data: bytes) -> bytes:
    return hash_subtree(INITIAL_VECTOR, data, 0, 0, ROOT)


def hash_tagged(tag: str, data: bytes, version: int = 1) -> bytes:
    """`H(tag, data)` of docs/formats.md."""
    key = struct.unpack("<8I", f"attestlog/{version}/{tag}".encode().ljust(32, b"\0"))
    return hash_subtree(key, data, 0, KEYED, ROOT)


Point = tuple[int, int, int, int]
PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME


def add_points(left: Point, right: Point) -> Point:
    a = (left[1] - left[0]) * (right[1] - right[0]) % PRIME
    b = (left[1] + left[0]) * (right[1] + right[0]) % PRIME
    c = 2 * left[3] * right[3] * CURVE_D % PRIME
    d = 2 * left[2] * right[2] % PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


def multiply_point(scalar: int, point: Point) -> Point:
    result = (0, 1, 1, 0)
    for bit in bin(scalar)[2:]:
        result = add_points(result, result)
        if bit == "1":
            result = add_points(result, point)
    return result


def encode_point(point: Point) -> bytes:
    inverse = pow(point[2], -1, PRIME)
    x, y = point[0] * inverse % PRIME, point[1] * inverse % PRIME
    return (y | (x & 1) << 255).to_bytes(32, "little")


def decode_point(encoding: bytes) -> Point:
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(x_squared, (PRIME + 3) // 8, PRIME)
    if (x * x - x_squared) % PRIME:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if (x * x - x_squared) % PRIME:
        raise ValueError(f"{encoding.hex()} is not a curve point")
    x = PRIME - x if x & 1 != sign else x
    return x, y, 1, x * y % PRIME


BASE_POINT = decode_point((4 * pow(5, -1, PRIME) % PRIME).to_bytes(32, "little"))


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % GROUP_ORDER


def sign_message(seed: bytes, message: bytes) -> bytes:
    expanded = hashlib.sha512(seed).digest()
    secret = int.from_bytes(expanded[:32], "little") & (2**254 - 8) | 2**254
    public_key = encode_point(multiply_point(secret, BASE_POINT))
    nonce = hash_to_scalar(expanded[32:] + message)
    commitment = encode_point(multiply_point(nonce, BASE_POINT))
    response = (nonce + hash_to_scalar(commitment + public_key + message) * secret) % GROUP_ORDER
    return commitment + response.to_bytes(32, "little")


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        key_point, commitment = decode_point(public_key), decode_point(signature[:32])
    except ValueError:
        return False
    challenge = hash_to_scalar(signature[:32] + public_key + message)
    expected = add_points(commitment, multiply_point(challenge, key_point))
    return encode_point(multiply_point(int.from_bytes(signature[32:], "little"), BASE_POINT)) == encode_point(expected)
