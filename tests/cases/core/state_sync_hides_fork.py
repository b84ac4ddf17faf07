"""A node that returns with blocks that a restore has replaced must stop and report a fork, however far behind it is.

One verifier is down while every other node is restored from a backup and recovered. When it returns, the new log is
further ahead than `max_replay_entries`, so it downloads a state. With `--control` that setting has its default, so the
verifier replays and reports the fork.
"""

import shutil
import signal

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from core_support import create_cluster

RETURNING_NODE = "verifier-3"
# The default of 2 million entries is reached after 80 s at 25,000 transfers/s, or 67 minutes of an idle log.
SETTINGS = "" if IS_CONTROL else "tuning.max_replay_entries = 20000\n"
SHORT_ID_WINDOW = ["--id-window-after=4s", "--id-window-before=1s"]
REQUEST_COUNT = 12
# The reply that starts the state sync races with the first replayed range, which exposes the fork.
ATTEMPT_COUNT = 20


def restore_cluster(cluster, verifiers, backup_path):
    for name in verifiers + cluster.sequencers:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.run_command("restore", name, "--input", backup_path, host=name)
    cluster.start_servers(*verifiers, *cluster.sequencers)
    for name in verifiers:
        for peer in verifiers + cluster.sequencers:
            wait_until(lambda: cluster.send_request(peer, "/v1/status")[0] == 200, 60, f"{peer} listens")
        cluster.stop_processes(name)
        cluster.run_command("recover", name, "--accept-risk", "--without", RETURNING_NODE, host=name)
        cluster.start_servers(name)
    cluster.start_servers("gateway")
    cluster.wait_for_ready(*verifiers, "gateway")


def try_rejoin(cluster):
    """Starts `RETURNING_NODE`, and returns True unless it reports a fork. If it does, resets its host directory."""
    host_path = cluster.directory / RETURNING_NODE
    copy_path = shutil.copytree(host_path, cluster.directory / "copy")
    cluster.start_servers(RETURNING_NODE)

    def has_reported_fork():
        return any(problem["kind"] == "fork" for problem in cluster.get_status(RETURNING_NODE).get("problems", []))

    if not poll_until(has_reported_fork, 15):
        return True
    print(f"{RETURNING_NODE}: {cluster.get_status(RETURNING_NODE).get('problem')}")
    cluster.stop_processes(RETURNING_NODE)
    shutil.rmtree(host_path)
    shutil.move(copy_path, host_path)
    return False


def find_faults():
    with create_cluster(settings=SETTINGS, options=SHORT_ID_WINDOW) as cluster:
        cluster.start_servers(*cluster.servers)
        cluster.wait_for_ready(*cluster.servers)
        backup_path = cluster.directory / "backup"
        cluster.commit_transfer()
        cluster.run_command("backup", "verifier-0", "--output", backup_path, host="verifier-0")
        replaced = cluster.commit_transfer(777)
        height = replaced["height"]
        wait_until(
            lambda: cluster.get_status(RETURNING_NODE).get("height", 0) > height, 30, f"height {height} is stored"
        )
        cluster.stop_processes(RETURNING_NODE, signal_number=signal.SIGTERM)
        cluster.stop_processes(*cluster.processes)

        restore_cluster(cluster, [name for name in cluster.verifiers if name != RETURNING_NODE], backup_path)
        cluster.run_command("bench", "--rate=3000", "--duration=10s", "--clients=2")
        queries = [(f"/v1/blocks/{height}", "hash"), (f"/v1/transfers/{replaced['id']}", "status")]
        expected_values = [cluster.send_request("gateway", path)[1][key] for path, key in queries]
        if not any(try_rejoin(cluster) for _ in range(ATTEMPT_COUNT)):
            return []
        status = cluster.get_status(RETURNING_NODE)
        print({key: status[key] for key in ("ready", "voting", "history_start_height", "history_safe", "problems")})
        faults = [f"{RETURNING_NODE} reports no fork"]
        for (path, key), expected in zip(queries, expected_values, strict=False):
            for server in (RETURNING_NODE, "gateway"):
                replies = [cluster.send_request(server, path) for _ in range(REQUEST_COUNT)]
                wrong = [
                    reply[key] for code, reply in replies if code == 200 and reply[key] not in (expected, "pending")
                ]
                if wrong:
                    faults.append(
                        f"{server} {path}: {key} {wrong[0]} in {len(wrong)} of {REQUEST_COUNT}, expected {expected}"
                    )
        return faults


if __name__ == "__main__":
    run_case(find_faults)
