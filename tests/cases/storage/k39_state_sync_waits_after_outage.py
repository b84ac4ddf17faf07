"""A state sync must finish promptly once honest peers return, however long only a slow peer was reachable (K39).

The slow peer has a low `serve_bytes_per_second`. The partition consists of wrong addresses in two copies of the
cluster directory. `--control` ends the partition at the first attempt instead of the sixth.
"""

import shutil
import time

from case_support import BASE_PORT, IS_CONTROL, run_case, wait_until
from storage_support import create_cluster

NODE, SLOW_PEER = "verifier-3", "verifier-0"
UNUSED_PORT = BASE_PORT + 22
MAX_SECONDS = 15
# NODE learns only the height of its handshake with SLOW_PEER, and may just replay what fits in one reply of 256 blocks.
LAG_BLOCK_COUNT = 300


def find_faults():
    with create_cluster(options=["--accounts=6000000"]) as cluster:
        cluster.write_settings(SLOW_PEER, "[tuning]\nserve_bytes_per_second = 550000\n")
        cluster.write_settings(NODE, "[tuning]\nmax_replay_entries = 1000\n")
        cluster.start_all()
        cluster.stop_process(NODE)
        cluster.stop_process(SLOW_PEER)
        cluster.run_command("bench", "--rate=2000", "--duration=3s", "--no-stages")
        shared_directory, addresses = cluster.directory, (cluster.directory / "addresses.toml").read_text()

        def write_addresses(directory, unreachable_nodes):
            text = addresses
            for index, name in enumerate(unreachable_nodes):
                text = text.replace(f':{cluster.peer_ports[name]}"', f':{UNUSED_PORT + index}"')
            (directory / "addresses.toml").write_text(text)

        write_addresses(shared_directory, [NODE])
        for name in (SLOW_PEER, NODE):
            # The running nodes rename their temporary files during the copy.
            ignore = shutil.ignore_patterns("data", ".tmp*")
            cluster.directory = shutil.copytree(shared_directory, cluster.root / name, ignore=ignore)
            (cluster.directory / "data").symlink_to(shared_directory / "data")
            write_addresses(cluster.directory, set(cluster.nodes) - {NODE, SLOW_PEER} if name == NODE else [])
            cluster.start_process(name)
            cluster.wait_until_ready([SLOW_PEER, "gateway"])
            for _ in range(LAG_BLOCK_COUNT if name == SLOW_PEER else 0):
                cluster.commit_transfer()
            time.sleep(2)
        attempt_count = 1 if IS_CONTROL else 6
        wait_until(lambda: cluster.read_log(NODE).count("source_count=1") >= attempt_count, 300, "the attempts")
        for directory in (shared_directory, cluster.directory):
            write_addresses(directory, [])
        start = time.monotonic()
        cluster.wait_until_ready([NODE], timeout=120)
        elapsed = time.monotonic() - start
    message = f"{NODE} was ready {elapsed:.1f} s after the partition ended"
    print(message)
    return [message] if elapsed > MAX_SECONDS else []


if __name__ == "__main__":
    run_case(find_faults)
