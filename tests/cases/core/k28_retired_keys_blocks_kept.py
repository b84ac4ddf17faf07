"""A node that has learned that an epoch ended must not keep serving blocks that only its retired keys certified.

An observer is down while every other node gets a new key. Copies of those nodes with the retired keys then run a second
history on other ports. The observer dials them first, and the real nodes after a restart. With `--control` it never
dials the copies.
"""

import copy
import re
import shutil
import signal

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from core_support import create_cluster

OBSERVER = "observer-0"
PORT_OFFSET = 40
SETTINGS = "tuning.max_replay_entries = 20000\n"
SHORT_ID_WINDOW = ["--id-window-after=4s", "--id-window-before=1s"]


def copy_cluster(cluster, names):
    """Copies the stopped servers `names` to ports that are `PORT_OFFSET` higher."""
    second = copy.copy(cluster)
    second.directory, second.processes = cluster.directory / "second-history", {}
    second.ports = {name: port + PORT_OFFSET for name, port in cluster.ports.items()}
    for name in names:
        path = shutil.copytree(cluster.directory / name, second.directory / name) / "addresses.toml"
        path.write_text(re.sub(r':(\d+)"', lambda match: f':{int(match[1]) + PORT_OFFSET}"', path.read_text()))
    return second


def replace_keys(cluster, names):
    options = []
    for name in names:
        options.append(f"--rekey={name}=" + cluster.run_command("keygen", "--next", "--name", name).stdout.strip())
        shutil.copy(
            cluster.directory / "administrator/nodes" / name / "next.key", cluster.directory / name / "nodes" / name
        )
    proposal_path, approval_path = cluster.directory / "proposal.json", cluster.directory / "approval.json"
    cluster.run_command("epoch", "propose", *options, "--output", proposal_path)
    cluster.run_command("epoch", "approve", proposal_path, "--output", approval_path)
    cluster.run_command("epoch", "submit", proposal_path, approval_path)


def find_faults():
    with create_cluster(observer_count=1, settings=SETTINGS, options=SHORT_ID_WINDOW) as cluster:
        names = [*cluster.verifiers, *cluster.sequencers, "gateway"]
        second = copy_cluster(cluster, names)
        cluster.start_servers(*names)
        cluster.wait_for_ready(*names)
        cluster.run_command("bench", "--rate=3000", "--duration=10s", "--clients=2")
        replace_keys(cluster, cluster.verifiers + cluster.sequencers)
        try:
            second.start_servers(*names)
            second.wait_for_ready(*names)
            forged = second.commit_transfer(777)
            if not IS_CONTROL:
                shutil.copy(second.directory / "gateway/addresses.toml", cluster.directory / OBSERVER)
                cluster.start_servers(OBSERVER)
                wait_until(
                    lambda: second.get_status(OBSERVER).get("height", 0) > forged["height"], 30, "the observer follows"
                )
                cluster.stop_processes(OBSERVER, signal_number=signal.SIGTERM)
        finally:
            second.stop_processes(*second.processes)

        shutil.copy(cluster.directory / "gateway/addresses.toml", cluster.directory / OBSERVER)
        cluster.start_servers(OBSERVER)
        poll_until(lambda: cluster.is_ready(OBSERVER) and cluster.get_status(OBSERVER)["history_start_height"] == 1, 20)
        status = cluster.get_status(OBSERVER)
        print({key: status.get(key) for key in ("epoch", "ready", "history_start_height", "history_safe", "problems")})
        faults = []
        for path, key in [(f"/v1/blocks/{forged['height']}", "hash"), ("/v1/log?from=0&limit=1", "entries")]:
            expected, (status_code, reply) = (
                cluster.send_request("verifier-0", path)[1][key],
                cluster.send_request(OBSERVER, path),
            )
            if status_code == 200 and reply[key] != expected:
                faults.append(f"in epoch {status['epoch']}, {OBSERVER} answers {path} from the second history")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
