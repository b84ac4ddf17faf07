"""After a restore that loses blocks, a running gateway must answer 503 with `log_changed`, and a feed must stop.

Trigger: the lost blocks include an epoch change. `--control` loses blocks of one epoch only.
"""

import subprocess
import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from operator_support import start_cluster


def change_limit(cluster):
    cluster.change_epoch("--limit=max_holds=9000000")


def find_faults(change_epoch=change_limit):
    with start_cluster() as cluster:
        cluster.run_command("backup", "observer-0", "--output=backup")
        if not IS_CONTROL:
            change_epoch(cluster)
        cluster.submit_transfer(500)
        feed_path = cluster.root / "feed.jsonl"
        feed = subprocess.Popen(
            [cluster.binary, "feed", "--dir", cluster.path, "--from=0", "--output", feed_path],
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until(lambda: feed_path.exists() and '"500"' in feed_path.read_text(), 20, "the feed prints nothing")
            time.sleep(1)
            nodes, verifiers = cluster.list_nodes(), cluster.list_nodes("verifier")
            cluster.stop_nodes(nodes)
            cluster.wipe_nodes(nodes)
            for path in cluster.path.rglob("epochs.bin"):
                path.unlink()
            for name in nodes:
                cluster.run_command("restore", name, "--input=backup")
            cluster.start_nodes([name for name in nodes if name not in verifiers])
            for name in verifiers:
                cluster.run_command("recover", name, "--accept-risk")
            cluster.start_nodes(verifiers)
            cluster.run_command("transfer", "--debit=3", "--credit=4", "--amount=1")

            def list_problems():
                # The gateway waits up to 3 s for a head, which is also the timeout of `get_status`.
                status = wait_until(lambda: cluster.get_status("gateway"), 60, "the gateway has no status")
                return [problem["kind"] for problem in status["problems"]]

            poll_until(lambda: "log_changed" in list_problems() and feed.poll() is not None, 45)
            faults = ["the feed still runs after 45 s"] if feed.poll() is None else []
            if "log_changed" not in list_problems():
                faults.append(
                    f"the gateway reports {list_problems()}, and answers a payment with "
                    f"{cluster.submit_transfer()['status']}"
                )
            return faults
        finally:
            feed.kill()
            feed.wait()


if __name__ == "__main__":
    run_case(find_faults)
