"""A disk error stops that node, and nothing else."""

import shutil
import subprocess

import pytest
from faulty_cluster import VERIFIERS, check_gap

from harness.cluster import wait_until


def check_clean_stop(cluster, name, message):
    wait_until(lambda: name not in cluster.list_running_nodes(), f"{name} has stopped")
    output = cluster.read_output(name)
    assert "panicked" not in output
    # Other threads can still log after the line that gives the cause of the exit.
    error = [line for line in output.splitlines() if line.startswith("error: ")][-1]
    assert message in error and str(cluster.directory / "data" / name) in error
    cluster.commit_transfer()


def test_disk_errors_stop_only_their_nodes(faulty_cluster):
    cluster = faulty_cluster.start_cluster()
    stop_trickle, wait_for_report = cluster.start_trickle(), cluster.start_load(4)
    errors = [("full", "No space left on device"), ("failed_sync", "Input/output error")]
    for verifier, (fault, message) in zip(VERIFIERS, errors, strict=False):
        for name in [verifier, cluster.wait_for_head()["sequencer"]]:
            cluster.set_faults([name], disk=fault)
            check_clean_stop(cluster, name, message)
    assert wait_for_report()["unresolved_count"] == 0
    check_gap("longest latency", stop_trickle())
    cluster.check_recovery()
    assert not cluster.list_reports(VERIFIERS, "amnesia"), "a vote left a node before its record was durable"


def test_full_file_system_stops_verifier_until_space_is_freed(faulty_cluster):
    name, mount_point = VERIFIERS[0], faulty_cluster.directory / "data" / VERIFIERS[0]
    cluster = faulty_cluster.start_cluster(stakes=[1] * 4)
    cluster.run_command("cluster", "stop", name)
    saved_directory = mount_point.rename(cluster.working_directory / "saved")
    mount_point.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", mount_point]).returncode:
        pytest.skip("mounting a tmpfs needs CAP_SYS_ADMIN")
    cluster.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    shutil.copytree(saved_directory, mount_point, dirs_exist_ok=True)
    cluster.run_command("cluster", "start", name)
    with open(mount_point / "filler", "wb", buffering=0) as filler, pytest.raises(OSError, match="No space left"):
        while True:
            filler.write(bytes(1 << 20))

    # The node runs until it has filled its preallocated journal.
    while name in cluster.list_running_nodes():
        assert cluster.start_load(3, rate=100_000)()["unresolved_count"] == 0
    check_clean_stop(cluster, name, "No space left on device")
    (mount_point / "filler").unlink()
    cluster.check_recovery()
    assert not cluster.list_reports([name], "amnesia")
