"""Runs each process of a cluster from its own cluster directory, as on separate machines."""

import contextlib
import shutil
import subprocess

from case_support import wait_until
from operator_support import start_cluster


class Hosts:
    def __init__(self, cluster):
        self.cluster, self.processes = cluster, {}
        cluster.run_command("cluster", "down", "--grace-period=2s")
        for name in cluster.urls:
            directory = self.get_directory(name)
            shutil.copytree(cluster.path, directory, ignore=shutil.ignore_patterns("data", "nodes", "gateway"))
            for path in ["gateway"] if name == "gateway" else [f"nodes/{name}", f"data/{name}"]:
                shutil.copytree(cluster.path / path, directory / path)
        # The administrator keeps the nodes' keys, for approvals.
        shutil.rmtree(cluster.path / "data")

    def get_directory(self, name):
        return self.cluster.root / f"host-{name}"

    def run_command(self, name, *arguments, **options):
        return self.cluster.run_command(*arguments, directory=self.get_directory(name), **options)

    def start_processes(self, names, prefix=()):
        for name in names:
            role = ["gateway"] if name == "gateway" else ["node", "--name", name]
            with open(self.get_directory(name) / "output.log", "a") as log:
                command = [*prefix, self.cluster.binary, *role, "--dir", self.get_directory(name)]
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(
            lambda: all(self.cluster.get_status(it) or self.processes[it].poll() is not None for it in names),
            30,
            f"{names} do not answer",
        )

    def kill_processes(self, names):
        for name in list(names):
            self.processes[name].kill()
            self.processes[name].wait()

    def read_log(self, name):
        return (self.get_directory(name) / "output.log").read_text()

    def wipe_node(self, name):
        shutil.rmtree(self.get_directory(name) / "data" / name)

    def restore_nodes(self, names, backup, *options):
        for name in names:
            self.wipe_node(name)
            self.run_command(name, "restore", name, "--input", backup, *options)

    def remove_epoch_files(self):
        for path in self.cluster.root.rglob("epochs.bin"):
            path.unlink()

    def recover_verifier(self, name, *options, check=True):
        self.kill_processes([name])
        result = self.run_command(name, "recover", name, "--accept-risk", *options, check=check)
        self.start_processes([name])
        return result


@contextlib.contextmanager
def start_hosts(*options, settings=None, **counts):
    """`settings` maps a prefix of node names to the text of their `node.toml`."""
    with start_cluster(*options, **counts) as cluster:
        for prefix, text in (settings or {}).items():
            cluster.write_settings(cluster.list_nodes(prefix), text)
        hosts = Hosts(cluster)
        try:
            hosts.start_processes(list(cluster.urls))
            cluster.wait_until_ready(cluster.urls)
            yield cluster, hosts
        finally:
            hosts.kill_processes(hosts.processes)


def restore_earlier_epoch(cluster, hosts, absent_node, min_boundary_height=0):
    """Resumes the log from a backup of epoch 0. `absent_node` stays stopped and wiped, with its `epochs.bin`."""
    nodes = [name for name in cluster.list_nodes() if name != absent_node]
    hosts.run_command(absent_node, "backup", absent_node, "--output=backup")
    while cluster.submit_transfer().get("height", 0) < min_boundary_height:
        pass
    cluster.change_epoch("--limit=max_holds=9000000")
    proof_path = hosts.get_directory(absent_node) / "epochs.bin"
    wait_until(proof_path.exists, 10, f"{proof_path} does not exist")
    hosts.kill_processes(hosts.processes)
    replaced_proofs = proof_path.read_bytes()
    hosts.remove_epoch_files()
    proof_path.write_bytes(replaced_proofs)
    hosts.wipe_node(absent_node)
    hosts.restore_nodes(nodes, "backup")
    hosts.start_processes(nodes)
    for name in cluster.list_nodes("verifier")[:3]:
        hosts.recover_verifier(name, "--without", absent_node)
    hosts.start_processes(["gateway"])
    cluster.wait_until_ready([*nodes, "gateway"])
    assert cluster.can_commit(30)
    return proof_path
