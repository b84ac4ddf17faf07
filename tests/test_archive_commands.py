"""The commands on a bucket, and the restore of a destroyed cluster from it."""

import json
import os
import shutil
import subprocess

from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from retention_settings import format_retention, parse_heights
from test_disaster_recovery import STEPS

from harness.cluster import wait_until

SHORT_ID_WINDOW = ["--id-window-after=4s", "--id-window-before=1s"]
OPENING_BALANCE = 1_000_000
WRITER = "observer-0"


def submit_until_final(cluster, transfer):
    def submit_transfer():
        status_code, reply = cluster.send_request("/v1/transfers", {"transfers": [transfer]})
        return status_code == 200 and reply["results"][0]["status"] != "pending" and reply["results"][0]

    return wait_until(submit_transfer, f"{transfer} has a final status", 120)


def pay_account(cluster, payee, key=None):
    """Returns the request and its result. A request with a `key` has no id, so each attempt gets a new one."""
    while True:
        transfer = make_transfer(1, payee, 7)
        if key:
            transfer = {name: value for name, value in transfer.items() if name != "id"} | {"idempotency_key": key}
        # Under load an id can outlive the short window.
        if (result := submit_until_final(cluster, transfer))["status"] != "expired":
            assert result["status"] == "committed", result
            return transfer, result


def read_received_amount(cluster, payee):
    return int(cluster.run_json("balance", payee)["balance"]) - OPENING_BALANCE


def verify_receipt(cluster, document):
    """Like an auditor who has only the genesis."""
    genesis = shutil.copy(cluster.directory / "genesis.json", cluster.working_directory)
    command = [cluster.binary, "verify", "receipt", "-", "--genesis", genesis, "--json"]
    assert json.loads(subprocess.check_output(command, input=json.dumps(document).encode()))["valid"]


def test_destroyed_cluster_is_restored_from_one_bucket_and_no_retry_pays_twice(s3_server, tmp_path):
    bucket = s3_server.create_bucket("archive")
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS, *SHORT_ID_WINDOW) as cluster:

        def run_step(step, **variables):
            script = f'attestlog() {{ "{cluster.binary}" "$@"; }}\n{STEPS[step]}'
            environment = os.environ | {"D": str(cluster.directory), "BACKUP": bucket} | variables
            subprocess.run(["bash", "-euc", script], cwd=tmp_path, env=environment, check=True)

        def find_archived_height():
            names = [url.rsplit("/", 1)[1] for url in s3_server.list_objects(bucket) if "/blocks/" in url]
            return max((parse_heights(name).stop - 1 for name in names), default=0)

        def is_pruned(height):
            cluster.submit_transfers(*(make_transfer(90, 91, 1) for _ in range(100)))
            return all(cluster.fetch_status(name).get("history_start_height", 0) > height for name in names)

        names = cluster.node_names
        cluster.run_command("cluster", "down")
        for name in names:
            path = cluster.get_node_path(name, "node.toml")
            settings = format_retention("2s", [bucket], name == WRITER) + 'archive_snapshot_interval = "5s"\n'
            path.write_text(f"{settings}tuning.snapshot_interval_entries = 500\n{path.read_text()}")
        cluster.run_command("cluster", "up")

        archived = {2: pay_account(cluster, 2), 3: pay_account(cluster, 3, "pruned")}
        cluster.run_command("cluster", "rekey", *cluster.list_names("verifier"))
        wait_until(lambda: is_pruned(archived[3][1]["height"]), "every node has pruned the first payments", 240)
        archived |= {4: pay_account(cluster, 4), 5: pay_account(cluster, 5, "recent")}
        wait_until(lambda: find_archived_height() >= archived[5][1]["height"], "the payments are archived", 120)
        s3_server.set_fault(bucket, "full")
        lost = {6: pay_account(cluster, 6), 7: pay_account(cluster, 7, "lost")}
        cluster.kill_nodes(*names, "gateway")
        shutil.rmtree(cluster.directory / "data")
        for path in cluster.directory.glob("nodes/*/journal.watermark"):
            path.unlink()
        s3_server.set_fault(bucket, None)

        for name in names:
            run_step("Restore a node", NAME=name)
        run_step("Recover a local cluster")

        for payee, (transfer, result) in archived.items():
            repeated = submit_until_final(cluster, transfer)
            assert [repeated[name] for name in ("status", "id", "position")] == [
                result[name] for name in ("status", "id", "position")
            ]
            assert read_received_amount(cluster, payee) == 7
        # A lost payment without a key commits again while its id is in the window.
        is_repaid = {submit_until_final(cluster, lost[6][0])["status"] for _ in range(2)} == {"committed"}
        assert read_received_amount(cluster, 6) == (7 if is_repaid else 0)
        repaid_ids = {pay_account(cluster, 7, "lost")[1]["id"] for _ in range(2)}
        assert len(repaid_ids) == 1 and lost[7][1]["id"] not in repaid_ids and read_received_amount(cluster, 7) == 7

        height = pay_account(cluster, 8)[1]["height"]
        wait_until(lambda: find_archived_height() >= height, "the archive continues", 120)
        assert cluster.run_json("audit", "--archive", bucket, "--replay")["height"] >= height
        verify_receipt(cluster, cluster.run_json("lookup", archived[2][1]["id"], "--archive", bucket))


def test_backups_and_reads_of_a_bucket_equal_those_of_the_cluster(s3_server, tmp_path):
    location = s3_server.create_bucket("backups") + "/log"
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        for payee in (2, 3):
            result = pay_account(cluster, payee)[1]
            backup = cluster.run_json("backup", WRITER, "--output", location)
            audit = cluster.run_json("audit", "--archive", location, "--replay", "--resume=audit.json")
            assert (audit["height"], audit["envelope_count"]) == (backup["height"], 1)
        assert len([url for url in s3_server.list_objects(location) if "/tails/" in url]) == 1

        def read_log(*source):
            reports = [
                cluster.run_json("cutoff", f"height:{result['height']}", *source),
                cluster.run_json("history", 1, *source)["entries"],
                cluster.run_json("lookup", result["id"], *source)["entry"],
            ]
            for table in ("transfers", "statement"):
                period = f"--to=height:{result['height']}"
                reports.append(cluster.run_json("export", table, period, "--output=table.csv", *source))
            return reports

        assert read_log("--archive", location) == read_log()

        cluster.run_command("cluster", "stop", "verifier-3")
        shutil.rmtree(cluster.get_data_directory("verifier-3"))
        s3_server.set_fault("backups", "down")
        error = cluster.run_failing_command("audit", "--archive", location)
        assert location in error and "invalid" not in error
        s3_server.set_fault("backups", None)
        assert cluster.run_json("restore", "verifier-3", "--input", location) == backup
        cluster.run_command("cluster", "start", "verifier-3")
        assert cluster.run_json("audit", "--node=verifier-3", "--replay")["height"] >= backup["height"]
