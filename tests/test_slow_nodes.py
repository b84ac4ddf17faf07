"""Operators see which machine is slow, as docs/health.md says."""

import os
import signal
import threading
import time
from contextlib import contextmanager

from playwright.sync_api import expect
from web_page import sign_in

from harness.cluster import GATEWAY, wait_until

pytest_plugins = ["web_page"]
SYNC_DELAY_MS = 150
STALL_SECONDS = 0.2
TIMEOUT_SECONDS = 60


def wait_for_slow_nodes(cluster, server, names):
    """Returns every node by name. A busy machine can make other nodes slow too."""

    def find_nodes():
        nodes = {node["name"]: node for node in cluster.fetch_json("/v1/nodes", server=server)["nodes"]}
        return all(nodes[name]["slow"] for name in names) and nodes

    return wait_until(find_nodes, f"{server} calls {names} slow", TIMEOUT_SECONDS)


def wait_for_problem(cluster, server, *texts):
    def has_texts():
        return all(text in cluster.fetch_status(server).get("problem", "") for text in texts)

    wait_until(has_texts, f"the problem of {server} has {texts}", TIMEOUT_SECONDS)


@contextmanager
def stall_process(process_id):
    def repeat_stalls():
        while not stop_event.wait(STALL_SECONDS / 2):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            os.kill(process_id, signal.SIGCONT)

    stop_event, thread = threading.Event(), threading.Thread(target=repeat_stalls)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def test_verifiers_with_slow_disks_are_named_until_they_recover(faulty_cluster, unfiltered_page):
    # The quorum needs one of the slow verifiers.
    cluster, slow_names = faulty_cluster.start_cluster(stakes=[1] * 5), ["verifier-1", "verifier-3"]
    cluster.set_faults(slow_names, disk={"sync_delay_ms": SYNC_DELAY_MS})
    stop_trickle = cluster.start_trickle()
    for server in (GATEWAY, "verifier-0"):
        nodes = wait_for_slow_nodes(cluster, server, slow_names)
        assert [name for name in cluster.list_names("verifier") if nodes[name]["slow"]] == slow_names
        assert all(nodes[name]["delay_us"] > 1000 * SYNC_DELAY_MS / 2 for name in slow_names)
    for server in (GATEWAY, "sequencer-2"):
        wait_for_problem(cluster, server, *(f"{name} (its votes are" for name in slow_names))
        assert cluster.send_raw_request(server, "/health/ready")[0] == 200
    assert cluster.read_metric("sequencer-2", 'vote_delay_seconds{verifier="verifier-1"}') > SYNC_DELAY_MS / 2000
    assert [cluster.read_metric("sequencer-2", f'node_slow{{node="verifier-{index}"}}') for index in (0, 1)] == [0, 1]
    assert cluster.read_metric("sequencer-2", 'problem{kind="slow_node"}') == 1
    assert "is skipped" not in cluster.fetch_status("sequencer-2")["problem"]
    # A package of release 0.3.0 could not decode the problem. The body is `(0, Query::Status)`.
    status_code, _, binary_status = cluster.send_raw_request("sequencer-2", "/v1/query", bytes(9))
    assert status_code == 200 and b"sequencer-2" in binary_status and b"slow nodes" not in binary_status

    unfiltered_page.goto(cluster.urls["verifier-0"])
    sign_in(unfiltered_page, cluster.token)
    expect(unfiltered_page.locator("#server-state.warning")).to_have_text("degraded")
    expect(unfiltered_page.locator("#notice")).to_contain_text("verifier-1, verifier-3")
    delay_cell = unfiltered_page.locator('#nodes tr:has(td:text-is("verifier-1")) td.warning')
    expect(delay_cell).to_contain_text("ms, slow")

    cluster.set_faults(slow_names)
    expect(delay_cell).to_have_count(0)
    stop_trickle()


def test_stalling_sequencer_is_named(faulty_cluster):
    cluster = faulty_cluster.start_cluster(stakes=[1] * 4)
    stop_trickle = cluster.start_trickle()
    with stall_process(cluster.get_pids()["sequencer-1"]):
        node = wait_for_slow_nodes(cluster, GATEWAY, ["sequencer-1"])["sequencer-1"]
        assert node["yielding"] and node["delay_us"] > 1e6 * STALL_SECONDS / 10
        wait_for_problem(cluster, "sequencer-0", "sequencer-1 (it yields")
        assert cluster.read_metric("sequencer-0", 'sequencer_yielding{sequencer="sequencer-1"}') == 1
        assert (
            cluster.read_metric("sequencer-0", 'sequencer_delay_seconds{sequencer="sequencer-1"}') > STALL_SECONDS / 10
        )
    stop_trickle()
