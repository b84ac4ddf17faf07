"""Clusters with an accepted loss or a faulty observer."""

import contextlib
import functools
import struct
import threading
import time
import urllib.error
import urllib.request

import storage_support
from case_support import BASE_PORT, create_hex_id, wait_until
from client_port_support import ClientPortHandler, MockServer
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, flip_bit

HISTORY_QUERY_TAG = 8
create_cluster = functools.partial(storage_support.create_cluster, sequencer_count=1, thread_count=1)


def create_accepted_loss(cluster, is_lost=True):
    """Damages one frame of the last copy of old blocks, restores every node from it, and accepts that frame's loss.

    Returns the acknowledged payments and the lost heights. Without `is_lost`, nothing is damaged.
    """
    cluster.start_all()
    payments, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        transfers = [
            {"id": create_hex_id(), "debit": str(index), "credit": str(index + 1), "amount": "1"}
            for index in range(10, 210)
        ]
        payments.append(cluster.send_request("gateway", "/v1/transfers", {"transfers": transfers})[1]["results"][0])
        time.sleep(0.03)
    if is_lost:
        cluster.stop_all()
        path = cluster.list_segments("verifier-0")[0]
        path = path if path.stat().st_size > 300_000 else cluster.list_segments("verifier-0")[1]
        flip_bit(path, path.stat().st_size * 2 // 3)
        cluster.start_process("verifier-0")
        first_position, end_position = map(int, path.name.split("-")[2:4])

        def is_damage_detected():
            for position in range(first_position, end_position, 2000):
                cluster.send_request("verifier-0", f"/v1/log?from={position}&limit=1")
            return list(path.parent.glob("*.damaged"))

        for name in cluster.nodes[1:]:
            for segment in cluster.list_segments(name):
                if int(segment.name.split("-")[2]) < end_position:
                    segment.unlink()
            cluster.start_process(name)
        wait_until(is_damage_detected, 80, "the repair of the segment")
        time.sleep(3)
    cluster.run_command("backup", "verifier-0", "--output=backup", "--allow-gaps")
    cluster.stop_all()
    ranges = cluster.restore_nodes(cluster.nodes, "backup", "--allow-gaps")["missing_ranges"]
    for first, last in ranges:
        cluster.run_command("accept-loss", f"--heights={first}-{last}", "--force")
    print(f"lost heights: {ranges} of {payments[-1]['height']}")
    cluster.start_all()
    return payments, range(ranges[0][0], ranges[0][1] + 1) if is_lost else range(0)


@contextlib.contextmanager
def start_faulty_observer(cluster, change_page):
    """Puts a mock before observer-1, which forwards every query and passes each history page through `change_page`.

    `change_page(account, from_position, entries, next_position)` returns new values for its last two parameters.
    """

    def answer_query(body):
        url = f"http://127.0.0.1:{cluster.http_ports['observer-1']}/v1/query"
        request = urllib.request.Request(url, body, {"Authorization": f"Bearer {cluster.token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
            reply = response.read()
        if body[8] != HISTORY_QUERY_TAG or reply[0] != 1:
            return reply
        account, _, _, from_position = struct.unpack_from("<4Q", body, 9)
        # The scenario's entries have equal lengths, and fit in one page.
        count, data = struct.unpack_from("<I", reply, 10)[0], reply[14:-1]
        entries = [data[index * len(data) // count : (index + 1) * len(data) // count] for index in range(count)]
        entries, next_position = change_page(account, from_position, entries, None)
        suffix = b"\0" if next_position is None else struct.pack("<BQ", 1, next_position)
        return reply[:10] + struct.pack("<I", len(entries)) + b"".join(entries) + suffix

    port = BASE_PORT + 39
    with MockServer(("127.0.0.1", port), ClientPortHandler) as server:
        server.answer_query, server.key_path = answer_query, cluster.directory / "nodes/observer-1/node.key"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        path = cluster.directory / "addresses.toml"
        path.write_text(path.read_text().replace(f":{cluster.peer_ports['observer-1'] + 1}", f":{port}"))
        cluster.stop_process("gateway")
        cluster.start_all()
        yield
        server.shutdown()


@contextlib.contextmanager
def create_pruned_history(change_page):
    """Yields a cluster with an honest and a faulty observer, and the positions of account 1's 3 pruned payments."""
    with create_cluster(observer_count=2, options=SHORT_WINDOW_OPTIONS) as cluster:
        for name in cluster.verifiers:
            cluster.write_settings(name, PRUNING_SETTINGS)
        cluster.start_all()
        payments = []
        for _ in range(3):
            payments.append(cluster.commit_transfer())
            transfers = [{"id": create_hex_id(), "debit": "3", "credit": "4", "amount": "1"} for _ in range(500)]
            cluster.send_request("gateway", "/v1/transfers", {"transfers": transfers})
        cluster.wait_until_pruned(cluster.verifiers, payments[-1]["height"] + 5)
        with start_faulty_observer(cluster, change_page):
            yield cluster, [payment["position"] for payment in payments]
