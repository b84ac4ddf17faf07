"""One flipped bit in the optional `epochs.bin` must not keep a node down under the shipped systemd unit.

The unit makes the cluster directory read-only, except `nodes/NAME` and the data directory.
`--control` leaves it writable.
"""

import shutil

from case_support import IS_CONTROL, poll_until, run_case
from hosts_support import start_hosts
from storage_support import flip_bit

REQUIREMENTS = ["root"]
NODE = "verifier-0"


def find_faults():
    with start_hosts(observers=0) as (cluster, hosts):
        cluster.change_epoch("--limit=max_holds=9000000")
        assert cluster.can_commit(10)
        directory = hosts.get_directory(NODE)
        poll_until((directory / "epochs.bin").exists, 10)
        hosts.kill_processes([NODE])
        mounts = [f"mount --bind {it} {it}" for it in [directory, directory / "nodes" / NODE, directory / "data"]]
        mounts += [] if IS_CONTROL else [f"mount -o remount,bind,ro {directory}"]
        prefix = [shutil.which("unshare"), "--mount", "sh", "-ec", "; ".join([*mounts, 'exec "$@"']), "sh"]
        hosts.start_processes([NODE], prefix)
        cluster.wait_until_ready([NODE], 20)
        hosts.kill_processes([NODE])
        flip_bit(directory / "epochs.bin", (directory / "epochs.bin").stat().st_size // 2)
        for _ in range(3):
            hosts.start_processes([NODE], prefix)
            if hosts.processes[NODE].poll() is None:
                cluster.wait_until_ready([NODE], 20)
                return []
        return [f"3 starts failed with: {hosts.read_log(NODE).splitlines()[-1]}"]


if __name__ == "__main__":
    run_case(find_faults)
