"""The genesis file, which is the client's only root of trust."""

import json
from dataclasses import dataclass, field, replace
from os import PathLike
from pathlib import Path
from typing import Any, Self

from ._messages import Reader, call_function, encode_bytes, encode_list, encode_text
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
    epoch_proofs: bytes | None = field(default=None, repr=False, compare=False)
    checkpoint: str | None = field(default=None, compare=False)

    @classmethod
    def load_file(cls, path: str | PathLike[str]) -> Self:
        """Reads a `genesis.json` that was obtained out of band, and any `epochs.bin` and `checkpoint` beside it."""
        try:
            genesis = cls.parse_document(json.loads(Path(path).read_bytes()))
        except ValueError as error:
            raise ValueError(f"{path}: {error}") from error
        proofs_path, checkpoint_path = Path(path).with_name("epochs.bin"), Path(path).with_name("checkpoint")
        return replace(
            genesis,
            epoch_proofs=proofs_path.read_bytes() if proofs_path.exists() else None,
            checkpoint=checkpoint_path.read_text().strip() if checkpoint_path.exists() else None,
        )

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


def encode_trust(genesis: Genesis, epoch_proofs: bytes | None, checkpoint: str | None) -> bytes:
    proof_lists = [proofs for proofs in (genesis.epoch_proofs, epoch_proofs) if proofs is not None]
    checkpoints = [text for text in (genesis.checkpoint, checkpoint) if text is not None]
    return (
        encode_text(genesis.json_text) + encode_list(proof_lists, encode_bytes) + encode_list(checkpoints, encode_text)
    )
