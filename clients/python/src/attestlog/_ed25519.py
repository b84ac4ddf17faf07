"""Ed25519 verification under ZIP-215, the rules that the nodes apply.

libsodium accepts a subset of those signatures, which includes every honest one. A faulty verifier can put one from
outside the subset into a valid certificate, so a rejection is checked again here. All inputs are public, so the
arithmetic need not run in constant time.
"""

import hashlib

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

Point = tuple[int, int, int, int]  # Extended coordinates X, Y, Z, T (RFC 8032, section 5.1.4).

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_COFACTOR = 8
_CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
_SQRT_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)
_IDENTITY = (0, 1, 1, 0)
_BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
_BASE_Y = 4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME
_BASE_POINT = (_BASE_X, _BASE_Y, 1, _BASE_X * _BASE_Y % FIELD_PRIME)


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(public_key).verify(message, signature)
    except BadSignatureError:
        return verify_zip215(public_key, message, signature)
    return True


def verify_zip215(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Checks `[8][s]B == [8]R + [8][k]A`. R and A may be non-canonical or of small order; s must be reduced."""
    key_point, nonce_point = _decode_point(public_key), _decode_point(signature[:32])
    scalar = int.from_bytes(signature[32:], "little")
    if key_point is None or nonce_point is None or scalar >= GROUP_ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little") % GROUP_ORDER
    x1, y1, z1, _ = _multiply_point(_BASE_POINT, _COFACTOR * scalar)
    x2, y2, z2, _ = _multiply_point(_add_points(nonce_point, _multiply_point(key_point, challenge)), _COFACTOR)
    return (x1 * z2 - x2 * z1) % FIELD_PRIME == 0 and (y1 * z2 - y2 * z1) % FIELD_PRIME == 0


def _decode_point(encoded: bytes) -> Point | None:
    """Unlike RFC 8032, accepts an unreduced y, and x = 0 with the sign bit set."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if x * x % FIELD_PRIME != x_squared:
        x = x * _SQRT_MINUS_ONE % FIELD_PRIME
    if x * x % FIELD_PRIME != x_squared:
        return None
    if x & 1 != sign:
        x = -x % FIELD_PRIME
    return x, y, 1, x * y % FIELD_PRIME


def _add_points(first: Point, second: Point) -> Point:
    x1, y1, z1, t1 = first
    x2, y2, z2, t2 = second
    a = (y1 - x1) * (y2 - x2) % FIELD_PRIME
    b = (y1 + x1) * (y2 + x2) % FIELD_PRIME
    c = 2 * t1 * t2 * _CURVE_D % FIELD_PRIME
    d = 2 * z1 * z2 % FIELD_PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % FIELD_PRIME, g * h % FIELD_PRIME, f * g % FIELD_PRIME, e * h % FIELD_PRIME


def _multiply_point(point: Point, scalar: int) -> Point:
    product = _IDENTITY
    while scalar:
        if scalar & 1:
            product = _add_points(product, point)
        point = _add_points(point, point)
        scalar >>= 1
    return product
