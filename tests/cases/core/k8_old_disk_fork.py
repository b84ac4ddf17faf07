"""An honest verifier on an old copy of its data directory must not help one lying verifier of four to fork the log.

verifier-1 lies: it runs from an old copy of its whole host directory. verifier-0 is honest, and only its data directory
is an old copy. verifier-2, which holds the newer certificates, is unreachable, and verifier-3 was down when they were
made. With `--control`, verifier-0 keeps its current data directory.
"""

import shutil

from case_support import IS_CONTROL, poll_until, run_case
from core_support import create_cluster, create_transfer


def find_faults():
    with create_cluster() as cluster:
        cluster.start_servers(*cluster.servers)
        cluster.wait_for_ready(*cluster.servers)
        cluster.commit_transfer()
        cluster.stop_processes(*cluster.processes)
        paths = [cluster.directory / "verifier-1"] + ([] if IS_CONTROL else [cluster.get_data_directory("verifier-0")])
        copies = {path: shutil.copytree(path, cluster.directory / f"copy-{index}") for index, path in enumerate(paths)}

        cluster.start_servers("verifier-0", "verifier-1", "verifier-2", "sequencer-0", "gateway")
        cluster.wait_for_ready("gateway")
        first = cluster.commit_transfer(111)
        cluster.stop_processes(*cluster.processes)

        for path, copy_path in copies.items():
            shutil.rmtree(path)
            shutil.move(copy_path, path)
        cluster.start_servers("verifier-0", "verifier-1", "verifier-3", "sequencer-1", "gateway")
        poll_until(lambda: cluster.is_ready("gateway"), 15)
        second = cluster.submit_transfer(create_transfer(222))
        print(first, second, sep="\n")
        if second["status"] == "committed" and second["position"] == first["position"]:
            return [f"transfers {first['id']} and {second['id']} are both committed at position {first['position']}"]
        return []


if __name__ == "__main__":
    run_case(find_faults)
