"""A submission must be answered within about 10 s, and one silent verifier must not hide an outcome.

Every node has `retention`, and one of four verifiers has been paused for 12 s. One request repeats 700 payments of a
pruned period of 3 minutes. Another repeats them beside one that is committed and retained. With --control no verifier
is paused. It needs libfaketime, which only skips those minutes.
"""

import signal
import time
from collections import Counter

from case_support import IS_CONTROL, run_case, wait_until
from record_support import build_transfer, create_cluster
from retention_settings import format_retention

REQUIREMENTS = ["libfaketime"]
RETENTION_SETTINGS = "worker_threads = 1\n" + format_retention("15s") + "tuning.snapshot_interval_entries = 3000\n"
PAYMENT_COUNT = 700
MAX_REPLY_SECONDS = 12


def find_faults():
    with create_cluster("--id-window-after=4s", "--id-window-before=2s") as cluster:
        for name in cluster.nodes:
            (cluster.directory / "nodes" / name / "node.toml").write_text(RETENTION_SETTINGS)
        cluster.start_all()
        old_payments = [build_transfer(cluster.generate_id(index * 0.256)) for index in range(PAYMENT_COUNT)]
        cluster.restart_later(200)

        def is_pruned(name):
            cluster.submit_operations([build_transfer(cluster.generate_id(), 1)])
            return cluster.send_request(name, f"/v1/transfers/{old_payments[-1]['id']}")[1].get("status") == "unknown"

        for name in cluster.nodes:
            wait_until(lambda: is_pruned(name), 90, f"{name} has pruned the payments")
        if not IS_CONTROL:
            cluster.processes["verifier-3"].send_signal(signal.SIGSTOP)
        time.sleep(7.5)
        faults, retained_payment = [], build_transfer(cluster.generate_id())
        if (status := cluster.submit_operations([retained_payment])[0]["status"]) != "committed":
            raise RuntimeError(f"a new payment is {status}")
        time.sleep(4.5)
        status = cluster.submit_operations([*old_payments, retained_payment])[-1]["status"]
        print("retry of a retained payment beside pruned ones:", status)
        if status != "committed":
            faults.append(f"a committed and retained payment is {status}")
        start = time.monotonic()
        reply = cluster.send_request("gateway", "/v1/operations", {"operations": old_payments}, timeout=60)[1]
        delay = time.monotonic() - start
        print(
            f"retry of pruned payments: "
            f"{dict(Counter(result['status'] for result in reply.get('results', [])))} after {delay:.1f} s"
        )
        if delay > MAX_REPLY_SECONDS:
            faults.append(f"a request of {PAYMENT_COUNT} operations was answered after {delay:.1f} s")
    return faults


run_case(find_faults)
