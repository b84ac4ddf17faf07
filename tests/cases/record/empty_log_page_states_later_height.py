"""An empty page of GET /v1/log must state a height at which the log had no entry at `from`.

A reader long-polls the gateway while payments arrive. Each verifier in turn is paused for 1 s; --no-pause omits that.
With --control the reader polls the observer.
"""

import itertools
import random
import signal
import sys
import threading
import time

from case_support import IS_CONTROL, run_case
from record_support import build_transfer, create_cluster

DURATION_SECONDS = 25


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        is_stopping = threading.Event()

        def send_payments():
            while not is_stopping.wait(random.uniform(0.05, 0.25)):
                cluster.submit_operations([build_transfer(cluster.generate_id(), 1)])

        def pause_verifiers():
            for name in itertools.cycle(name for name in cluster.nodes if name.startswith("verifier")):
                if "--no-pause" in sys.argv or is_stopping.wait(1):
                    return
                cluster.processes[name].send_signal(signal.SIGSTOP)
                time.sleep(1)
                cluster.processes[name].send_signal(signal.SIGCONT)

        threads = [threading.Thread(target=target, daemon=True) for target in (send_payments, pause_verifiers)]
        for thread in threads:
            thread.start()
        position, entry_heights, empty_pages = 0, {}, []
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            status_code, page = cluster.send_request(
                "observer-0" if IS_CONTROL else "gateway", f"/v1/log?from={position}&wait_ms=100"
            )
            if status_code == 200:
                entry_heights |= {entry["position"]: entry["height"] for entry in page["entries"]}
                empty_pages += [] if page["entries"] else [(position, page["height"])]
                position = page["next"]
        is_stopping.set()
        for thread in threads:
            thread.join()
    wrong_pages = [
        (position, height) for position, height in empty_pages if entry_heights.get(position, height + 1) <= height
    ]
    print(f"{len(entry_heights)} entries, {len(empty_pages)} empty pages, {len(wrong_pages)} of them wrong")
    return [
        f"the page from position {position} is empty at height {height}, but that entry has "
        f"height {entry_heights[position]}"
        for position, height in wrong_pages[:2]
    ]


run_case(find_faults)
