"""A verifier whose blocks all exist in the other verifiers' archives must be removable without `accept-loss`.

Every node has pruned before the verifiers get an `archive_directory`. The verifier whose archive begins last is then
removed. With `--control` the archives exist from the start. Release 0.2.0 passes.
"""

import signal

from case_support import IS_CONTROL, run_case, wait_until
from retention_settings import list_block_objects, parse_heights
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster


def find_faults():
    with create_cluster(options=SHORT_WINDOW_OPTIONS) as cluster:

        def configure_archive(name):
            cluster.write_settings(name, f'archive_directory = "{cluster.root}/archive-{name}"\n' + PRUNING_SETTINGS)

        def get_first_archived_height(name):
            paths = list_block_objects(cluster.root / f"archive-{name}")
            return parse_heights(paths[0].name).start if paths else 0

        for name in cluster.nodes:
            cluster.write_settings(name, PRUNING_SETTINGS)
        for name in cluster.verifiers if IS_CONTROL else []:
            configure_archive(name)
        cluster.start_all()
        cluster.wait_until_pruned(cluster.nodes, cluster.commit_transfer()["height"])
        for name in cluster.verifiers:
            configure_archive(name)
            cluster.stop_process(name, signal.SIGTERM)
            cluster.start_all()
        for _ in range(512):
            cluster.commit_transfer()
        wait_until(lambda: all(map(get_first_archived_height, cluster.verifiers)), 60, "an archive is empty")
        wait_until(lambda: all(map(cluster.is_ready_and_safe, cluster.nodes)), 60, "a node is not history_safe")
        print("first archived heights:", {name: get_first_archived_height(name) for name in cluster.verifiers})
        leaving_name = max(cluster.verifiers, key=get_first_archived_height)
        result = cluster.change_epoch(f"--remove={leaving_name}", timeout="10s", check=False)
        if result.returncode == 0:
            return []
        print(result.stderr.splitlines()[-1])
        return [f"the removal of {leaving_name} is refused, although the others keep every block that it has"]


if __name__ == "__main__":
    run_case(find_faults)
