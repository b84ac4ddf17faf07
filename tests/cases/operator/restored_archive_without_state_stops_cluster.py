"""A backup and an archive that continues it must resume the log, also if the archive does not begin at height 1.

The observer gets its archive after its first pruning. Every data directory is lost when the archive is more than
`max_replay_entries` ahead of the backup, and the operator follows `recover`'s advice. With `--control` the archive
exists from the start.
"""

import shutil
import signal

from case_support import IS_CONTROL, poll_until, run_case, wait_until
from retention_settings import find_archived_height
from storage_support import PRUNING_SETTINGS, SHORT_WINDOW_OPTIONS, create_cluster

OBSERVER = "observer-0"
# A block counts as 100 entries.
REPLAY_SETTING, DISTANCE = "max_replay_entries = 10000\n", 300


def find_faults():
    with create_cluster(observer_count=1, options=SHORT_WINDOW_OPTIONS) as cluster:
        archive = cluster.root / "archive"
        archive_settings = f'archive_directory = "{archive}"\n' + PRUNING_SETTINGS + REPLAY_SETTING

        for name in cluster.nodes:
            cluster.write_settings(name, "[tuning]\n" + REPLAY_SETTING)
        cluster.write_settings(OBSERVER, archive_settings if IS_CONTROL else PRUNING_SETTINGS)
        cluster.start_all()
        cluster.wait_until_pruned([OBSERVER], cluster.commit_transfer()["height"])
        cluster.write_settings(OBSERVER, archive_settings)
        cluster.stop_process(OBSERVER, signal.SIGTERM)
        cluster.start_all()
        backup = cluster.run_json_command("backup", OBSERVER, "--output=backup")
        backup_height = backup["height"]
        payment = cluster.commit_transfer()
        wait_until(
            lambda: cluster.commit_transfer(3, 4) and find_archived_height(archive) > backup_height + DISTANCE,
            180,
            "archiving",
        )
        cluster.stop_all(signal.SIGKILL)

        for name in cluster.nodes:
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.run_command("restore", name, "--input=backup")
        print(cluster.run_command("recover", "verifier-0", "--accept-risk", check=False).stderr.splitlines()[-1:])
        shutil.rmtree(cluster.get_data_directory(OBSERVER))
        print(cluster.run_command("restore", OBSERVER, "--allow-gaps", f"--input={archive}").stdout.strip())
        for name in cluster.verifiers:
            cluster.run_command("recover", name, "--accept-risk")
        for name in [*cluster.nodes, "gateway"]:
            cluster.start_process(name)
        if not IS_CONTROL:
            # The blocks from before the archive had no other copy.
            cluster.run_command("accept-loss", "--force", f"--heights=1-{backup['first_height'] - 1}")
        if poll_until(lambda: cluster.is_ready("gateway"), 30):
            return [] if cluster.get_transfer_status(payment["id"]) == "committed" else ["an archived payment is lost"]
        print({name: cluster.get_status(name).get("problem") for name in ["verifier-0", OBSERVER]})
        return ["30 s after `recover` every node still waits for a state that no node offers"]


if __name__ == "__main__":
    run_case(find_faults)
