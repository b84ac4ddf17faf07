"""Verified headers and runs of blocks from one server."""

from collections.abc import Callable

from ._transport import Deadline, Server, get_hex_field
from .blocks import Block, Header
from .errors import VerificationError
from .proofs import ProofVerifier

_MAX_RUN_SECONDS = 0.1
_MAX_RUN_BYTES = 64 << 10  # About 2,500 entries, which take far longer to verify than a certificate.


class ChainReader:
    def __init__(self, verifier: ProofVerifier, record_height: Callable[[int], None]) -> None:
        self._verifier = verifier
        self._record_height = record_height

    def fetch_header(self, server: Server, height: int, deadline: Deadline) -> Header:
        reply = server.fetch_json(f"/v1/blocks/{height}?min_height={height}", deadline)
        return self._verifier.verify_finality(get_hex_field(reply, "finality_proof"))

    def fetch_blocks(self, server: Server, first_height: int, last_height: int, deadline: Deadline) -> list[Block]:
        """Returns one or more blocks from `first_height`. Such a run needs only one certificate check."""
        run_deadline = Deadline(min(_MAX_RUN_SECONDS, deadline.remaining / 4))
        encoded_blocks, byte_count = [], 0
        for height in range(first_height, max(first_height, last_height) + 1):
            reply = server.fetch_json(f"/v1/blocks/{height}?body=true&min_height={height}", deadline)
            encoded_blocks.append(get_hex_field(reply, "block"))
            byte_count += len(encoded_blocks[-1])
            if byte_count >= _MAX_RUN_BYTES or not run_deadline.remaining:
                break
        blocks = self._verifier.verify_blocks(encoded_blocks, get_hex_field(reply, "finality_proof"))
        if blocks[0].header.height != first_height:
            raise VerificationError(f"reply has the block at height {blocks[0].header.height}, expected {first_height}")
        self._record_height(blocks[-1].header.height)
        return blocks
