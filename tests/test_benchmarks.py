"""The runner of docs/bench.md, on small clusters."""

import json
import subprocess
import sys

import pytest
from environment import REPOSITORY, get_binary_path, reserve_ports

from benchmarks.agreement import list_disagreements
from benchmarks.blocks import EVENTS, describe_blocks
from benchmarks.faults import list_targets
from benchmarks.firewall import format_rules
from benchmarks.plan import assign_nodes, parse_load, parse_plan
from benchmarks.receipts import HISTORY_COLUMNS, LOG_COLUMNS, compare_outcomes
from benchmarks.recovery import compute_recovery

RUNNER = [sys.executable, "-m", "benchmarks"]


def test_two_machines_alternate_binaries_and_report_a_failed_one(tmp_path):
    binary, hosts = get_binary_path(), ["127.0.0.1", "127.0.0.2"]
    with reserve_ports() as port:
        command = [*RUNNER, "run", f"broken={binary}", f"good={binary}", "--setting=broken:no_such_setting=1"]
        command += ["--load=small 4 400 4 stall --envelope-size=1 --unlinked --threads=1", "--repeats=1"]
        command += ["--verifiers=4", "--accounts=100", f"--base-port={port}", f"--data={tmp_path}"]
        for role in ("sequencer", "verifier", "load"):
            command += [f"--{role}-hosts", *hosts]
        commands = [[*command, f"--host={host}", f"--output={tmp_path / host}"] for host in hosts]
        processes = [subprocess.Popen(it, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True) for it in commands]
        outputs = [process.communicate()[0] for process in processes]

    assert [process.returncode for process in processes] == [1, 0]
    assert sorted(path.name for path in tmp_path.iterdir()) == hosts
    records_path = tmp_path / hosts[0] / "runs.jsonl"
    broken, good = map(json.loads, records_path.read_text().splitlines())
    assert len(broken["errors"]) == 8 and "no_such_setting" in outputs[0]
    assert good["errors"] == [] and good["report"]["unresolved_count"] == 0
    assert good["audit"]["height"] > 1 and good["compared_count"] >= good["report"]["offered_count"]
    assert good["report"]["client_count"] == 4 and good["report"]["committed_count"] > 400
    assert [node["had_fault"] for node in good["nodes"].values()].count(True) == 2
    assert f"small.good.1: p50 {good['report']['p50_ms']:.1f}" in outputs[0] and outputs[1] == ""

    command = [*RUNNER, "summarize", records_path, "--details"]
    details = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True).stdout
    assert set(outputs[0].splitlines()) < set(details.splitlines())
    assert "typical payment" in details and "a verifier's cores: user" in details


def test_wiped_verifier_rejoins_and_a_surge_doubles_the_rate(tmp_path):
    options = "--fault-start=3 --fault-seconds=1 --threads=1"
    with reserve_ports() as port:
        command = [*RUNNER, "run", f"new={get_binary_path()}", "--repeats=1", "--verifiers=7", "--accounts=100"]
        command += [f"--load=wipe 5 200 2 wipe:verifier {options}", f"--load=surge 5 1000 2 surge {options}"]
        command += [f"--base-port={port}", f"--data={tmp_path}", f"--output={tmp_path}"]
        result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)

    assert result.returncode == 0, result.stdout + result.stderr
    wipe, surge = map(json.loads, (tmp_path / "runs.jsonl").read_text().splitlines())
    assert len([node for node in wipe["nodes"].values() if "rejoin_seconds" in node]) == 1
    counts = [second["offered_count"] for second in surge["report"]["series"]]
    assert [round(count / 1000) for count in counts[:5]] == [1, 1, 1, 2, 1]
    assert surge["compared_count"] == sum(counts) and "p99 back to" in result.stdout


def test_every_plan_parses():
    plans = [parse_plan(path.read_text().splitlines()) for path in (REPOSITORY / "benchmarks/plans").iterdir()]
    assert plans and all(plans)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("main 30 25000", "expected LABEL"),
        ("main 30 1 1 crash", "'crash'"),
        ("main 8 1 1 kill:leader", "exceed 8 s"),
        ("main 9 1 1 surge --fault-start 4 --fault-seconds 5", "exceed 9 s"),
        ("main 9 1 1 surge --fault-start 0", "at least 1"),
        ("main 9 1 1 none --warmup-seconds 9", "exceed 9 s"),
    ],
)
def test_invalid_load_is_refused(line, message):
    with pytest.raises(ValueError, match=message):
        parse_load(line)


def test_largest_fault_leaves_a_quorum_and_the_last_sequencer_of_the_rotation():
    nodes = assign_nodes(["a"], ["b"], 31, 7400)
    # Their stake is 145 of 496, and the next verifier's is 26.
    verifiers = [f"verifier-{index}" for index in range(30, 25, -1)]
    assert list_targets("most", "sequencer-2", nodes) == [*verifiers, "sequencer-2", "sequencer-3", "sequencer-0"]


def test_site_of_the_leader_is_cut_off_in_both_directions():
    nodes = assign_nodes([f"127.0.1.{it}" for it in range(4)], [f"127.0.2.{it}" for it in range(7)], 7, 7400)
    names = list_targets("site", "sequencer-1", nodes)
    assert names == ["verifier-1", "verifier-5", "sequencer-1"]
    site, addresses = [node for node in nodes if node.name in names], "{ 127.0.1.1, 127.0.2.1, 127.0.2.5 }"
    assert f"saddr != {addresses} tcp dport 7400-7432 drop" in format_rules(site, nodes, "127.0.2.5")
    assert f"saddr {addresses} tcp sport 7400-7432 drop" in format_rules(site, nodes, "127.0.2.6")


@pytest.mark.parametrize(
    ("fault", "p99s_ms", "expected"),
    [
        ("kill:third", [100, 110, 900, 160, 150, 100, 100, 200, 100, 300], (2, 1, 4)),
        ("kill:third", [100, 100, 900, 900, 900, 900, 900, 100, 100, 100], (5, 0, 5)),
        ("surge", [100, 100, 900, 900, 900, 900, 900, 100, 100, 100], (1, 0, 1)),
    ],
)
def test_recovery_is_the_longest_period_of_slow_seconds_in_each_phase(fault, p99s_ms, expected):
    load = parse_load(f"main 10 1 1 {fault} --fault-start 2 --fault-seconds 4")
    recovery = compute_recovery(load, [{"p99_ms": it} for it in p99s_ms])
    assert (recovery["start_seconds"], recovery["end_seconds"], recovery["slow_seconds"]) == expected


@pytest.mark.parametrize(
    ("outcomes", "entries", "error"),
    [
        (["committed,,0,3", "committed,,0,3"], ["0,3,x,1,2,5,committed,", "1,4,x,1,2,5,rejected,duplicate"], None),
        (["expired,,,"], ["0,3,y,1,2,5,committed,"], None),
        (["committed,,0,3"], ["0,3,y,1,2,5,committed,"], "are not in the log"),
        (["committed,,0,3"], ["0,4,x,1,2,5,committed,"], "differ from the log"),
        (["rejected,zero_amount,0,3"], ["0,3,x,1,2,5,committed,"], "differ from the log"),
        (["committed,,0,3"], ["0,3,x,1,2,5,committed,", "1,4,x,1,2,5,committed,"], "were committed after"),
        (["expired,,,"], ["0,3,x,1,2,5,committed,"], "were committed after"),
        (["committed,,0,3", "committed,,1,4"], ["0,3,x,1,2,5,committed,"], "got two outcomes"),
    ],
)
def test_outcome_that_differs_from_the_log_is_an_error(outcomes, entries, error):
    history = [HISTORY_COLUMNS, "9,y,0,,pending,,,", *(f"0,x,0,1,{outcome}" for outcome in outcomes)]
    count, errors = compare_outcomes(history, [f"{LOG_COLUMNS}kind", *(f"{entry},transfer" for entry in entries)])
    assert count == 1 and [error in it for it in errors] == ([True] if error else [])


def test_block_phases_do_not_depend_on_the_verifiers_clocks():
    def create_trace(clock_offset_us, step_us):
        times_us = {event: clock_offset_us + 1000 + index * step_us for index, event in enumerate(EVENTS)}
        return {"1": {"times_us": times_us}}

    # Each message takes 1 ms, and `AttestSent` follows `Received` by three steps.
    leader = {"1": {"times_us": {"Proposed": 0}, "attest_arrivals": {"fast": 5000, "slow": 11_000}}}
    lines = describe_blocks({"leader": leader, "fast": create_trace(10**9, 1000), "slow": create_trace(-777, 3000)})
    assert "Received 1.0 / 1.0 / 1.0, Executed 2.0 / 4.0 / 4.0" in lines[0]
    assert lines[3] == "  most often last: slow 100%"


def test_large_clients_keep_their_share_of_the_whole_load_on_fewer_hosts():
    load = parse_load("unequal 20 1000 40 none --keys --large-clients 2 --large-share=0.6")
    large_options = ["--rate=400", "--keys", "--large-clients=1", "--large-share=0.75"]
    assert load.list_host_options(1, 4) == [*large_options, "--clients=10", "--first-submitter=10"]
    assert load.list_host_options(2, 4)[:4] == ["--rate=100", "--keys", "--large-clients=0", "--large-share=0"]


def test_nodes_that_differ_or_lag_are_named():
    assert list_disagreements(7, {"a": None, "b": "x", "c": "x", "d": "y"}) == [
        "a lacks height 7",
        "d has y at height 7; expected x",
    ]
