"""A private key that signs envelopes."""

import os
import stat
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from nacl.signing import SigningKey

from ._encoding import check_integer, compute_digest
from .genesis import Genesis
from .operations import Operation, encode_compact


class Signer:
    def __init__(self, genesis: Genesis, seed: bytes, index: int | None = None) -> None:
        """`seed` is the 32-byte Ed25519 private key. `index` is required for a key added after the genesis."""
        self._cluster_id = genesis.cluster_id
        self._key = SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)
        if index is None:
            if self.public_key not in genesis.signer_keys:
                raise ValueError(f"public key {self.public_key.hex()} is not in the genesis; pass its signer index")
            index = genesis.signer_keys.index(self.public_key)
        check_integer("index", index, 16)
        self.index = index

    @classmethod
    def load_file(cls, genesis: Genesis, path: str | os.PathLike[str], index: int | None = None) -> Self:
        """Reads a key file of `attestlog keygen`."""
        mode = stat.S_IMODE(os.stat(path).st_mode)
        if os.name == "posix" and mode & 0o027:
            raise ValueError(f"key file {path} has mode {mode:04o}, expected at most 0640")
        try:
            return cls(genesis, bytes.fromhex(Path(path).read_text(errors="replace")), index)
        except ValueError as error:
            raise ValueError(f"key file {path}: {error}") from error

    def sign_envelope(self, operations: Sequence[Operation]) -> bytes:
        """Returns the canonical envelope of 1 to 8,192 valid operations that form whole groups."""
        payload = struct.pack("<HH", self.index, len(operations)) + b"".join(map(encode_compact, operations))
        return payload + self._key.sign(compute_digest("envelope", self._cluster_id, payload)).signature
