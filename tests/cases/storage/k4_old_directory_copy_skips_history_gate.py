"""Nodes that start in turn on an old copy of their data directory, each after the last is ready, must lose no block
(K4).

`--control` empties each directory instead.
"""

import shutil
import time

from case_support import IS_CONTROL, poll_until, run_case
from storage_support import SHORT_WINDOW_OPTIONS, create_cluster

# Both rates are a hundredth of their defaults, so that a backfill takes longer than a restart.
SETTINGS = "[tuning]\nmax_replay_entries = 10000\nbackfill_bytes_per_second = 200000\nserve_bytes_per_second = 400000\n"


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:
        for name in cluster.nodes:
            cluster.write_settings(name, SETTINGS)
        cluster.start_all()
        for name in cluster.nodes:
            cluster.stop_process(name)
            shutil.copytree(cluster.get_data_directory(name), cluster.root / f"{name}-copy")
            cluster.start_all()
        payment = cluster.commit_transfer()
        cluster.run_command("bench", "--rate=40000", "--duration=30s", "--no-stages")
        time.sleep(15)
        for name in cluster.sequencers + cluster.verifiers:
            cluster.stop_process(name)
            shutil.rmtree(cluster.get_data_directory(name))
            if not IS_CONTROL:
                shutil.move(cluster.root / f"{name}-copy", cluster.get_data_directory(name))
                # The watermark would expose the copy. A rollback of the whole machine includes it.
                (cluster.directory / "nodes" / name / "journal.watermark").unlink()
            if name in cluster.verifiers:
                # Afterwards no recent or queued certificate has this verifier's signature.
                time.sleep(5)
                for other in [other for other in cluster.nodes if other != name]:
                    cluster.stop_process(other)
                    cluster.start_process(other)
            cluster.start_process(name)
            if not poll_until(lambda: cluster.is_ready(name), 30):
                break
            print(f"{name} is ready; history_safe is {cluster.get_status(name)['history_safe']}")
        if poll_until(lambda: cluster.get_transfer_status(payment["id"]) == "committed", 20):
            return []
        return [f"a committed transfer is lost: {cluster.get_status('verifier-0').get('problem', '').split(';')[0]}"]


if __name__ == "__main__":
    run_case(find_faults)
