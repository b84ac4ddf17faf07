"""Adds the cluster's final state to a record, once the faults have ended."""

import contextlib
import gzip
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.cluster import GATEWAY, Cluster, HarnessError, HttpClient, wait_until
from harness.formats import Json
from harness.record import COMPRESSION_LEVEL, EventLog, Record, get_compressed_path, read_events
from harness.workload import generate_id

SAMPLE_GROUP_COUNT = 2000
SAMPLE_HEIGHT_COUNT = 100
SAMPLE_PAGE_COUNT = 10
BATCH_SIZE = 500
MAX_RESENT_GROUP_SIZE = 16
HEADER_BATCH_SIZE = 1000
WORKER_COUNT = 8
CONCURRENT_AUDIT_COUNT = 3
CONCURRENT_EXPORT_COUNT = 4
EXPORT_PART_BLOCK_COUNT = 1000
INDEX_PAGE_ENTRY_COUNT = 1024
LOOKUPS_PER_INDEX_PAGE = 16


def collect_state(cluster: Cluster, record: Record, node_names: list[str], timeout: float) -> None:
    """Every node in `node_names` must catch up and backfill its history within `timeout` seconds."""
    for name in [*node_names, GATEWAY]:
        wait_until(partial(has_recovered, cluster, name), f"{name} is ready, votes and holds the whole log", timeout)
    groups = sample_groups(record)
    events = EventLog(record.events_path)
    resend_groups(cluster, events, groups)
    ids = [transfer["id"] for group in groups for transfer in group]
    with ThreadPoolExecutor(WORKER_COUNT) as threads:
        clients = map(cluster.create_client, [*node_names, GATEWAY])
        list(threads.map(partial(sample_server, events=events, ids=ids, timeout=timeout), clients))
    flips = [fault for fault in read_events(record.faults_path) if fault["type"] == "flip_bit"]
    for flip in flips:
        read_flipped_segment(cluster, flip)
    for name in sorted({flip["name"] for flip in flips}):
        # A read or the scrubber finds the damage. If no repair follows, the final audit reports the cause.
        with contextlib.suppress(HarnessError):
            wait_until(partial(is_repaired, cluster, name), f"{name} has repaired its disk", timeout)

    height = export_log(cluster, record)
    cluster.run_command("export", "balances", "--height", height, "--output", record.balances_path)
    batches = [
        range(height + 1)[start : start + HEADER_BATCH_SIZE] for start in range(0, height + 1, HEADER_BATCH_SIZE)
    ]
    sources = [node_names[index % len(node_names)] for index in range(len(batches))]
    with ProcessPoolExecutor(WORKER_COUNT) as pool:
        record.headers_path.write_bytes(b"".join(pool.map(partial(fetch_headers, cluster), sources, batches)))
    heads = {name: fetch_block(cluster.create_client(name), height) for name in node_names}
    audit_options = {"replay": "--replay"} | {name: f"--node={name}" for name in node_names}
    with ThreadPoolExecutor(CONCURRENT_AUDIT_COUNT) as threads:
        verdicts = threads.map(partial(run_audit, cluster, f"--min-height={height}"), audit_options.values())
        audits = dict(zip(audit_options, verdicts, strict=True))
    proofs_path = cluster.directory / "epochs.bin"
    epoch_proofs = (proofs_path.read_bytes() if proofs_path.exists() else bytes(4)).hex()
    record.write_json("final", {"height": height, "heads": heads, "audits": audits, "epoch_proofs": epoch_proofs})


def has_recovered(cluster: Cluster, name: str) -> bool:
    is_voting = name not in cluster.list_names("verifier") or cluster.get_status(name).get("voting")
    return bool(is_voting) and cluster.has_whole_log(name)


def read_flipped_segment(cluster: Cluster, flip: Json) -> None:
    """Makes the node read a segment's blocks and id index, which its scrubber may reach only after an hour."""
    path = Path(flip["path"])
    if path.suffix != ".segment" or not path.exists():
        return
    _, _, first_position, end_position, _, last_timestamp_us = map(int, path.stem.split("-"))
    client = cluster.create_client(flip["name"])
    for position in range(first_position, end_position, INDEX_PAGE_ENTRY_COUNT):
        client.send_request(f"/v1/log?from={position}&limit=1")
        # An id of the segment's time reads a random page of its index, so a page is missed once in 9 million times.
        ids = [generate_id(last_timestamp_us / 1_000_000 - time.time()) for _ in range(LOOKUPS_PER_INDEX_PAGE)]
        client.send_request("/v1/transfers/lookup", {"ids": ids})


def is_repaired(cluster: Cluster, name: str) -> bool:
    if run_audit(cluster, f"--node={name}")["exit_code"] == 0:
        return True
    # Makes the node read its blocks, because the scrubber can take minutes to reach them.
    run_audit(cluster, f"--url=http://{cluster.get_http_address(name)}")
    time.sleep(1)
    return False


def export_log(cluster: Cluster, record: Record) -> int:
    """Returns the last height. A compressed log is exported in parts, so that its text is never on disk at once."""
    if record.history_path.exists():
        return int(cluster.run_json("export", "transfers", "--output", record.log_path)["height"])
    final_height = wait_until(lambda: cluster.get_status(GATEWAY).get("height"), "the gateway reports its height")
    start_heights = range(0, final_height, EXPORT_PART_BLOCK_COUNT)
    with ThreadPoolExecutor(CONCURRENT_EXPORT_COUNT) as threads, get_compressed_path(record.log_path).open("wb") as log:
        # The last part has no closing cut-off, because the export must choose everything that is final.
        for height, part in threads.map(
            partial(export_part, cluster, record), start_heights, [*start_heights[1:], None]
        ):
            log.write(part)
            final_height = height
    return int(final_height)


def export_part(cluster: Cluster, record: Record, start_height: int, end_height: int | None) -> tuple[int, bytes]:
    """Returns the last height and a gzip member. Only the first part keeps the header row."""
    with TemporaryDirectory(dir=record.directory) as directory:
        path = Path(directory).resolve() / "part.csv"
        cutoffs = ["--from", start_height, *(["--to", end_height] if end_height else [])]
        height = cluster.run_json("export", "transfers", *cutoffs, "--output", path)["height"]
        text = path.read_bytes()
    return height, gzip.compress(text.partition(b"\n")[2] if start_height else text, COMPRESSION_LEVEL)


def sample_trace_groups(record: Record, rows: range) -> list[list[Json]]:
    stride = max(record.read_json("bench")["offered_count"] // SAMPLE_GROUP_COUNT // 2, 1)
    # A later range can begin inside a group, so its first group is never sampled.
    groups, group, group_count, has_outcomes = [], [], -1 if rows.start else 0, True
    for row in record.read_submissions(rows):
        if group_count >= 0 and group_count % stride == 0:
            fields = {"id": row.id, "debit": row.debit, "credit": row.credit, "amount": row.amount}
            group.append(fields | {"linked": row.linked == "1"})
            has_outcomes &= row.position != ""
        if row.linked != "1":
            groups += [group] if group and has_outcomes else []
            group, group_count, has_outcomes = [], group_count + 1, True
    return groups


def sample_groups(record: Record) -> list[list[Json]]:
    """Returns evenly spaced groups of the trace that had outcomes, and of the gateway clients."""
    with ProcessPoolExecutor(WORKER_COUNT) as pool:
        parts = pool.map(partial(sample_trace_groups, record), record.split_rows(WORKER_COUNT))
        groups = [group for part in parts for group in part]
    answered = [
        event["transfers"]
        for event in read_events(record.events_path)
        if event["type"] == "submit" and event["results"] and all(r["status"] != "pending" for r in event["results"])
    ]
    # A request of `BATCH_SIZE` larger batches would exceed the gateway's limit.
    answered = [transfers for transfers in answered if len(transfers) <= MAX_RESENT_GROUP_SIZE]
    return groups + answered[:: len(answered) // BATCH_SIZE + 1]


def resend_groups(cluster: Cluster, events: EventLog, groups: list[list[Json]]) -> None:
    """Every id in `groups` had a final answer, so sending it again must give one."""
    client = cluster.create_client(GATEWAY)

    def resend_batch(transfers: list[Json]) -> bool:
        results = events.record_submission(client, transfers)
        return results is not None and all(result["status"] != "pending" for result in results)

    for start in range(0, len(groups), BATCH_SIZE):
        transfers = [transfer for group in groups[start : start + BATCH_SIZE] for transfer in group]
        wait_until(partial(resend_batch, transfers), "resent ids get their final answers", 30)


def sample_server(client: HttpClient, events: EventLog, ids: list[str], timeout: float) -> None:
    def read_until_answered(kind: str, path: str, body: Json | None = None) -> Json:
        description = f"{client.server} answers {path}"
        return wait_until(partial(events.record_read, client, kind, path, body), description, timeout)

    generator = random.Random(client.server)
    status = read_until_answered("status", "/v1/status")
    body = {"ids": generator.sample(ids, min(len(ids), BATCH_SIZE))}
    wait_until(
        lambda: not read_until_answered("lookup", "/v1/transfers/lookup", body).get("unavailable"),
        f"{client.server} can look up every id",
        timeout,
    )
    for _ in range(SAMPLE_HEIGHT_COUNT):
        read_until_answered("block", f"/v1/blocks/{generator.randint(1, status['height'])}")
    for _ in range(SAMPLE_PAGE_COUNT):
        read_until_answered("log", f"/v1/log?from={generator.randint(0, status['next_position'])}&limit=50")


def fetch_block(client: HttpClient, height: int) -> Json:
    def request_block() -> Json | None:
        status_code, reply = client.send_request(f"/v1/blocks/{height}?min_height={height}")
        return reply if status_code == 200 else None

    return wait_until(request_block, f"{client.server} returns block {height}", 30)


def fetch_headers(cluster: Cluster, name: str, heights: range) -> bytes:
    client = cluster.create_client(name)
    return b"".join(bytes.fromhex(fetch_block(client, height)["header"]) for height in heights)


def run_audit(cluster: Cluster, *options: object) -> Json:
    result = cluster.try_command("audit", *options, "--json")
    return {"exit_code": result.returncode, "output": result.stdout, "error": result.stderr[-2000:]}
