"""What the operating system, the supervisor and idle clients do to a process neither stops nor freezes it."""

import fcntl
import http.client
import os
import resource
import shutil
import signal
import socket
import ssl
import subprocess
from contextlib import ExitStack, closing

import pytest
from environment import LOOPBACK, get_binary_path, require_library, require_program, reserve_ports
from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until

NODE = "verifier-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Every payment needs NODE."""
    options = ["--sequencers=1", "--verifiers=2", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("environment"), *options) as cluster:
        yield cluster


def commit_transfer(cluster):
    transfer = make_transfer(1, 2, 1)
    wait_until(lambda: cluster.submit_transfers(transfer)[0]["status"] == "committed", "the transfer commits", 40)


def open_unwritable_output(kind, stack):
    if kind == "full_device":
        return stack.enter_context(open("/dev/full", "w"))
    reader, writer = os.pipe()
    stack.callback(os.close, writer)
    if kind == "closed_pipe":
        os.close(reader)
    else:
        stack.callback(os.close, reader)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    return writer


@pytest.mark.parametrize(
    ("server", "kind"), [(NODE, "closed_pipe"), (NODE, "full_device"), (NODE, "full_pipe"), (GATEWAY, "full_pipe")]
)
def test_server_pays_and_stops_although_standard_error_takes_nothing(cluster, server, kind):
    with ExitStack() as stack:
        process = stack.enter_context(cluster.replace_process(server, stderr=open_unwritable_output(kind, stack)))
        commit_transfer(cluster)
        if kind != "full_pipe":
            assert cluster.read_metric(server, "dropped_log_lines_total") > 0
        process.terminate()
        assert process.wait(30) == 0


def test_failing_command_keeps_its_exit_status_when_standard_error_is_full(cluster):
    with open("/dev/full", "w") as output:
        assert subprocess.run(cluster.build_command("token", "revoke", "absent"), stderr=output).returncode == 1


def test_sighup_without_tls_changes_nothing(cluster):
    pids = cluster.get_pids()
    for pid in pids.values():
        os.kill(pid, signal.SIGHUP)
    commit_transfer(cluster)
    assert cluster.get_pids() == pids


@pytest.mark.parametrize("server", [NODE, GATEWAY])
def test_sighup_loads_a_renewed_certificate_and_keeps_it_over_a_bad_one(cluster, server, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    host, port = cluster.get_http_address(server).split(":")

    def issue_certificate(key_path=key):
        command = [require_program("openssl", "openssl"), "req", "-x509", "-newkey", "ed25519", "-nodes"]
        subprocess.run([*command, "-subj", "/CN=a", "-keyout", key_path, "-out", certificate], check=True)
        return certificate.read_text()

    def fetch_certificate():
        try:
            return ssl.get_server_certificate((host, int(port)), timeout=5)
        except OSError:
            return None

    def read_problem_metric():
        with closing(http.client.HTTPSConnection(host, port, context=ssl._create_unverified_context())) as connection:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {cluster.token}"})
            return b'attestlog_problem{kind="tls_certificate"} 1' in connection.getresponse().read()

    first = issue_certificate()
    settings = f'http.tls_certificate = "{certificate}"\nhttp.tls_private_key = "{key}"\n'
    with cluster.replace_process(server, settings, wait=False) as process:
        wait_until(lambda: fetch_certificate() == first, "the first certificate is served", 30)
        issue_certificate(tmp_path / "another-key.pem")
        process.send_signal(signal.SIGHUP)
        wait_until(read_problem_metric, "the failed reload is reported", 30)
        assert fetch_certificate() == first
        renewed = issue_certificate()
        process.send_signal(signal.SIGHUP)
        wait_until(lambda: fetch_certificate() == renewed, "the renewed certificate is served", 30)
        wait_until(lambda: not read_problem_metric(), "the problem is cleared", 30)


def set_limit(kind, value):
    return lambda: resource.setrlimit(kind, (value, value))


@pytest.mark.parametrize(("server", "port"), [(NODE, "http"), (NODE, "client"), (NODE, "peer"), (GATEWAY, "http")])
def test_idle_connections_take_neither_the_last_files_nor_the_port(cluster, server, port, tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address = cluster.get_http_address(server) if port == "http" else cluster.addresses["nodes"][server][port]
    with ExitStack() as stack:
        log = stack.enter_context(open(tmp_path / "log", "w"))
        limit = set_limit(resource.RLIMIT_NOFILE, 1024)
        process = stack.enter_context(cluster.replace_process(server, preexec_fn=limit, stderr=log))
        # A node binds its peer port after it has loaded its state, so later than its HTTP port.
        wait_until(lambda: cluster.get_status(server)["ready"], f"{server} is ready", 30)
        for _ in range(1100):
            stack.enter_context(socket.create_connection((LOOPBACK, int(address.split(":")[1]))))
        wait_until(lambda: cluster.get_status(server), f"{server} answers", 30)
        commit_transfer(cluster)
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < (1000 if server == GATEWAY else 600)
    assert "Too many open files" not in (tmp_path / "log").read_text()


def test_too_little_address_space_is_reported_as_that(cluster):
    with cluster.replace_process(
        NODE, wait=False, preexec_fn=set_limit(resource.RLIMIT_AS, 16 << 30), stderr=subprocess.PIPE, text=True
    ) as process:
        message = process.communicate(timeout=30)[1]
    assert process.returncode == 1 and "ulimit -v" in message and "diverge" not in message, message


def test_setting_out_of_range_stops_the_start(cluster):
    settings = 'tuning.progress_timeout = "0s"\n'
    with cluster.replace_process(NODE, settings, wait=False, stderr=subprocess.PIPE, text=True) as process:
        message = process.communicate(timeout=30)[1]
        # The other processes can still be managed.
        assert GATEWAY in cluster.get_pids()
    assert process.returncode == 1 and "tuning.progress_timeout is 0s, but must be from 250ms" in message, message


def test_secrets_may_be_linked_and_readable_by_their_group(cluster, tmp_path):
    for name in [f"nodes/{NODE}/node.key", "gateway/gateway.key", "gateway/token"]:
        path = cluster.directory / name
        target = shutil.move(path, tmp_path / path.name)
        path.symlink_to(target)
        target.chmod(0o440)
    try:
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        commit_transfer(cluster)
        (tmp_path / "node.key").chmod(0o444)
        assert "mode 0444" in cluster.run_failing_command("node", "--name", NODE)
    finally:
        for link in [path for path in cluster.directory.rglob("*") if path.is_symlink()]:
            shutil.move(link.readlink(), link).chmod(0o600)


@pytest.mark.parametrize("host", ["::1", "ipv6-only.test"])
def test_cluster_runs_on_ipv6(tmp_path, host):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the loopback interface has no IPv6 address")
    (tmp_path / "hosts").write_text("::1 ipv6-only.test\n")
    resolver = {"LD_PRELOAD": require_library("libnss_wrapper.so", "libnss-wrapper")}
    environment = os.environ | resolver | {"NSS_WRAPPER_HOSTS": str(tmp_path / "hosts")}
    (tmp_path / "hosts.csv").write_text(f"name,host\nverifier-0,{host}\nsequencer-0,{host}\ngateway,{host}\n")

    def run_command(*arguments):
        command = [get_binary_path(), *arguments, "--dir", tmp_path / "cluster"]
        result = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    with reserve_ports() as port, ExitStack() as stack:
        run_command("init", "--hosts=hosts.csv", "--accounts=10", f"--base-port={port}")
        stack.callback(run_command, "cluster", "down")
        run_command("cluster", "up", "--timeout=60s")
        assert "committed" in run_command("transfer", "--debit=1", "--credit=2", "--amount=1")
        with closing(http.client.HTTPConnection("::1", port + 6)) as connection:
            connection.request("GET", "/openapi.json")
            assert connection.getresponse().status == 200
