"""The traffic options of docs/bench.md, against a cluster."""

import csv
import json
import subprocess
import time

import pytest

TRACE_HEADER = "at_us,client,debit,credit,amount,linked,retry_of"


@pytest.mark.parametrize("options", [["--large-clients=2", "--large-share=0.9"], ["--gateway"]])
def test_generated_lookups_find_their_transfers_and_small_clients_are_reported(start_local_cluster, options):
    cluster = start_local_cluster("--accounts=1000")
    traffic = ["--rate=600", "--duration=4s", "--clients=6", "--keys", "--uniform-accounts", "--threads=1"]
    report = cluster.run_json("bench", *traffic, "--reads-per-payment=0.1", "--lookups-per-payment=0.2", *options)
    assert report["unresolved_count"] == 0
    for kind in ("reads", "lookups"):
        assert report[kind]["offered_count"] > 0 and report[kind]["failed_count"] == 0
    if "--gateway" in options:
        assert "small_clients" not in report
    else:
        assert 0.06 < report["small_clients"]["offered_count"] / report["offered_count"] < 0.14


def test_shards_of_a_keyed_trace_send_each_row_once_and_a_retry_from_another_shard_pays_nothing(start_local_cluster):
    cluster = start_local_cluster("--accounts=1000")
    directory = cluster.working_directory
    rows = [f"{1000 * index},{index % 5},1,2,1,0," for index in range(20)]
    # Client 1 repeats a payment of client 0.
    rows.append("500000,1,1,2,1,0,0")
    (directory / "trace.csv").write_text("\n".join([TRACE_HEADER, *rows, ""]))
    (directory / "reads.csv").write_text("at_us,client,account\n0,0,1\n0,1,1\n0,3,1\n")
    command = ["bench", "--trace=trace.csv", "--reads=reads.csv", "--keys", f"--start-at={time.time() + 8}", "--json"]
    processes = [
        cluster.start_command(*command, f"--trace-shard={index}/2", f"--history={index}.csv", stdout=subprocess.PIPE)
        for index in range(2)
    ]
    reports = [json.loads(process.communicate()[0]) for process in processes]
    assert [(it["client_count"], it["reads"]["offered_count"]) for it in reports] == [(3, 1), (2, 2)]

    even, odd = (list(csv.DictReader((directory / f"{index}.csv").read_text().splitlines())) for index in range(2))
    assert [int(row["row"]) for row in even] == [index for index in range(20) if index % 5 % 2 == 0]
    assert [int(row["row"]) for row in odd] == [index for index in range(20) if index % 5 % 2 == 1] + [20]
    assert (odd[-1]["id"], odd[-1]["position"]) == (even[0]["id"], even[0]["position"])
    assert cluster.fetch_json("/v1/accounts/2")["balance"] == str(1_000_000 + 20)
    assert cluster.read_metric("verifier-0", 'capacity_used{resource="keys",scope="total"}') >= 20
