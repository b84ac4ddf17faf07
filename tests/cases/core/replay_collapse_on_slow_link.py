"""A verifier whose link carries three times the live load must catch up after an outage of 40 s.

The script runs in network namespaces of its own, and limits the verifier's inbound rate with `tc`. It needs
CAP_SYS_ADMIN and CAP_NET_ADMIN. With `--control` the outage lasts 1 s, on the same link.
"""

import collections
import ctypes
import json
import re
import subprocess
import time

from case_support import IS_CONTROL, poll_until, run_case
from core_support import create_cluster

NEEDS_IDLE_CORES = True
REQUIREMENTS = ["root", "ip"]
CLONE_NEWNET = 0x40000000
VERIFIER = "verifier-3"
CLUSTER_HOST, VERIFIER_HOST = "10.9.0.1", "10.9.0.2"
LINK_BYTES_PER_SECOND = 1_250_000
TRANSFERS_PER_SECOND = 10_000
OUTAGE_SECONDS = 1 if IS_CONTROL else 40
# The link needs under 20 s for the missed blocks and the live ones together.
CATCH_UP_TIMEOUT_SECONDS = 70


def create_limited_link(cluster):
    """Returns the command prefix that runs a process behind the link."""
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    cluster.processes["namespace"] = holder
    holder.stdout.readline()
    prefix = f"nsenter --target {holder.pid} --net"
    for command in [
        "ip link set lo up",
        f"ip link add name outer type veth peer name inner netns {holder.pid}",
        f"ip address add {CLUSTER_HOST}/24 dev outer",
        "ip link set outer up",
        f"{prefix} ip address add {VERIFIER_HOST}/24 dev inner",
        f"{prefix} ip link set inner up",
        f"tc qdisc add dev outer root tbf rate {8 * LINK_BYTES_PER_SECOND}bit burst 128k latency 50ms",
    ]:
        subprocess.run(command.split(), check=True)
    return prefix.split()


def read_link_bytes():
    return json.loads(subprocess.check_output(["tc", "-statistics", "-json", "qdisc", "show", "dev", "outer"]))[0][
        "bytes"
    ]


def read_final_height(cluster, name):
    return int(re.search(r"^attestlog_final_height (\d+)", cluster.send_request(name, "/metrics")[1]["text"], re.M)[1])


def find_faults():
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError("cannot create a network namespace")
    hosts = collections.defaultdict(lambda: CLUSTER_HOST, {VERIFIER: VERIFIER_HOST})
    options = ["--block-interval=200ms", "--allow-plain-http"]
    with create_cluster(stakes=[1] * 16, sequencer_count=4, options=options, hosts=hosts) as cluster:
        prefix = create_limited_link(cluster)
        cluster.start_servers(VERIFIER, command_prefix=prefix)
        cluster.start_servers(*(name for name in cluster.nodes if name != VERIFIER))
        cluster.wait_for_ready(*cluster.nodes)
        load_options = [
            f"--rate={TRANSFERS_PER_SECOND}",
            "--duration=150s",
            "--clients=2",
            "--linger=20ms",
            "--no-stages",
        ]
        cluster.start_process("bench", cluster.build_command("bench", *load_options))
        time.sleep(2)
        start_bytes = read_link_bytes()
        time.sleep(4)
        utilization = (read_link_bytes() - start_bytes) / 4 / LINK_BYTES_PER_SECOND
        if not 0.1 < utilization < 0.4:
            raise RuntimeError(f"the live load takes {utilization:.0%} of the link, expected about 30%")

        cluster.stop_processes(VERIFIER)
        stop_height = read_final_height(cluster, "verifier-0")
        time.sleep(OUTAGE_SECONDS)
        initial_lag, start_bytes = read_final_height(cluster, "verifier-0") - stop_height, read_link_bytes()
        cluster.start_servers(VERIFIER, command_prefix=prefix)
        if poll_until(lambda: cluster.is_ready(VERIFIER), CATCH_UP_TIMEOUT_SECONDS, interval=0.5):
            return []
        lag = read_final_height(cluster, "verifier-0") - read_final_height(cluster, VERIFIER)
        return [
            f"{VERIFIER} restarted {initial_lag} blocks behind, and {CATCH_UP_TIMEOUT_SECONDS} s "
            f"later is {lag} behind and "
            f"not ready; it received {(read_link_bytes() - start_bytes) / 1e6:.0f} MB on a link of which the live load "
            f"takes {utilization:.0%}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
