"""A private key that signs envelopes."""

import os
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from ._messages import call_function, call_method, check_integer, encode_integer, encode_list, encode_text
from .genesis import Genesis
from .operations import Operation, encode_operation
from .proofs import ProofVerifier


class Signer:
    def __init__(self, genesis: Genesis, seed: bytes, index: int | None = None) -> None:
        """`seed` is the 32-byte Ed25519 private key. `index` is required for a key added after the genesis."""
        if type(seed) is not bytes or len(seed) != 32:
            raise ValueError("seed must be 32 bytes")
        self._genesis = genesis
        self._seed = seed
        self.public_key = call_function("get_public_key", seed).read_hash()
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

    def sign_envelope(self, operations: Sequence[Operation], *, allowed_currencies: Sequence[str] = ()) -> bytes:
        """Returns the canonical envelope of 1 to 8,192 valid operations that form whole groups.

        `allowed_currencies` are the codes outside ISO 4217 that a new account may have.
        """
        arguments = self._encode_key() + encode_list(operations, encode_operation)
        arguments += encode_list(list(allowed_currencies), encode_text)
        return call_method(ProofVerifier(self._genesis)._session, "sign_envelope", arguments).read_bytes()

    def _encode_key(self) -> bytes:
        return encode_integer("index", self.index, 16) + self._seed
