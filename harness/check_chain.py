"""Checks the hash chain, and every block and status that a server reported against it."""

import json
from concurrent.futures import Executor
from functools import partial

from harness.crypto import hash_tagged
from harness.epochs import Epochs
from harness.formats import (
    ZERO_HASH,
    Header,
    Json,
    compute_cluster_id,
    decode_header,
    split_headers,
    verify_finality_proof,
)
from harness.report import Report


class Chain:
    def __init__(self, encoding: bytes, pool: Executor) -> None:
        self.encodings = list(split_headers(encoding))
        self.headers = [decode_header(header) for header in self.encodings]
        self.hashes = list(pool.map(partial(hash_tagged, "header"), self.encodings, chunksize=500))
        self.height = len(self.headers) - 1

    def check_links(self, genesis: Json, report: Report) -> None:
        first = self.headers[0]
        expected = (compute_cluster_id(genesis), 0, ZERO_HASH, genesis["state_root"])
        actual = (first.cluster_id, first.height, first.parent_hash, first.state_root.hex())
        report.expect_equal("hash_chain", actual, expected, "the genesis header")
        for parent, parent_hash, header in zip(self.headers, self.hashes, self.headers[1:], strict=False):
            links = (header.cluster_id, header.height, header.parent_hash, header.first_position)
            expected_links = (parent.cluster_id, parent.height + 1, parent_hash, get_end_position(parent))
            report.expect_equal("hash_chain", links, expected_links, "header", header.height)
            report.expect_true("hash_chain", header.timestamp_us > parent.timestamp_us, "timestamp of", header.height)

    def check_final_state(self, genesis: Json, final: Json, report: Report) -> None:
        """A node that holds the last block, and whose own log passes the audit, holds the same log."""
        report.expect_equal("hash_chain", self.height, final["height"], "the number of headers")
        for name, block in final["heads"].items():
            self.check_block(name, block, report)
        epochs, cluster_id = Epochs(genesis), self.headers[0].cluster_id
        try:
            epochs.add_proofs(cluster_id, bytes.fromhex(final["epoch_proofs"]))
        except ValueError as error:
            report.expect_true("epochs", False, "an epoch proof:", error)
        epochs.check_headers(self.headers, self.hashes, report)
        for proof in {block["finality_proof"] for block in final["heads"].values()}:
            try:
                header = verify_finality_proof(epochs.committees, cluster_id, bytes.fromhex(proof))
                report.expect_true("certificate", header == self.encodings[-1], "a proof is of another header")
            except ValueError as error:
                report.expect_true("certificate", False, f"the proof of height {self.height}:", error)
        for name, audit in final["audits"].items():
            is_valid = audit["exit_code"] == 0 and json.loads(audit["output"])["valid"]
            report.expect_true("audit", is_valid, name, audit)

    def check_block(self, server: str, block: Json, report: Report) -> None:
        if block["height"] > self.height:
            report.expect_true("agreement", False, server, "returned a block beyond the final log:", block)
            return
        header = self.headers[block["height"]]
        expected = [self.hashes[header.height], header.parent_hash, header.delta_hash, header.state_root]
        actual = [block[field] for field in ("hash", "parent_hash", "delta_hash", "state_root")]
        report.expect_equal("agreement", actual, [value.hex() for value in expected], server, "block", header.height)

    def check_status(self, server: str, height: int, status: Json, report: Report) -> None:
        header = self.headers[height]
        expected = {"chain_head": self.hashes[height].hex(), "state_root": header.state_root.hex()}
        expected_status = expected | {"next_position": get_end_position(header)}
        report.expect_equal("agreement", status, expected_status, server, "status at height", height)


def get_end_position(header: Header) -> int:
    return header.first_position + header.entry_count
