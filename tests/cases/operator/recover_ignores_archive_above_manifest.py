"""`recover` must keep the blocks of an archived segment that the archive's manifest does not name yet.

The archive's disk fills between the copy of a segment and the update of the manifest; a crash at that moment leaves
the same files. Every data directory is then lost, and the operator restores a backup and follows `recover`'s advice.
With `--control` the manifest is written.
"""

import errno
import shutil
import signal
import time

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

OBSERVER = "observer-0"


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive = cluster.root / "archive"

        def get_archived_height():
            return max((int(file.name.split("-")[1]) for file in archive.glob("segments/*.segment")), default=0)

        def commit_until_archived(height):
            wait_until(lambda: cluster.commit_transfer(3, 4) and get_archived_height() >= height, 90, "archiving")
            time.sleep(1)

        cluster.write_settings(OBSERVER, f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS)
        environment, trigger = cluster.prepare_disk_fault("write", f"{archive}/manifest", errno.ENOSPC)
        cluster.start_process(OBSERVER, environment)
        cluster.start_all()
        cluster.run_command("backup", OBSERVER, "--output=backup")
        commit_until_archived(1)
        # The node removes its own file after it has written the archive's manifest.
        cluster.wait_until_pruned([OBSERVER], get_archived_height())
        sealed_height = get_archived_height()
        if not IS_CONTROL:
            trigger.touch()
        commit_until_archived(sealed_height + 1)
        height = get_archived_height()
        block = cluster.send_request("verifier-0", f"/v1/blocks/{height}")[1]
        cluster.stop_all(signal.SIGKILL)

        for name in cluster.nodes:
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.run_command("restore", name, "--input=backup")
        print(cluster.run_command("recover", "verifier-0", "--accept-risk", check=False).stderr.splitlines()[-1:])
        shutil.rmtree(cluster.get_data_directory(OBSERVER))
        print(cluster.run_command("restore", OBSERVER, "--allow-gaps", f"--input={archive}").stdout.strip())
        for name in cluster.verifiers:
            result = cluster.run_command("recover", name, "--accept-risk", check=False)
            if result.returncode != 0:
                return [f"recover still refuses after its advice: {result.stderr.splitlines()[-1]}"]
        print(f"the archive's files reach height {height};", result.stdout.strip())
        cluster.start_all()

        def read_block():
            status_code, body = cluster.send_request("verifier-0", f"/v1/blocks/{height}")
            return cluster.commit_transfer() and status_code == 200 and body

        resumed_block = poll_until(read_block, 60, 0)
        if resumed_block["hash"] == block["hash"]:
            return []
        return [f"block {height}, which the archive holds, was replaced: {block['hash']} by {resumed_block['hash']}"]


if __name__ == "__main__":
    run_case(find_faults)
