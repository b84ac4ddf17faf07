"""A gateway that starts before the nodes must keep running, and pay once they are back.

The gateway's key was rotated as in docs/membership.md. Every process is killed, and the nodes start 15 s after the
gateway. With --control the key is not rotated.
"""

import subprocess
import time

from case_support import BINARY, IS_CONTROL, run_case
from record_support import build_transfer, create_cluster


def rotate_gateway_key(cluster):
    command = [BINARY, "keygen", "--dir", cluster.directory / "next", "--name", "gateway"]
    public_key = subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()
    cluster.run_command("signer", "add", public_key, "--permissions=transfer,debit-issuer,freeze,limits")
    (cluster.directory / "next/gateway/gateway.key").rename(cluster.directory / "gateway/gateway.key")
    cluster.kill_processes(["gateway"])
    cluster.start_processes(["gateway"])
    cluster.wait_for_ready(["gateway"])


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()
        if not IS_CONTROL:
            rotate_gateway_key(cluster)
        cluster.kill_processes(cluster.servers)
        cluster.start_processes(["gateway"])
        time.sleep(15)
        cluster.start_processes(cluster.nodes)
        cluster.wait_for_ready(cluster.nodes)
        if (exit_status := cluster.processes["gateway"].poll()) is not None:
            last_line = (cluster.directory / "gateway.log").read_text().splitlines()[-1]
            return [f"the gateway exited with status {exit_status}: {last_line}"]
        cluster.wait_for_ready(["gateway"])
        status = cluster.submit_operations([build_transfer(cluster.generate_id())])[0]["status"]
    return [] if status == "committed" else [f"a transfer is {status} after the restart"]


run_case(find_faults)
