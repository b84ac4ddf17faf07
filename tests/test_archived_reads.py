"""Every node prunes into one bucket, and still answers for the pruned period. The tests share a cluster, in order."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from history_model import check_accounts, create_model, fetch_page
from local_cluster import LocalCluster, make_transfer
from retention_settings import format_retention
from s3_server import S3Server

from harness.cluster import GATEWAY, wait_until
from harness.workload import generate_id

OBSERVER, WRITER = "observer-0", "verifier-0"
OPTIONS = ["--sequencers=1", "--verifiers=4", "--observers=1", "--accounts=100"]
OPTIONS += ["--id-window-after=3s", "--id-window-before=1s"]
TUNING = "[tuning]\nsnapshot_interval_entries = 100\nhistory_run_entries = 100\n"


def wait_for_pruning(cluster, names, height):
    def has_pruned(name):
        return cluster.fetch_status(name)["history_start_height"] > height

    wait_until(lambda: all(map(has_pruned, names)), f"{names} have pruned height {height}", 180)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("archived-reads")
    with (
        S3Server(directory / "s3") as s3,
        mock.patch.dict(os.environ, s3.get_environment()),
        LocalCluster(directory) as cluster,
    ):
        cluster.s3, cluster.bucket = s3, s3.create_bucket("archive")
        cluster.start_nodes(*OPTIONS).run_command("cluster", "down")
        for name in cluster.node_names:
            settings = format_retention("1s", [cluster.bucket], is_writer=name == WRITER) + TUNING
            cluster.get_node_path(name, "node.toml").write_text(settings)
        cluster.run_command("cluster", "up")
        cluster.model, cluster.unsent_id = create_model(cluster, seed=2, account_count=2), generate_id()
        for _ in range(30):
            cluster.model.run_step()
        cluster.first_result = cluster.model.sent_requests[0][2]
        cluster.first_block = cluster.read_block(cluster.first_result["height"])
        cluster.first_entries = cluster.fetch_json("/v1/log?from=0&limit=40")["entries"]
        [*_, last_result] = cluster.submit_transfers(*(make_transfer(3, 4, 1) for _ in range(100)))
        height = last_result["height"]
        cluster.start_command("bench", "--rate=20", "--duration=900s", "--threads=1")
        wait_for_pruning(cluster, cluster.node_names, height)
        # A node also keeps its newest blocks in memory.
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        yield cluster


def check_archived_reads(cluster, server):
    block, result = cluster.first_block, cluster.first_result
    found = fetch_page(cluster, server, f"/v1/transfers/{result['id']}")
    assert (found["status"], found["position"]) == ("committed", result["position"]) and found["receipt"]
    assert fetch_page(cluster, server, f"/v1/blocks/{block['height']}", body="true")["hash"] == block["hash"]
    assert fetch_page(cluster, server, "/v1/heights", time=block["timestamp"])["hash"] == block["hash"]
    entries = []
    while len(entries) < len(cluster.first_entries):
        entries += fetch_page(cluster, server, "/v1/log", **{"from": len(entries), "limit": 40})["entries"]
    assert entries[: len(cluster.first_entries)] == cluster.first_entries
    check_accounts(cluster, cluster.model, [server])


@pytest.mark.parametrize("server", [GATEWAY, OBSERVER])
def test_archived_period_has_receipts_blocks_and_history(cluster, server):
    history_directory = cluster.get_data_directory(OBSERVER) / "history"
    wait_until(lambda: list(history_directory.glob("0000000000000000-*.archived")), "the first run is archived")
    check_archived_reads(cluster, server)


def test_archived_ids_and_keys_keep_their_results_and_an_unsent_id_expires(cluster):
    assert any(key for _, key, _ in cluster.model.sent_requests)
    for request in cluster.model.sent_requests:
        cluster.model.repeat_request(request)
    path = f"/v1/transfers/{cluster.unsent_id}"
    assert (
        wait_until(lambda: (status := fetch_page(cluster, GATEWAY, path)["status"]) != "pending" and status, path)
        == "expired"
    )


def test_hung_bucket_fails_only_the_archived_reads_and_gives_no_final_answer(cluster):
    ids = [cluster.first_result["id"], cluster.unsent_id]
    paths = [*(f"/v1/transfers/{id}" for id in ids), "/v1/log?from=0"] * 25
    # The restart empties the node's caches.
    cluster.kill_nodes(WRITER)
    cluster.run_command("cluster", "up")
    fetch_page(cluster, WRITER, "/v1/accounts/1")
    cluster.s3.set_fault(cluster.bucket, "slow")
    try:
        with ThreadPoolExecutor(len(paths)) as pool:
            replies = list(pool.map(lambda path: cluster.send_request(path, server=WRITER), paths))
        assert [reply for status_code, reply in replies if status_code not in (429, 503)] == []
        # The reads above still wait for the bucket, whose requests have not been answered.
        result = wait_until(lambda: commit_transfer(cluster), "a transfer commits")
        assert fetch_page(cluster, WRITER, f"/v1/transfers/{result['id']}")["status"] == "committed"
        page = {
            "order": "desc",
            "limit": 1,
            "from": result["position"],
            "from_time": cluster.read_block(result["height"])["timestamp"],
        }
        assert fetch_page(cluster, WRITER, "/v1/accounts/1/history", **page)["entries"][0]["id"] == result["id"]
    finally:
        cluster.s3.set_fault(cluster.bucket, None)


def commit_transfer(cluster):
    [result] = cluster.submit_transfers(make_transfer(2, 1, 1))
    return result["status"] == "committed" and result


def test_wiped_observer_answers_from_the_archive(cluster):
    cluster.kill_nodes(OBSERVER)
    shutil.rmtree(cluster.get_data_directory(OBSERVER))
    cluster.run_command("cluster", "up")
    check_archived_reads(cluster, OBSERVER)
