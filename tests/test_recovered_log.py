"""The other features of a cluster across a disaster recovery, and a `recover` that is killed."""

import itertools
import json
import os
import shutil
import subprocess

import pytest
from environment import require_program
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from operation_requests import make_operation, read_account, submit_for_codes, submit_operations
from proof_checks import get_verdict, look_up_receipt, renew_documents

from harness.cluster import GATEWAY, wait_until

OBSERVER = "observer-0"
OPENING_BALANCE = 1_000_000
# A kill at every call takes minutes.
KILL_STRIDE = 1 if os.environ.get("ATTESTLOG_FULL_SCALE") else 5
SHORT_ID_WINDOW = ["--id-window-after=4s", "--id-window-before=1s"]


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


def commit_payment(cluster, amount=1, **options):
    [result] = submit_operations(cluster, make_operation("transfer", debit="1", credit="2", amount=amount), **options)
    assert result["status"] == "committed", result
    return result


def restore_nodes(cluster, names, backup):
    """Stops every node, but not the gateway. Without `backup`, the disks of `names` stay empty."""
    cluster.kill_nodes(*cluster.get_pids().keys() - {GATEWAY})
    for name in names:
        shutil.rmtree(cluster.directory / "data" / name)
        if backup:
            cluster.run_command("restore", name, "--input", backup)


def resume_log(cluster, *options):
    report = cluster.run_json("recover", "--accept-risk", *options)
    assert report["is_complete"] and report["approved_by"]
    for name in cluster.node_names:
        cluster.run_command("cluster", "start", name)
    return report


def restart_gateway(cluster):
    cluster.run_command("cluster", "stop", GATEWAY, "--grace-period=1s")
    cluster.run_command("cluster", "start", GATEWAY)


def read_feed_ids(path):
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line)["id"] for line in lines if line.endswith("\n")]


def wait_for_nodes(cluster):
    """Returns a height that every node serves, at or above every confirmed entry."""
    height = cluster.fetch_json("/v1/accounts/1?fresh=true")["height"]
    for name in cluster.node_names:
        cluster.read_block(height + 1, name)
    return height


def audit_disks(cluster, expected_entry_count):
    cluster.run_command("compare", "--height", wait_for_nodes(cluster))
    cluster.run_command("cluster", "down")
    for name in cluster.node_names:
        report = cluster.run_json("audit", "--replay", "--min-height=0", "--node", name)
        assert (report["valid"], report["end_position"]) == (True, expected_entry_count), name


def test_running_gateway_feed_and_sink_continue_if_no_block_is_lost(cluster, postgres_server):
    feed_path = cluster.working_directory / "feed.jsonl"
    followers = [
        cluster.start_command("feed", "--output", feed_path),
        cluster.start_command("sink", "--database", postgres_server.url),
    ]
    gateway_pid, ids = cluster.get_pids()[GATEWAY], []
    for _ in range(2):
        ids.append(commit_payment(cluster)["id"])
        wait_until(lambda: read_feed_ids(feed_path) == ids, "the feed has every payment")
        restore_nodes(cluster, ["verifier-0", "verifier-1"], None)
        resume_log(cluster, "--without=verifier-0,verifier-1")
    ids.append(commit_payment(cluster)["id"])
    wait_until(lambda: read_feed_ids(feed_path) == ids, "the feed has every payment")
    query = "SELECT id FROM attestlog_entries ORDER BY position"
    wait_until(lambda: postgres_server.run_query(query) == ids, "the sink has every payment")
    assert [process.poll() for process in followers] == [None, None]
    assert cluster.get_pids()[GATEWAY] == gateway_pid
    assert {get_verdict(cluster, look_up_receipt(cluster, it)) for it in ids} == {"valid"}
    audit_disks(cluster, len(ids))


def test_only_surviving_keys_holds_receipts_and_cursors_count(cluster, tmp_path):
    def place_hold(amount):
        hold = make_operation("hold", debit="3", credit="4", amount=amount, timeout_seconds=600)
        assert submit_for_codes(cluster, hold) == ["committed"]
        return hold["id"]

    def capture_hold(hold_id):
        return submit_for_codes(cluster, make_operation("capture", hold_id=hold_id))

    kept_payment, kept_hold = commit_payment(cluster, 1, key="kept"), place_hold(10)
    cluster.run_command("feed", "--once", "--output=kept.jsonl")
    cluster.run_command("backup", OBSERVER, "--output=backup")
    lost_payment, lost_hold = commit_payment(cluster, 100, key="lost"), place_hold(20)
    assert capture_hold(kept_hold) == ["committed"]
    cluster.run_command("feed", "--once", "--output=lost.jsonl")
    receipts = [look_up_receipt(cluster, result["id"]) for result in (kept_payment, lost_payment)]
    restore_nodes(cluster, cluster.node_names, "backup")
    report = resume_log(cluster)
    assert report["first_lost_position"] == lost_payment["position"]
    assert cluster.run_json("epoch", "status")["checkpoint"].endswith(f":{report['incarnation']}")
    wait_until(lambda: "log_changed" in str(cluster.get_status(GATEWAY).get("problems")), "the gateway reports it")
    restart_gateway(cluster)

    assert commit_payment(cluster, 1, key="kept")["id"] == kept_payment["id"]
    repeated_ids = {commit_payment(cluster, 100, key="lost")["id"] for _ in range(2)}
    assert len(repeated_ids) == 1 and lost_payment["id"] not in repeated_ids
    assert read_account(cluster, 2, "balance") == (str(OPENING_BALANCE + 101),)
    assert capture_hold(lost_hold) + capture_hold(kept_hold) == ["unknown_hold", "committed"]
    assert read_account(cluster, 3, "balance", "held") == (str(OPENING_BALANCE - 10), "0")

    cluster.run_command("feed", "--once", "--output=kept.jsonl")
    cluster.run_command("feed", "--once", "--output=new.jsonl")
    assert read_feed_ids(tmp_path / "kept.jsonl") == read_feed_ids(tmp_path / "new.jsonl")
    lost_ids = read_feed_ids(tmp_path / "lost.jsonl")
    cluster.run_failing_command("feed", "--once", "--output=lost.jsonl")
    assert read_feed_ids(tmp_path / "lost.jsonl") == lost_ids

    assert get_verdict(cluster, receipts[1]) != "valid"
    verdicts = [get_verdict(cluster, it, with_epoch_file=True) for it in receipts]
    assert verdicts[0] == "valid" and "a recovery has replaced the block" in verdicts[1]
    cluster.run_command("cluster", "rekey", *cluster.node_names)
    for source in [[], ["--url", cluster.urls[GATEWAY]], ["--url", cluster.urls[OBSERVER]], ["--node", OBSERVER]]:
        result, renewed = renew_documents(cluster, receipts, *source)
        report = json.loads(result.stdout)
        assert (report["renewed_count"], report["invalid_count"]) == (1, 1), (source, result.stderr)
        assert get_verdict(cluster, renewed[0]) == "valid"
    audit_disks(cluster, len(read_feed_ids(tmp_path / "new.jsonl")) + 2)


def test_emptied_nodes_cross_two_recoveries_and_epochs_by_state_sync_and_archive(tmp_path):
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS, *SHORT_ID_WINDOW) as cluster:
        archive = tmp_path / "archive"
        cluster.apply_tuning(snapshot_interval_entries=500, max_replay_entries=2000)
        for stake in [4, 5]:
            cluster.run_command("cluster", "set-stake", "verifier-0", stake)
            cluster.run_command("backup", OBSERVER, f"--output=backup-{stake}")
            cluster.submit_transfers(make_transfer(1, 2, 1))
            restore_nodes(cluster, cluster.node_names, f"backup-{stake}")
            height = resume_log(cluster)["height"]
            restart_gateway(cluster)
        cluster.run_command("cluster", "set-stake", "verifier-0", 3)

        cluster.run_command("cluster", "stop", OBSERVER)
        path = cluster.get_node_path(OBSERVER, "node.toml")
        path.write_text(f'retention = "1s"\narchive_directory = "{archive}"\n{path.read_text()}')
        cluster.run_command("cluster", "start", OBSERVER)

        def is_archived():
            cluster.submit_transfers(*(make_transfer(1, 2, 1) for _ in range(100)))
            return cluster.get_status(OBSERVER).get("history_start_height", 0) > height + 100

        wait_until(is_archived, "both recoveries are archived")
        # It has no `epochs.bin` either.
        directory = tmp_path / "new-machine"
        cluster.run_command("cluster", "stop", "verifier-3")
        shutil.copytree(cluster.directory / "nodes/verifier-3", directory / "nodes/verifier-3")
        for name in ["genesis.json", "addresses.toml", "tokens.toml"]:
            shutil.copy(cluster.directory / name, directory)
        for stale_path in directory.rglob("epochs.bin"):
            stale_path.unlink()
        with (directory / "output.log").open("w") as log:
            node = subprocess.Popen([cluster.binary, "node", "--name=verifier-3", "--dir", directory], stderr=log)
        cluster.callback(node.wait)
        cluster.callback(node.kill)
        wait_until(lambda: cluster.get_status("verifier-3").get("voting"), "the emptied verifier votes")
        wait_until(lambda: cluster.has_whole_log("verifier-3"), "the emptied verifier has backfilled")
        assert "installed the state" in (directory / "output.log").read_text()

        # An auditor has only the genesis.
        genesis = shutil.copy(cluster.directory / "genesis.json", tmp_path)
        for source in [["--archive", archive], ["--archive", directory / "data/verifier-3"]]:
            command = [cluster.binary, "audit", "--replay", "--json", "--genesis", genesis, *source]
            assert json.loads(subprocess.check_output(command))["height"] > height
        assert cluster.run_json("audit", "--replay")["height"] > height


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("backup_index", [0, 2], ids=["earlier", "later"])
def test_second_recovery_uses_another_backup_of_the_first_log(cluster, backup_index, is_running):
    """No member or key has changed, so the operator keeps every `epochs.bin`."""
    ids = []
    for index in range(3):
        ids.append(commit_payment(cluster)["id"])
        cluster.run_command("backup", OBSERVER, f"--output=backup-{index}")
    for index in [1, backup_index]:
        restore_nodes(cluster, cluster.node_names, f"backup-{index}")
        if is_running:
            for name in cluster.node_names:
                cluster.run_command("cluster", "start", name)
            cluster.run_command("recover", "propose", f"--output=proposal-{index}.json")
            for name in cluster.list_names("verifier"):
                cluster.run_command("cluster", "stop", name)
            cluster.run_command("recover", "approve", f"proposal-{index}.json", f"--output=approval-{index}.json")
            cluster.run_command("recover", "submit", f"proposal-{index}.json", f"approval-{index}.json")
            for name in cluster.list_names("verifier"):
                cluster.run_command("cluster", "start", name)
        else:
            resume_log(cluster)
        restart_gateway(cluster)
        expected_ids = [*ids[: index + 1], commit_payment(cluster)["id"]]
        assert [json.loads(line)["id"] for line in cluster.run_command("feed", "--once").splitlines()] == expected_ids
        wait_for_nodes(cluster)
    audit_disks(cluster, len(expected_ids))


def test_recover_that_is_killed_at_any_sync_can_be_repeated(tmp_path):
    """Each run starts from the restored disks, and is killed KILL_STRIDE calls later than the previous one."""
    strace = require_program("strace", "strace")
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=2", "--observers=0", "--accounts=10") as cluster:
        payment = commit_payment(cluster)
        cluster.run_command("backup", "verifier-0", "--output=backup")
        restore_nodes(cluster, cluster.node_names, "backup")
        cluster.kill_nodes(GATEWAY)
        restored = shutil.copytree(cluster.directory, tmp_path / "restored")
        for call in ["fsync", "fdatasync"]:
            for kill_index in itertools.count(1, KILL_STRIDE):
                shutil.rmtree(cluster.directory)
                shutil.copytree(restored, cluster.directory)
                injection = [strace, "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={kill_index}"]
                if subprocess.run([*injection, *cluster.build_command("recover", "--accept-risk")]).returncode == 0:
                    break
                print(f"killed at {call} {kill_index}")
                assert cluster.run_json("recover", "--accept-risk")["is_complete"]
                result = cluster.try_command("cluster", "up")
                assert result.returncode == 0, result.stderr
                assert commit_payment(cluster)["position"] == payment["position"] + 1
                cluster.kill_nodes(*cluster.server_names)
            assert kill_index > 1, f"recover made no call of {call}"
