"""The log must resume after a short interruption of one link at a boundary that changes a verifier's key.

The change gives verifier-2 a new key and removes verifier-3, so that the next quorum needs verifier-2, as it would
after a crash of verifier-3. Proxies interrupt the link between the sequencer and verifier-2 for about 3 s, so that
verifier-2 accepts a connection before its key changes and completes the handshake afterwards. With `--control` the
interruption is the same, and verifier-1 gets the new key.
"""

import contextlib
import shutil
import socket
import threading
import time

from case_support import BASE_PORT, IS_CONTROL, poll_until, run_case, wait_until
from core_support import LOOPBACK, create_cluster

VERIFIER, SEQUENCER = "verifier-2", "sequencer-0"
REKEYED_VERIFIER = "verifier-1" if IS_CONTROL else VERIFIER
RESUME_TIMEOUT_SECONDS = 30


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


class Proxy:
    """Carries the connections that `dialer` opens to `listener`."""

    def __init__(self, cluster, dialer, listener, port):
        self.target_port, self.sockets, self.is_refusing = cluster.ports[listener], [], False
        self.forwarding = threading.Event()
        self.forwarding.set()
        path = cluster.directory / dialer / "addresses.toml"
        path.write_text(path.read_text().replace(f':{self.target_port}"', f':{port}"'))
        start_thread(self.accept_connections, socket.create_server((LOOPBACK, port)))

    def accept_connections(self, server):
        while True:
            inbound = server.accept()[0]
            try:
                if self.is_refusing:
                    raise ConnectionRefusedError
                outbound = socket.create_connection((LOOPBACK, self.target_port))
            except OSError:
                inbound.close()
                continue
            self.sockets += [inbound, outbound]
            start_thread(self.forward_bytes, inbound, outbound)
            start_thread(self.forward_bytes, outbound, inbound)

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                self.forwarding.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def close_connections(self):
        for connection in list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def schedule_change(cluster):
    """Returns the arguments that activate the change. No gateway runs, so nothing else activates it."""
    public_key = cluster.run_command("keygen", "--next", "--name", REKEYED_VERIFIER).stdout.strip()
    key_path = f"nodes/{REKEYED_VERIFIER}/next.key"
    shutil.copy(cluster.directory / "administrator" / key_path, cluster.directory / REKEYED_VERIFIER / key_path)
    proposal_path, approval_path = cluster.directory / "proposal.json", cluster.directory / "approval.json"
    options = [f"--rekey={REKEYED_VERIFIER}={public_key}", "--remove=verifier-3"]
    cluster.run_command("epoch", "propose", *options, "--output", proposal_path)
    cluster.run_command("epoch", "approve", proposal_path, "--output", approval_path)
    arguments = ["epoch", "submit", proposal_path, approval_path]
    cluster.run_command(*arguments, "--no-wait")
    return arguments


def find_faults():
    with create_cluster(sequencer_count=1) as cluster:
        inbound = Proxy(cluster, SEQUENCER, VERIFIER, BASE_PORT + 50)
        outbound = Proxy(cluster, VERIFIER, SEQUENCER, BASE_PORT + 51)
        cluster.start_servers(*cluster.nodes)
        cluster.wait_for_ready(*cluster.nodes)
        arguments = schedule_change(cluster)
        time.sleep(2)

        outbound.is_refusing = True
        inbound.forwarding.clear()
        inbound.close_connections()
        outbound.close_connections()
        time.sleep(0.3)
        cluster.start_process("activation", cluster.build_command(*arguments))
        wait_until(lambda: cluster.get_status(VERIFIER).get("epoch") == 1, 60, f"{VERIFIER} enters epoch 1")
        time.sleep(1.5)
        inbound.forwarding.set()
        time.sleep(0.3)
        outbound.is_refusing = False

        height = cluster.wait_for_height(SEQUENCER)
        if poll_until(lambda: cluster.get_status(SEQUENCER).get("height", 0) > height, RESUME_TIMEOUT_SECONDS):
            return []
        problem = cluster.get_status(SEQUENCER).get("problem")
        return [
            f"every node runs and every link works, but the height stays {height} for "
            f"{RESUME_TIMEOUT_SECONDS} s: {problem}"
        ]


if __name__ == "__main__":
    run_case(find_faults)
