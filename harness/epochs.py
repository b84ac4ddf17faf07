"""Follows the epoch proofs of docs/epoch-formats.md from the genesis, and checks the chain's epochs and skip links."""

import struct
from collections.abc import Sequence
from typing import Any

from harness.crypto import hash_tagged
from harness.formats import HEADER, VOTE, ZERO_HASH, Committee, Header, Json, decode_header, verify_certificate
from harness.report import Report

SKIP_INTERVAL = 16


class Decoder:
    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def take_bytes(self, length: int) -> bytes:
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def take_fields(self, layout: str) -> tuple[Any, ...]:
        return struct.unpack(layout, self.take_bytes(struct.calcsize(layout)))

    def take_list(self, item_length: int = 1) -> bytes:
        """Returns the encoding of a list of fixed-size items, with its count."""
        count = self.take_bytes(4)
        return count + self.take_bytes(item_length * int.from_bytes(count, "little"))

    def take_header(self) -> bytes:
        return self.take_bytes(HEADER.size + 32 * self.data[self.offset + 1].bit_count())

    def take_config(self) -> tuple[int, Committee, bytes]:
        """Returns the epoch, the members and the encoding of an `EpochConfig`."""
        start, committee = self.offset, {}
        epoch, _, _, member_count = self.take_fields("<QHHI")
        for _ in range(member_count):
            (node_id,), _ = self.take_fields("<H"), self.take_list()
            _, stake, public_key = self.take_fields("<BQ32s")
            committee[node_id] = (public_key, stake)
            self.take_list()
            for _ in range(3 * self.take_bytes(1)[0]):
                self.take_list()
        _, has_block_interval = self.take_fields("<I?")
        self.take_fields("<IQQQQBI" if has_block_interval else "<QQQQBI")
        return epoch, committee, self.data[start : self.offset]


class Epochs:
    """`boundaries[e]` is the hash of the block that ends epoch `e`."""

    def __init__(self, genesis: Json) -> None:
        members = [(bytes.fromhex(node["public_key"]), node["stake"]) for node in genesis["nodes"]]
        self.committees: list[Committee] = [dict(enumerate(members))]
        self.boundaries: list[bytes] = []

    def add_proofs(self, cluster_id: bytes, proofs: bytes) -> None:
        """Raises ValueError at the first invalid proof."""
        decoder = Decoder(proofs)
        for epoch in range(decoder.take_fields("<I")[0]):
            boundary, certificate = decoder.take_header(), decoder.take_bytes(VOTE.size) + decoder.take_list(66)
            next_epoch, committee, config = decoder.take_config()
            verify_certificate(self.committees, cluster_id, boundary, certificate)
            previous_boundary = self.boundaries[-1] if self.boundaries else ZERO_HASH
            next_epoch_hash = hash_tagged("next-epoch", hash_tagged("epoch-config", config, 2) + previous_boundary, 2)
            header = decode_header(boundary)
            if (header.epoch, next_epoch, header.next_epoch_hash) != (epoch, epoch + 1, next_epoch_hash):
                raise ValueError(f"the boundary of epoch {epoch} does not commit to its proof's configuration")
            self.committees.append(committee)
            self.boundaries.append(hash_tagged("header", boundary))

    def check_headers(self, headers: Sequence[Header], hashes: Sequence[bytes], report: Report) -> None:
        epoch = 0
        for header, block_hash in zip(headers, hashes, strict=True):
            report.expect_equal("epochs", header.epoch, epoch, "header", header.height)
            if header.next_epoch_hash:
                report.expect_equal("epochs", [block_hash], self.boundaries[epoch : epoch + 1], "boundary", epoch)
                epoch += 1
            index, offset = divmod(header.height, SKIP_INTERVAL)
            if header.height and offset in (0, SKIP_INTERVAL - 1) and headers[1].version > 1:
                expected = hashes[SKIP_INTERVAL * (index if offset else get_skip_index(index))]
                report.expect_equal("hash_chain", header.skip_hash, expected, "the skip link of", header.height)
        report.figures["epoch"] = epoch


def get_skip_index(index: int) -> int:
    """Subtracts the last term of the greedy sum of numbers of the form 2^k - 1."""
    remainder, term = index, 0
    while remainder:
        term = (1 << (remainder + 1).bit_length() - 1) - 1
        remainder -= term
    return index - term
