"""One token's retries of pruned ids must not delay another token's payments, also while the observer does not answer.

The verifiers have `retention`, and the observer is paused. One token repeats eight old keyed requests. Another repeats
a payment of 3 s ago, and sends a new keyed payment with a late id. With --control the observer keeps running.
"""

import signal
import threading
import time

from case_support import IS_CONTROL, run_case, wait_until
from record_support import build_transfer, create_cluster, describe_results
from retention_settings import format_retention

IS_LATENCY_SENSITIVE = True
MAX_DELAY_SECONDS = 2
RETENTION_SETTINGS = "worker_threads = 1\n" + format_retention("15s") + "tuning.snapshot_interval_entries = 3000\n"


def find_faults():
    with create_cluster("--id-window-after=4s", "--id-window-before=2s") as cluster:
        for name in cluster.nodes:
            if not name.startswith("observer"):
                (cluster.directory / "nodes" / name / "node.toml").write_text(RETENTION_SETTINGS)
        other_token = cluster.run_command("token", "create", "reconciliation", "--scopes=submit").stdout.strip()
        cluster.start_all()
        old_requests = [[build_transfer(cluster.generate_id(), idempotency_key=f"old-{index}")] for index in range(8)]
        for request in old_requests:
            cluster.submit_operations(request, other_token)

        def is_pruned(name):
            cluster.submit_operations([build_transfer(cluster.generate_id(), 1)])
            return (
                cluster.send_request(name, f"/v1/transfers/{old_requests[-1][0]['id']}")[1].get("status") == "unknown"
            )

        for name in cluster.nodes:
            if not name.startswith("observer"):
                wait_until(lambda: is_pruned(name), 90, f"{name} has pruned the first blocks")
        if not IS_CONTROL:
            cluster.processes["observer-0"].send_signal(signal.SIGSTOP)
        is_stopping = threading.Event()

        def repeat_request(request):
            while not is_stopping.wait(0.2):
                cluster.send_request("gateway", "/v1/operations", {"operations": request}, token=other_token)

        for request in old_requests:
            threading.Thread(target=repeat_request, args=[request], daemon=True).start()
            time.sleep(0.02)
        time.sleep(0.4)
        faults = []

        def measure_request(label, request):
            start = time.monotonic()
            results = describe_results(cluster.submit_operations(request))
            description = f"{label}: {results} after {(delay := time.monotonic() - start):.2f} s"
            print(description)
            if delay > MAX_DELAY_SECONDS:
                faults.append(description)

        measure_request(
            "new keyed payment with a late id", [build_transfer(cluster.generate_id(-5), idempotency_key="new")]
        )
        for _ in range(2):
            measure_request("new payment", payment := [build_transfer(cluster.generate_id())])
            time.sleep(3)
            measure_request("its retry", payment)
        is_stopping.set()
    return faults


run_case(find_faults)
