"""Limits apply while a request is parsed, so an oversized one costs a server little more memory than its bytes."""

import json
import re
import statistics
import struct
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness_cluster import expect_no_entries
from local_cluster import make_transfer, start_cluster
from operation_requests import encode_transfer

from harness.cluster import GATEWAY
from harness.workload import generate_id

MAX_BODY_BYTES = 4 << 20
CONNECTION_COUNT = 4
# The bodies, the contiguous copies that are parsed, and the free pages that the allocator keeps for each thread.
MAX_GROWTH_BYTES = 6 * CONNECTION_COUNT * MAX_BODY_BYTES


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(
        tmp_path_factory.mktemp("limits"), "--sequencers=1", "--verifiers=1", "--accounts=10"
    ) as cluster:
        yield cluster


def fill_body(prefix, unit, suffix):
    """Repeats `unit` between `prefix` and `suffix`, up to the largest body."""
    return prefix + unit * ((MAX_BODY_BYTES - len(prefix) - len(suffix)) // len(unit)) + suffix


@contextmanager
def expect_bounded_memory(cluster, server):
    directory = Path(f"/proc/{cluster.get_pids()[server]}")

    def read_peak_bytes():
        return int(re.search(r"VmHWM:\s+(\d+)", (directory / "status").read_text())[1]) << 10

    # Resets the peak to the current size.
    (directory / "clear_refs").write_text("5")
    initial_bytes = read_peak_bytes()
    yield
    assert read_peak_bytes() - initial_bytes < MAX_GROWTH_BYTES


def collect_refusals(cluster, server, path, body, request_count=CONNECTION_COUNT):
    headers = {"Attestlog-Cluster": cluster.fetch_json("/v1/time")["cluster_id"]}
    with (
        expect_no_entries(cluster),
        expect_bounded_memory(cluster, server),
        ThreadPoolExecutor(CONNECTION_COUNT) as pool,
    ):
        replies = list(
            pool.map(lambda _: cluster.send_raw_request(server, path, body, headers=headers), range(request_count))
        )
    assert all(len(reply) < 1000 for _, _, reply in replies)
    return [json.loads(reply) for _, _, reply in replies]


@pytest.mark.parametrize(
    ("server", "path", "field", "item"),
    [
        (GATEWAY, "/v1/transfers", "transfers", "{}"),
        (GATEWAY, "/v1/operations", "operations", '{"reference":"a"}'),
        (GATEWAY, "/v1/transfers/lookup", "ids", f'"{generate_id()}"'),
        ("verifier-0", "/v1/transfers/lookup", "ids", f'"{generate_id()}"'),
    ],
    ids=["transfers", "operations", "gateway-lookup", "node-lookup"],
)
def test_parsing_stops_at_the_first_item_too_many(cluster, server, path, field, item):
    # A parser that read on would find the syntax error at the end.
    for suffix in [f"{item}]}}", "?"]:
        body = fill_body(f'{{"{field}":[', f"{item},", suffix).encode()
        for problem in collect_refusals(cluster, server, path, body):
            assert (problem["status"], problem["field"]) == (413, field)


@pytest.mark.parametrize(
    ("server", "path", "template", "field"),
    [
        *(
            (GATEWAY, "/v1/operations", f'{{"operations":[{{"{name}":"TEXT"}}]}}', f"operations[0].{name}")
            for name in ["hold_id", "kind", "amount", "linked", "currency", "reference", "idempotency_key"]
        ),
        (GATEWAY, "/v1/transfers", '{"TEXT":1}', None),
        (GATEWAY, "/v1/transfers", '{"transfers":"TEXT"}', "transfers"),
        (GATEWAY, "/v1/envelopes", '{"envelope":"TEXT"}', "envelope"),
        (GATEWAY, "/v1/envelopes", '"TEXT"', None),
        ("verifier-0", "/v1/transfers/lookup", '{"ids":["TEXT"]}', "ids[0]"),
    ],
)
def test_long_string_is_refused_without_being_quoted(cluster, server, path, template, field):
    # An error message would escape this character as 6 bytes.
    prefix, suffix = template.split("TEXT")
    for problem in collect_refusals(cluster, server, path, fill_body(prefix, "\x7f", suffix).encode()):
        assert (problem["status"], problem.get("field")) == (422, field)
        assert re.fullmatch(r"(\S+: )?the string at offset \d+ exceeds \d+ bytes", problem["detail"])


@pytest.mark.parametrize(
    ("prefix", "unit"),
    [
        ('{"operations":[{"amount":', "9"),
        ('{"operations":[{"amount":[', "0,"),
        ('{"operations":[{"kind":{"void":[', "0,"),
        ('{"operations":[{"unknown":[', "{},"),
        ('{"operations":[{', '"code":null,'),
        ('{"operations":', "["),
        ("[[", "{},"),
    ],
)
def test_long_number_or_nested_value_is_refused_without_being_built(cluster, prefix, unit):
    for problem in collect_refusals(cluster, GATEWAY, "/v1/operations", fill_body(prefix, unit, "").encode()):
        assert problem["status"] in (400, 413, 422)


def test_binary_submission_is_refused_at_its_length_prefixes(cluster):
    for body, status_code, text in [
        (fill_body(struct.pack("<I", 2**32 - 1), encode_transfer() + b"\0", b""), 413, "1 to 8192 items"),
        (struct.pack("<I", 1) + encode_transfer() + struct.pack("<BI", 1, 2**32 - 1), 400, "limit of 255"),
    ]:
        for problem in collect_refusals(cluster, GATEWAY, "/v1/submit/operations", body):
            assert problem["status"] == status_code and text in problem["detail"]


@pytest.mark.parametrize("server", [GATEWAY, "verifier-0"])
def test_oversized_binary_query_is_refused_before_it_waits_for_its_height(cluster, server):
    min_height, id_count, signature_count = 2**40, 250_000, 60_000
    lookup = struct.pack("<QBI", min_height, 2, id_count) + uuid.UUID(generate_id()).bytes * id_count
    accounts = struct.pack("<QBI", min_height, 11, id_count) + bytes(8 * id_count + 1)
    certificate = struct.pack("<QBIB49xI", min_height, 11, 0, 1, signature_count) + bytes(66 * signature_count)
    for body in [lookup, accounts, certificate]:
        for problem in collect_refusals(cluster, server, "/v1/query", body):
            assert problem["status"] == 400 and "exceeds the limit" in problem["detail"]


@pytest.mark.parametrize("server", [GATEWAY, "verifier-0"])
def test_long_path_or_query_gets_a_short_reply(cluster, server):
    for template in ["/v1/TEXT", "/v1/accounts/TEXT", "/v1/holds/TEXT", "/v1/log?TEXT=1", "/v1/heights?time=TEXT"]:
        [problem] = collect_refusals(cluster, server, template.replace("TEXT", "%7F" * 5000), None, request_count=1)
        assert problem["status"] in (400, 404)
        assert cluster.send_raw_request(server, template.replace("TEXT", "x" * 20_000))[0] == 431


def test_largest_valid_requests_are_served_while_another_token_sends_large_bodies(cluster):
    token = cluster.run_command("token", "create", "fraud", "--scopes=freeze").strip()
    body = fill_body('{"operations":[', " ", '{"kind":"void"}]}').encode()
    with ThreadPoolExecutor(16) as pool:
        refusals = [pool.submit(cluster.send_raw_request, GATEWAY, "/v1/operations", body, token) for _ in range(64)]
        results = cluster.submit_transfers(*(make_transfer(1, 2, 1) for _ in range(8192)))
        results += cluster.submit_transfers(make_transfer(1, 2, 1, idempotency_key='"' * 255))
        assert {result["status"] for result in results} == {"committed"} and len(results) == 8193
        assert {refusal.result()[0] for refusal in refusals} <= {403, 429}


def measure_median_payment(cluster, end_time):
    latencies = []
    while not latencies or time.monotonic() < end_time:
        start_time = time.monotonic()
        assert cluster.submit_transfers(make_transfer(3, 4, 1))[0]["status"] == "committed"
        latencies.append(time.monotonic() - start_time)
    return statistics.median(latencies)


def test_long_hold_ids_of_one_token_do_not_delay_the_payments_of_another(cluster):
    token = cluster.run_command("token", "create", "long-ids", "--scopes=freeze").strip()
    body = fill_body('{"operations":[{"kind":"void","hold_id":"', "\x7f", '"}]}').encode()
    idle_seconds, end_time = measure_median_payment(cluster, time.monotonic() + 1), time.monotonic() + 5

    def repeat_request():
        while time.monotonic() < end_time:
            assert cluster.send_raw_request(GATEWAY, "/v1/operations", body, token)[0] in (422, 429)

    with ThreadPoolExecutor(16) as pool:
        tasks = [pool.submit(repeat_request) for _ in range(16)]
        time.sleep(1)
        loaded_seconds = measure_median_payment(cluster, end_time)
    for task in tasks:
        task.result()
    print(f"median payment: {1000 * idle_seconds:.1f} ms idle, {1000 * loaded_seconds:.1f} ms beside the refusals")
    assert loaded_seconds < 3 * idle_seconds + 0.05
