"""Verifiers' signed statements that an account does not exist."""

import secrets
import struct

from blake3 import blake3

from ._encoding import SIGNATURE_SIZE, Decoder
from ._transport import Deadline, Server
from .errors import VerificationError
from .proofs import ProofVerifier

_QUERY_INDEX = 13  # Of Query::AccountDenials and Answer::AccountDenials
_DOMAIN = b"attestlog/2/account-denial".ljust(32, b"\0")


class DenialCollector:
    def __init__(self, verifier: ProofVerifier, account_id: int, min_height: int) -> None:
        self._verifier = verifier
        self._request = struct.pack("<Q", account_id) + secrets.token_bytes(16)
        self._min_height = min_height
        self._verifier_indexes: set[int] = set()

    def fetch_denials(self, server: Server, is_fresh: bool, deadline: Deadline) -> bool:
        """Returns whether a blocking set has denied the account, through this and earlier servers."""
        query = struct.pack("<QB", self._min_height, _QUERY_INDEX) + self._request
        decoder = Decoder(server.fetch_bytes(f"/v1/query?fresh={str(is_fresh).lower()}", deadline, query))
        if not decoder.read_bool():
            return False
        decoder.read_bytes(9)  # The reply's height and the answer's index
        genesis = self._verifier.genesis
        for denial in decoder.read_list(10 + SIGNATURE_SIZE):
            index, height, signature = struct.unpack("<HQ64s", denial)
            if height < self._min_height:
                raise VerificationError(f"denial is for height {height}, below {self._min_height}")
            payload_hash = blake3(self._request + struct.pack("<Q", height)).digest()
            digest = blake3(genesis.cluster_id + bytes(8) + payload_hash, key=_DOMAIN).digest()
            self._verifier._verify_signature(index, digest, signature)
            self._verifier_indexes.add(index)
        return 3 * self._verifier._sum_stake(self._verifier_indexes) >= genesis.total_stake
