"""A gateway that pays fails its readiness probe while the last sequencer is at its history gate.

`--control` omits the wipe.
"""

import shutil
import time

from case_support import IS_CONTROL, run_case, wait_until
from record_support import build_transfer, create_cluster
from retention_settings import format_retention

TUNING = "[tuning]\nsnapshot_interval_entries = 2000\nmax_replay_entries = 5000\n"
# The observer's rate limit makes the backfill of this short log last as a long log's would.
SETTINGS_BY_ROLE = {
    "verifier": format_retention("2s") + TUNING,
    "sequencer": TUNING,
    "observer": TUNING + "serve_bytes_per_second = 1000000\n",
}


def read_status(cluster, name):
    return cluster.send_request(name, "/v1/status")[1]


def list_problem_kinds(cluster, name):
    return [problem["kind"] for problem in read_status(cluster, name).get("problems", [])]


def find_faults():
    with create_cluster("--id-window-after=4s") as cluster:
        for name in cluster.nodes:
            (cluster.directory / "nodes" / name / "node.toml").write_text(SETTINGS_BY_ROLE[name.split("-")[0]])
        cluster.start_all()
        for _ in range(70):
            cluster.submit_operations([build_transfer(cluster.generate_id(), 1) for _ in range(8000)])
        # A status omits the head while its node catches up.
        height = wait_until(lambda: read_status(cluster, "observer-0").get("height"), 60, "observer-0 has a head")
        for name in (name for name in cluster.nodes if name.startswith("verifier")):
            wait_until(
                lambda: read_status(cluster, name)["history_start_height"] > height,
                90,
                f"{name} prunes height {height}",
            )

        cluster.kill_processes(["sequencer-0", "sequencer-1"])
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "data" / "sequencer-0")
        cluster.start_processes(["sequencer-0"])
        if not IS_CONTROL:
            wait_until(
                lambda: "awaiting_history" in list_problem_kinds(cluster, "sequencer-0"),
                60,
                "sequencer-0 is at its gate",
            )
        time.sleep(5)
        [result] = cluster.submit_operations([build_transfer(cluster.generate_id(), 1)])
        status_code, kinds = cluster.send_request("gateway", "/health/ready")[0], list_problem_kinds(cluster, "gateway")
        if not IS_CONTROL and "awaiting_history" not in list_problem_kinds(cluster, "sequencer-0"):
            raise RuntimeError("sequencer-0 passed its gate before the probe")
        if (result["status"], status_code) == ("committed", 200):
            return []
        return [
            f"a transfer is {result['status']}, and the gateway's /health/ready is {status_code} with problems {kinds}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
