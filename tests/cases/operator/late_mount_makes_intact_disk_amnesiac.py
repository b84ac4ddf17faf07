"""A verifier whose disk holds every vote that it ever signed must not become amnesiac.

Trigger: verifier-0 (stake 3 of 9) restarts before its data volume is mounted, so it runs for 2 s on an empty directory,
and signs nothing. The operator mounts the volume and restarts it. With `--control` it does not start in between.
"""

import shutil
import time

from case_support import IS_CONTROL, run_case
from operator_support import start_cluster

NAME = "verifier-0"


def find_faults():
    with start_cluster("--stakes=3,2,2,2") as cluster:
        assert cluster.can_commit(30)
        cluster.stop_nodes([NAME])
        data_directory = cluster.path / "data" / NAME
        volume = data_directory.rename(cluster.root / "volume")
        if not IS_CONTROL:
            cluster.start_nodes([NAME])
            time.sleep(2)
            assert cluster.get_status(NAME)["voting"] is False
            cluster.stop_nodes([NAME])
            shutil.rmtree(data_directory)
        volume.rename(data_directory)
        cluster.start_nodes([NAME])
        if cluster.can_commit(20):
            return []
        print(cluster.describe_nodes())
        return [f"no payment commits for 20 s although {NAME} runs on its intact disk"]


if __name__ == "__main__":
    run_case(find_faults)
