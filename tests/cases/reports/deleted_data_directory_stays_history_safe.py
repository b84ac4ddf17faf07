"""A node whose data directory is emptied while it runs must not report `ready` and `history_safe` without its blocks.

The script empties one node at a time, and takes the next only after `ready`, `history_safe` and a passing `compare`.
The control stops each node before it empties the directory.

Situation: etcd-io/etcd#13521.
"""

import shutil
import time

from case_support import IS_CONTROL, create_id, wait_until
from reports_support import create_cluster, run_isolated_case

REQUIREMENTS = ["root", "ip"]
DETECTION_SECONDS = 5


def empty_directory(directory):
    for path in directory.iterdir():
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)


def find_faults():
    with create_cluster("--observers=0") as cluster:
        cluster.start_servers()
        transfer_ids = [create_id()]
        if (status := cluster.submit_transfers(id=transfer_ids[0])) != "committed":
            raise RuntimeError(f"the first transfer has the status {status}")

        def is_safe(name):
            if name not in cluster.processes or cluster.processes[name].poll() is not None:
                cluster.start_process(name)
            status = cluster.send_request(name, "/v1/status", timeout=3)[1]
            is_ready = cluster.send_request(name, "/health/ready", timeout=3)[0] == 200
            return (
                is_ready and status.get("history_safe") and cluster.run_command("compare", check=False).returncode == 0
            )

        for name in cluster.nodes:
            if IS_CONTROL:
                cluster.kill_processes([name])
            empty_directory(cluster.directory / "data" / name)
            time.sleep(0 if IS_CONTROL else DETECTION_SECONDS)
            try:
                wait_until(lambda: is_safe(name), 30, f"{name} is safe")
            except TimeoutError:
                if IS_CONTROL:
                    raise
                print(f"{name} does not report that it is safe, so the procedure stops")
                return []
            print(f"{name}: ready, history_safe, compare passes, problems {cluster.list_problems(name)}")
        if cluster.submit_transfers(id=(transfer_id := create_id())) == "committed":
            transfer_ids.append(transfer_id)
        cluster.kill_processes(cluster.ports)
        for name in cluster.ports:
            cluster.start_process(name)

        def count_committed():
            paths = [f"/v1/transfers/{transfer_id}?min_height=0" for transfer_id in transfer_ids]
            return sum(
                any(
                    cluster.send_request(name, path, timeout=1)[1].get("status") == "committed"
                    for name in cluster.nodes
                )
                for path in paths
            )

        try:
            wait_until(lambda: count_committed() == len(transfer_ids), 15, "the transfers are committed")
        except TimeoutError:
            print({name: cluster.list_problems(name) for name in cluster.nodes})
            return [f"after a restart the nodes hold {count_committed()} of {len(transfer_ids)} acknowledged transfers"]
    return []


if __name__ == "__main__":
    run_isolated_case(find_faults)
