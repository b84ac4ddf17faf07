"""The genesis file, which is the client's only root of trust."""

import json
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any, Self

from ._messages import Reader, call_function, encode_text
from .blocks import Header, read_header


@dataclass(frozen=True, slots=True)
class Verifier:
    name: str
    stake: int
    public_key: bytes


@dataclass(frozen=True, slots=True)
class Genesis:
    cluster_id: bytes
    header: Header
    verifiers: tuple[Verifier, ...]
    signer_keys: tuple[bytes, ...]
    id_window_after_ms: int
    json_text: str = field(repr=False, compare=False)

    @classmethod
    def load_file(cls, path: str | PathLike[str]) -> Self:
        """Reads a `genesis.json` that was obtained out of band."""
        try:
            return cls.parse_document(json.loads(Path(path).read_bytes()))
        except ValueError as error:
            raise ValueError(f"{path}: {error}") from error

    @classmethod
    def parse_document(cls, document: dict[str, Any]) -> Self:
        text = json.dumps(document)
        reader = call_function("parse_genesis", encode_text(text))
        header = read_header(reader)
        verifiers = reader.read_list(lambda item: Verifier(item.read_text(), item.read_integer(), item.read_hash()))
        signer_keys = reader.read_list(Reader.read_hash)
        return cls(header.cluster_id, header, tuple(verifiers), tuple(signer_keys), reader.read_integer(4), text)

    @property
    def total_stake(self) -> int:
        return sum(verifier.stake for verifier in self.verifiers)
