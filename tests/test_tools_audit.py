"""The audit names the height of any byte changed on disk."""

import itertools
import json
import re
import shutil
import uuid

from harness.cluster import wait_until

NODE = "verifier-0"
HEADER_BYTES = 230
SIGNATURE_BYTES = 64
SECTOR_BYTES = 512
SECTOR_HEADER_BYTES = 16


def audit_changed_byte(cluster, path, offset):
    """Inverts a bit of the file during one audit, and returns the heights that the audit names."""
    original = path.read_bytes()
    path.write_bytes(original[:offset] + bytes([original[offset] ^ 1]) + original[offset + 1 :])
    result = cluster.try_command("audit", "--node", NODE, "--json")
    path.write_bytes(original)
    assert result.returncode == 1 and result.stdout, f"{path.name}, offset {offset}: {result.stdout} {result.stderr}"
    report = json.loads(result.stdout)
    assert all(f"height {report[name]}" in result.stderr for name in ["failed_height", "last_failed_height"])
    return range(report["failed_height"], report["last_failed_height"] + 1)


def read_journal_payload(path):
    """Returns the file without its sector headers, which can interrupt a record."""
    data = path.read_bytes()
    offsets = range(0, len(data), SECTOR_BYTES)
    return b"".join(data[offset + SECTOR_HEADER_BYTES : offset + SECTOR_BYTES] for offset in offsets)


def audit_changed_payload_byte(cluster, path, payload_offset):
    sector_count = payload_offset // (SECTOR_BYTES - SECTOR_HEADER_BYTES) + 1
    return list(audit_changed_byte(cluster, path, payload_offset + sector_count * SECTOR_HEADER_BYTES))


def record_unsealed_transfer(cluster, data_directory):
    """Stops the node with a transfer and later blocks in its journal. Returns the transfer, or None if it is sealed."""
    cluster.run_command("cluster", "up")
    transfer = cluster.run_json("transfer", "--debit=1", "--credit=2", "--amount=250")
    later_height = cluster.run_json("transfer", "--debit=2", "--credit=1", "--amount=1")["height"]
    cluster.run_command("compare", "--height", later_height + 2)
    cluster.run_command("cluster", "stop", NODE)
    segment_names = [path.name for path in data_directory.glob("segments/*.segment")]
    return transfer if all(get_heights(name).stop <= transfer["height"] for name in segment_names) else None


def get_heights(segment_name):
    first_height, last_height = re.findall(r"\d+", segment_name)[:2]
    return range(int(first_height), int(last_height) + 1)


def test_changed_block_result_or_certificate_in_the_journal(start_local_cluster):
    cluster = start_local_cluster("--accounts=10")
    data_directory = cluster.get_data_directory(NODE)
    transfer = wait_until(lambda: record_unsealed_transfer(cluster, data_directory), "a transfer stays unsealed")
    receipt, height = bytes.fromhex(transfer["receipt"]), transfer["height"]
    assert cluster.run_json("audit", "--node", NODE, "--replay")["height"] > height

    payloads = {path: read_journal_payload(path) for path in (data_directory / "journal").iterdir()}
    path, payload = next((path, payload) for path, payload in payloads.items() if receipt[:HEADER_BYTES] in payload)
    id_offset = payload.index(uuid.UUID(transfer["id"]).bytes)
    header_offset = payload.rindex(receipt[:HEADER_BYTES], 0, id_offset)
    # The id is followed by one byte each of debit, credit and amount, the signature, and the result.
    amount_offset = id_offset + 16 + 2
    result_offset = amount_offset + 1 + SIGNATURE_BYTES
    assert [payload[offset] for offset in (amount_offset, result_offset)] == [250, 0]
    for offset in (header_offset + 200, amount_offset, result_offset):
        assert audit_changed_payload_byte(cluster, path, offset) == [height]

    # A verifier need not store a certificate for each block. Its record starts with tag 3, the length, and the
    # phase, view, height and block hash. The tag tells it from a vote record, which repeats those fields.
    def find_certificate(height):
        block_hash = bytes.fromhex(cluster.run_json("cutoff", height)["chain_head"])
        pattern = b"\x03.{4}\x01.{8}" + re.escape(height.to_bytes(8, "little") + block_hash) + b"[\x03\x04]\0\0\0"
        return re.search(pattern, payload, re.DOTALL)

    certified_height = next(candidate for candidate in itertools.count(height) if find_certificate(candidate))
    signature_offset = find_certificate(certified_height).end() + 20
    assert audit_changed_payload_byte(cluster, path, signature_offset) == [certified_height]


def test_changed_or_removed_segment(start_local_cluster):
    cluster = start_local_cluster("--accounts=100")
    segment_directory = cluster.get_data_directory(NODE) / "segments"
    load = cluster.start_command("bench", "--rate=500", "--duration=10m")
    # The journal holds a segment's blocks too until the manifest is written, which precedes the next segment.
    wait_until(lambda: len(list(segment_directory.glob("*.segment"))) >= 2, "two segments are sealed")
    load.kill()
    cluster.run_command("cluster", "down")
    assert cluster.run_json("audit", "--node", NODE, "--replay")["valid"]

    path = min(segment_directory.glob("*.segment"))
    length = path.stat().st_size
    offsets = [*range(0, length, length // 40), *range(length - 100, length, 9)]
    reported_heights = [audit_changed_byte(cluster, path, offset) for offset in offsets]
    assert all(set(heights) <= set(get_heights(path.name)) for heights in reported_heights)
    # The index, the footer and a section that no longer decompresses have no single height.
    assert any(len(heights) == 1 for heights in reported_heights)

    shutil.move(path, cluster.working_directory)
    assert "height 1: the block is missing" in cluster.run_failing_command("audit", "--node", NODE)
    error = cluster.run_failing_command("audit", "--archive", segment_directory.parent)
    assert "invalid at height 1: the block is missing" in error


def test_removed_segment_of_a_node_is_reported_as_incomplete(start_local_cluster):
    cluster = start_local_cluster("--accounts=100")
    segment_directory = cluster.get_data_directory(NODE) / "segments"
    # Each start seals the blocks that it finds.
    for segment_count in (1, 2):
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        wait_until(lambda count=segment_count: len(list(segment_directory.glob("*.segment"))) >= count, "sealing")
    cluster.run_command("cluster", "down")
    min(segment_directory.glob("*.segment")).unlink()
    result = cluster.try_command("audit", "--node", NODE, "--json")
    assert "height 1: the block is missing" in result.stderr
    report = json.loads(result.stdout)
    # A healthy node that backfills has the same directory.
    assert (result.returncode, report["valid"], report["status"], report["failed_height"]) == (1, None, "incomplete", 1)
