"""`/openapi.json` is exact for clients whose numbers are doubles, and allows no value that the gateway refuses."""

import random
import re
import uuid

import pytest
from local_cluster import make_transfer, start_cluster

from harness.workload import MAX_U64, generate_id

MAX_SAFE_INTEGER = 2**53 - 1
LARGE_STAKE = 2**53 + 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=1", "--verifiers=4", "--observers=1", "--accounts=10", f"--stakes={LARGE_STAKE},1,1,1"]
    with start_cluster(tmp_path_factory.mktemp("openapi"), *options) as cluster:
        cluster.description = cluster.fetch_json("/openapi.json")
        yield cluster


def resolve_schema(cluster, schema):
    name = schema.get("$ref", "").rpartition("/")[2]
    return cluster.description["components"]["schemas"][name] if name else schema


def iter_objects(value):
    if isinstance(value, dict):
        yield value
    for child in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        yield from iter_objects(child)


def test_no_described_or_returned_number_can_be_rounded(cluster):
    schemas = list(iter_objects(cluster.description))
    for schema in (item for item in schemas if "integer" in str(item.get("type")) and item.get("format") != "int32"):
        assert schema.get("maximum", MAX_U64) <= MAX_SAFE_INTEGER, schema
    names = {"id", "debit", "credit", "amount", "balance"}
    parameters = [item["schema"] for item in schemas if "in" in item and item["name"] in names]
    fields = [field for item in schemas for name, field in item.get("properties", {}).items() if name in names]
    assert {resolve_schema(cluster, schema).get("type") for schema in parameters + fields} == {"string"}

    assert [verifier["stake"] for verifier in cluster.fetch_status("gateway")["verifiers"]] == [
        str(LARGE_STAKE),
        1,
        1,
        1,
    ]
    assert cluster.read_block(1)["certificate"]["total_stake"] == str(LARGE_STAKE + 3)


def test_amount_pattern_matches_exactly_the_u64_range(cluster):
    pattern, generator = resolve_schema(cluster, {"$ref": "Decimal"})["pattern"], random.Random(1)
    offsets = [generator.randrange(-(10**digits), 10**digits) for digits in range(20) for _ in range(100)]
    for value in [0, MAX_U64, MAX_U64 + 1, *(MAX_U64 + offset for offset in offsets)]:
        assert bool(re.search(pattern, str(value))) == (value <= MAX_U64), value


@pytest.mark.parametrize(
    ("field", "values"),
    [
        ("id", [generate_id().upper(), str(uuid.uuid4()), "1"]),
        ("debit", [str(MAX_U64), str(MAX_U64 + 1), "", "-1", "+1", "1.0", "0" * 20]),
        ("reference", ["aB" * 16, "ab" * 15, "zz" * 16, "", "ORDER 17", "x" * 17, "é", generate_id()]),
    ],
)
def test_gateway_accepts_the_strings_that_the_description_allows(cluster, field, values):
    schema = resolve_schema(cluster, resolve_schema(cluster, {"$ref": "Transfer"})["properties"][field])
    for value in values:
        status_code, _ = cluster.send_request("/v1/transfers", {"transfers": [make_transfer(1, 2, 1) | {field: value}]})
        assert (status_code == 200) == bool(re.search(schema.get("pattern", ""), value)), value


def test_gateway_accepts_the_bounds_of_each_integer_parameter(cluster):
    for path in ("/v1/log", "/v1/accounts/{id}/history"):
        for parameter in cluster.description["paths"][path]["get"]["parameters"]:
            # The largest values of these two only make the gateway wait.
            bounds = ["minimum"] if parameter["name"] in ("min_height", "wait_ms") else ["minimum", "maximum"]
            for value in (
                parameter["schema"][bound] for bound in bounds if parameter["schema"].get("format") == "int64"
            ):
                cluster.fetch_json(f"{path.replace('{id}', '1')}?{parameter['name']}={value}")


def test_time_before_the_genesis_is_valid_and_has_no_block(cluster):
    assert cluster.send_request("/v1/heights?time=0259-09-21T19:09:02Z")[0] == 404
