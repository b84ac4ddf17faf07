"""Small runs of the fault harness. docs/promises.md lists what each run checks."""

from collections import Counter

import pytest
from faulty_cluster import GATEWAY_SIGNER
from harness_cluster import run_harness, write_accounts_file
from local_cluster import start_cluster

from harness.cluster import wait_until
from harness.collector import EXPORT_PART_BLOCK_COUNT, read_flipped_segment, run_audit
from harness.processes import flip_bit
from harness.record import Record, read_events
from harness.recorder import BURST_TRANSFER_COUNT
from harness.workload import generate_id

RELAY_TUNING = {"dissemination.method": "stripes", "dissemination.max_direct_egress_bytes": 0}


@pytest.mark.parametrize(
    ("scenario", "duration", "expected_fault"),
    [
        ("kill-all", 5, "SIGKILL"),
        ("worst-case", 16, "SIGSTOP"),
        ("no-quorum", 8, "halt"),
        ("rolling-restart", 8, "SIGTERM"),
        ("disks", 15, "flip_bit"),
        ("partitions", 15, "partition"),
        ("epochs", 12, "epoch"),
        ("random", 12, "recovered"),
    ],
)
def test_promises_hold(tmp_path, scenario, duration, expected_fault):
    check_scenario(tmp_path, scenario, duration, expected_fault)


@pytest.mark.parametrize(
    ("scenario", "duration", "expected_fault"), [("worst-case", 16, "SIGSTOP"), ("partitions", 15, "partition")]
)
@pytest.mark.parametrize("tuning", [{}, RELAY_TUNING], ids=["direct", "relayed"])
def test_promises_hold_while_terms_rotate_during_faults(tmp_path, tuning, scenario, duration, expected_fault):
    """These scenarios restart no verifier during their faults, so default terms would be long."""
    check_scenario(tmp_path, scenario, duration, expected_fault, term="2s", **tuning)


@pytest.mark.parametrize("has_small_blocks", [False, True], ids=["default_blocks", "small_blocks"])
def test_promises_hold_under_a_flood_of_retries_and_reads(tmp_path, has_small_blocks):
    """The outage's backlog of 24,000 transfers fills only the windows of small blocks, which causes `PartlyLogged`."""
    record = Record(tmp_path / "record")
    with start_cluster(tmp_path, "--sequencers=4", "--stakes=3,2,2,2,1", "--accounts=1000") as cluster:
        if has_small_blocks:
            cluster.apply_tuning(max_block_operations=1024)
        run_harness(
            cluster, record.directory, "--scenario=no-quorum", "--traffic=flood", "--duration=12", "--rate=4000"
        )
    # Every envelope of the flood has new ids, so a row has no entry only if its signer removed it.
    bench_entry_count = sum(
        entry.kind == "transfer" and int(entry.signer) > GATEWAY_SIGNER for entry in record.read_entries()
    )
    assert bench_entry_count < record.read_json("bench")["offered_count"] or not has_small_blocks


def test_promises_hold_when_a_gateway_is_overloaded(tmp_path):
    """The outage makes 900 large requests complete together."""
    record = Record(tmp_path / "record")
    with start_cluster(tmp_path, "--sequencers=4", "--stakes=3,2,2,2,1", "--accounts=1000") as cluster:
        run_harness(
            cluster, record.directory, "--scenario=no-quorum", "--traffic=overload", "--duration=12", "--rate=500"
        )
    submissions = [event for event in read_events(record.events_path) if event["type"] == "submit"]
    assert {event["server"] for event in submissions} == {"gateway", "gateway-2"}
    assert sum(len(event["transfers"]) == BURST_TRANSFER_COUNT for event in submissions) >= 900


def check_scenario(tmp_path, scenario, duration, expected_fault, **tuning):
    options = ["--sequencers=4", "--stakes=3,2,2,2,1", "--observers=1", "--id-window-after=15s"]
    record = Record(tmp_path / "record")
    with start_cluster(tmp_path, *options, "--accounts-file", write_accounts_file(tmp_path)) as cluster:
        if tuning:
            cluster.apply_tuning(**tuning)
        run_harness(cluster, record.directory, "--scenario", scenario, "--duration", duration, "--rate", 500)
    assert Counter(fault["type"] for fault in read_events(record.faults_path))[expected_fault] > 0


def test_compressed_record_passes(tmp_path):
    """A block every millisecond makes `collect` export the log in several parts."""
    record = Record(tmp_path / "record")
    with start_cluster(
        tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=100", "--block-interval=1ms"
    ) as cluster:
        wait_until(lambda: cluster.fetch_status("verifier-0")["height"] > EXPORT_PART_BLOCK_COUNT, "one part is full")
        run_harness(cluster, record.directory, "--scenario=none", "--duration=3", "--rate=500", "--compress")
    assert {path.name for path in record.directory.glob("*.gz")} == {"history.csv.gz", "log.csv.gz"}


def test_collect_makes_a_node_find_a_damaged_id_index(tmp_path):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=100") as cluster:
        cluster.run_command("bench", "--rate=1000", "--duration=3s")
        segment_directory = cluster.directory / "data" / "verifier-0" / "segments"
        path = wait_until(lambda: min(segment_directory.glob("*.segment"), default=None), "a segment is sealed")
        # The node reads from the segment only after a sync of its directory, and then writes the manifest.
        manifest_path = segment_directory.with_name("manifest")
        wait_until(lambda: manifest_path.stat().st_mtime_ns >= path.stat().st_mtime_ns, "the segment is in use")
        # The id index precedes the footer, whose length begins the 52-byte trailer.
        content = path.read_bytes()
        flip_bit(path, len(content) - 52 - int.from_bytes(content[-52:-48], "little") - 1)
        assert run_audit(cluster, "--node=verifier-0")["exit_code"] == 1
        read_flipped_segment(cluster, {"name": "verifier-0", "path": path})
        # Another thread writes the log. The scrubber begins only 60 s after the start.
        wait_until(lambda: "is damaged" in cluster.read_output("verifier-0"), "the node logs the damage", timeout=10)
        wait_until(lambda: run_audit(cluster, "--node=verifier-0")["exit_code"] == 0, "the index is rebuilt")


def test_row_ranges_join_a_reordered_history(tmp_path):
    record = Record(tmp_path)
    record.write_json("bench", {"offered_count": 6})
    record.trace_path.write_text("header\n" + "".join(f"0,0,{row},2,3,0,\n" for row in range(7)))
    history_rows = [f"{row},id-{row},0,1,committed,,{row},1\n" for row in (1, 2, 4, 5, 0, 6, 3)]
    record.history_path.write_text("header\n" + "".join(history_rows))
    for range_count in (1, 2, 3, 10):
        rows = [(row.debit, row.id) for rows in record.split_rows(range_count) for row in record.read_submissions(rows)]
        assert rows == [(str(row), f"id-{row}") for row in range(7)]


def test_gateway_lookup_shows_one_height(tmp_path):
    """Other clients' receipts raise the gateway's height, so here the transfer bypasses the gateway."""
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=4", "--accounts=10") as cluster:
        gateway = cluster.create_client("gateway")
        for _ in range(20):
            receipt = cluster.run_json("transfer", "--debit=1", "--credit=2", "--amount=1")
            _, reply = gateway.send_request("/v1/transfers/lookup", {"ids": [receipt["id"], generate_id()]})
            is_committed = reply["results"][0]["status"] == "committed"
            assert is_committed == (reply["height"] >= receipt["height"]), reply
