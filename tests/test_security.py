"""Credentials and limits, with default settings."""

import json
import re
import resource
import shutil
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from harness_cluster import expect_no_entries, open_socket, sign_envelope, submit_marker
from local_cluster import start_cluster

from harness.cluster import Cluster, wait_until
from harness.workload import create_transfers, generate_id

MEBIBYTE = 2**20
MEMORY_ALLOWANCE_BYTES = 768 * MEBIBYTE
SERVERS = ["gateway", "verifier-0", "sequencer-0", "observer-0"]
SUBMIT_PATHS = ["/v1/transfers", "/v1/operations", "/v1/envelopes", "/v1/submit/operations", "/v1/submit/envelope"]
MONITOR_PATHS = ["/v1/status", "/v1/nodes", "/metrics"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each process may allocate MEMORY_ALLOWANCE_BYTES more than it had at its start, and aborts beyond that."""
    options = ["--sequencers=2", "--verifiers=4", "--observers=1", "--accounts=10", "--id-window-after=5s"]
    with start_cluster(tmp_path_factory.mktemp("security"), *options) as cluster:
        status = cluster.run_json("cluster", "status")
        for pid in [status["gateway_pid"], *(node["pid"] for node in status["nodes"])]:
            data_kibibytes = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
            limit = data_kibibytes * 1024 + MEMORY_ALLOWANCE_BYTES
            resource.prlimit(pid, resource.RLIMIT_DATA, (limit, limit))
        yield cluster


def create_token(cluster, name, scopes):
    token = cluster.run_json("token", "create", name, "--scopes", scopes)["token"]
    for server in cluster.server_names:
        wait_until(lambda server=server: cluster.send_raw_request(server, "/metrics", token=token)[0] != 401, server)
    return token


def list_requests(cluster):
    """Returns a path and a body for every operation that the API describes."""
    bodies = {
        "/v1/transfers": {"transfers": create_transfers([(1, 2, 1)])},
        "/v1/envelopes": {"envelope": sign_envelope(cluster, create_transfers([(1, 2, 1)])).hex()},
    }
    paths = json.loads(cluster.send_raw_request("gateway", "/openapi.json", token="")[2])["paths"]
    requests = [
        (re.sub(r"{\w+}", "1", path), bodies.get(path, {}) if "post" in methods else None)
        for path, methods in paths.items()
        if path not in ["/openapi.json", "/health/live", "/health/ready"]
    ]
    assert len(requests) >= 12
    return requests


def copy_client_directory(cluster, directory, token):
    """Returns the cluster as a client with `token` sees it."""
    shutil.copytree(cluster.directory / "client", directory / "client")
    for name in ("genesis.json", "addresses.toml"):
        shutil.copy(cluster.directory / name, directory)
    (directory / "client" / "token").write_text(token)
    return Cluster(directory, cluster.binary)


@pytest.mark.parametrize("server", SERVERS)
def test_every_operation_needs_a_valid_token(cluster, server):
    stored_hash = re.search(r"[0-9a-f]{64}", (cluster.directory / "tokens.toml").read_text())[0]
    with expect_no_entries(cluster):
        for token in ["", "wrong", cluster.token[:-1], cluster.token + "0", stored_hash]:
            for path, body in list_requests(cluster):
                is_gateway_read = path.endswith(("/statement", "/renew", "/idempotency-keys/1"))
                is_served = server == "gateway" or not (path in SUBMIT_PATHS or is_gateway_read)
                status_code = cluster.send_raw_request(server, path, body, token)[0]
                assert status_code in ([401] if is_served else [401, 404, 405]), (path, token)


@pytest.mark.parametrize("scope", ["read", "monitor", "submit"])
def test_token_allows_only_its_scope(cluster, scope):
    token = create_token(cluster, f"only-{scope}", scope)
    with expect_no_entries(cluster):
        for path, body in list_requests(cluster):
            is_allowed = {
                "read": path not in SUBMIT_PATHS,
                "monitor": path in MONITOR_PATHS,
                "submit": path in SUBMIT_PATHS,
            }[scope]
            if not is_allowed and path != "/v1/time":
                assert cluster.send_raw_request("gateway", path, body, token)[0] == 403, path
    if scope == "read":
        assert cluster.send_raw_request("gateway", "/v1/accounts/1", token=token)[0] == 200


def test_client_port_refuses_a_submission_with_a_read_only_token(cluster, tmp_path):
    client = copy_client_directory(cluster, tmp_path, create_token(cluster, "client-port-reader", "read"))
    with expect_no_entries(cluster):
        assert client.run_json("balance", 4)["balance"] == "1000000"
        result = client.try_command("transfer", "--debit=4", "--credit=5", "--amount=1", "--timeout=2s")
        assert result.returncode != 0 and "scope" in result.stdout + result.stderr, result


def test_client_port_refuses_a_read_with_a_monitor_token(cluster, tmp_path):
    client = copy_client_directory(cluster, tmp_path, create_token(cluster, "client-port-monitor", "monitor"))
    assert client.try_command("balance", 4).returncode != 0


def test_revoked_token_is_refused_on_both_ports(cluster, tmp_path):
    token = create_token(cluster, "revoked", "read,submit")
    client = copy_client_directory(cluster, tmp_path, token)
    open_connection = client.create_client("verifier-0")
    assert open_connection.send_request("/v1/accounts/1")[0] == 200
    cluster.run_command("token", "revoke", "revoked")
    for server in cluster.server_names:
        wait_until(lambda server=server: cluster.send_raw_request(server, "/metrics", token=token)[0] == 401, server)
    assert open_connection.send_request("/v1/accounts/1")[0] == 401
    result = client.try_command("balance", 1)
    assert result.returncode != 0 and "unknown or revoked" in result.stderr, result


def test_envelope_of_a_revoked_signer_never_enters_the_log(cluster, tmp_path):
    keygen = [cluster.binary, "keygen", "--dir", tmp_path, "--name", "operator", "--json"]
    public_key = json.loads(subprocess.check_output(keygen))["public_key"]
    cluster.run_command("signer", "add", public_key, "--permissions", "transfer")

    def submit_envelope(transfers):
        signer_index = len(cluster.genesis["signers"])
        envelope = sign_envelope(cluster, transfers, signer_index, tmp_path / "client" / "operator.key")
        return cluster.create_client("gateway").send_request("/v1/envelopes", {"envelope": envelope.hex()})

    assert submit_envelope(create_transfers([(6, 7, 1)]))[1]["results"][0]["status"] == "committed"
    cluster.run_command("signer", "revoke", public_key)
    with expect_no_entries(cluster):
        transfers = create_transfers([(6, 7, 1)])
        status_code, reply = submit_envelope(transfers)
        assert status_code == 403 and "revoked" in reply["detail"], reply
        gateway, path = cluster.create_client("gateway"), f"/v1/transfers/{transfers[0]['id']}"
        wait_until(lambda: gateway.send_request(path)[1].get("status") == "expired", "the id expires")


def test_peer_outside_the_genesis_is_rejected(cluster, tmp_path):
    """The outsider's own genesis lists the real verifiers' keys and addresses, so it dials and trusts them."""
    rows = ["name,host,port,public_key"]
    for node in cluster.genesis["nodes"][:4]:
        host, port = cluster.addresses["nodes"][node["name"]]["peer"].split(":")
        rows.append(f"{node['name']},{host},{port},{node['public_key']}")
    # Another loopback address keeps the ports that the cluster reserved free for the outsider.
    rows.append(f"sequencer-0,127.0.0.2,{port},")
    (tmp_path / "hosts.csv").write_text("\n".join(rows))
    directory = ["--dir", tmp_path / "outsider"]
    subprocess.run([cluster.binary, "init", *directory, "--hosts", tmp_path / "hosts.csv", "--accounts=10"], check=True)
    log_path = tmp_path / "outsider.log"
    with expect_no_entries(cluster), log_path.open("w") as log, ExitStack() as cleanup:
        outsider = subprocess.Popen([cluster.binary, "node", *directory, "--name", "sequencer-0"], stderr=log)
        cleanup.callback(outsider.wait)
        cleanup.callback(outsider.kill)
        wait_until(
            lambda: "on the peer port: connection refused" in cluster.read_output("verifier-0"), "it is rejected"
        )
        wait_until(lambda: "connection refused: the listener belongs to" in log_path.read_text(), "it learns why")


def test_node_does_not_start_with_a_key_outside_the_genesis(cluster, tmp_path):
    impostor = copy_client_directory(cluster, tmp_path, cluster.token)
    shutil.copy(cluster.directory / "tokens.toml", tmp_path)
    subprocess.run([cluster.binary, "keygen", "--dir", tmp_path, "--name", "sequencer-0"], check=True)
    result = impostor.try_command("node", "--name", "sequencer-0")
    assert result.returncode == 1 and "which it has in epoch 0" in result.stderr, result


def test_secrets_are_private_and_stay_out_of_the_logs(cluster):
    patterns = ["client/*", "gateway/*.key", "gateway/token", "nodes/*/node.key"]
    paths = [path for pattern in patterns for path in cluster.directory.glob(pattern)]
    assert len(paths) >= 12
    shared_paths = [*cluster.directory.rglob("output.log"), *cluster.directory.glob("*.*")]
    shared_text = "".join(path.read_text() for path in shared_paths)
    for path in paths:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600, path
        assert path.read_text().strip() not in shared_text, path
    for path in cluster.directory.glob("data/**/*"):
        # Running nodes rename and remove files.
        with suppress(FileNotFoundError):
            assert not path.stat().st_mode & stat.S_IRWXO or not (cluster.directory / "data").stat().st_mode & 1, path


def create_single_transfers(count):
    return [transfer for _ in range(count) for transfer in create_transfers([(1, 2, 1)])]


@pytest.mark.parametrize(
    ("path", "limit", "create_body"),
    [
        ("/v1/transfers", 8192, lambda count: {"transfers": create_single_transfers(count)}),
        ("/v1/transfers?receipts=true", 1024, lambda count: {"transfers": create_single_transfers(count)}),
        ("/v1/transfers/lookup", 1024, lambda count: {"ids": [generate_id() for _ in range(count)]}),
    ],
)
def test_count_limit_is_exact(cluster, path, limit, create_body):
    with expect_no_entries(cluster):
        status_code, _, reply = cluster.send_raw_request("gateway", path, create_body(limit + 1))
        assert status_code == 413 and str(limit) in reply.decode().replace(",", ""), reply
    status_code, _, reply = cluster.send_raw_request("gateway", path, create_body(limit))
    assert status_code == 200 and len(json.loads(reply)["results"]) == limit


@pytest.mark.parametrize("server", ["gateway", "verifier-0"])
def test_page_size_and_wait_are_lowered(cluster, server):
    for _ in range(2):
        cluster.send_raw_request("gateway", "/v1/transfers", {"transfers": create_single_transfers(6000)})
    end_position = submit_marker(cluster) + 1
    client = cluster.create_client(server)
    assert 0 < len(client.send_request(f"/v1/log?from=0&limit={2**31}")[1]["entries"]) <= 10_000
    assert client.send_request(f"/v1/log?from={end_position}&wait_ms={2**31}")[1]["entries"] == []


def send_header(connection, cluster, path, *fields):
    lines = [f"POST {path} HTTP/1.1", "Host: test", f"Authorization: Bearer {cluster.token}", *fields, "", ""]
    connection.sendall("\r\n".join(lines).encode())


def read_status_code(connection):
    return int(connection.makefile("rb").readline().split()[1])


@pytest.mark.parametrize("server", SERVERS)
def test_oversized_header_or_body_is_refused_without_being_read(cluster, server):
    address, path = cluster.get_http_address(server), "/v1/transfers/lookup"
    with expect_no_entries(cluster):
        with open_socket(address) as connection:
            send_header(connection, cluster, path, "Padding: " + "x" * 17 * 1024)
            assert read_status_code(connection) == 431
        with open_socket(address) as connection:
            send_header(connection, cluster, path, f"Content-Length: {2**40}")
            assert read_status_code(connection) == 413
        with open_socket(address) as connection:
            send_header(connection, cluster, path, "Transfer-Encoding: chunked")
            with pytest.raises(ConnectionError):
                for _ in range(2 * MEMORY_ALLOWANCE_BYTES // MEBIBYTE):
                    connection.sendall(b"100000\r\n" + b" " * MEBIBYTE + b"\r\n")


@pytest.mark.parametrize("server", ["gateway", "verifier-0"])
def test_unfinished_bodies_cannot_exhaust_memory(cluster, server):
    def send_most_of_a_body(connection):
        with suppress(ConnectionError):
            send_header(connection, cluster, "/v1/transfers/lookup", f"Content-Length: {4 * MEBIBYTE}")
            connection.sendall(b" " * (4 * MEBIBYTE - 1))

    with expect_no_entries(cluster), ExitStack() as cleanup, ThreadPoolExecutor(16) as pool:
        # Together they hold 1.2 GiB.
        connections = [cleanup.enter_context(open_socket(cluster.get_http_address(server))) for _ in range(300)]
        list(pool.map(send_most_of_a_body, connections))
        assert cluster.fetch_status(server)["ready"]


@pytest.mark.parametrize("port", ["peer", "client"])
def test_idle_handshakes_do_not_stop_the_log(cluster, port):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as cleanup:
        addresses = [cluster.addresses["nodes"][name][port] for name in cluster.list_names("sequencer")]
        connections = [cleanup.enter_context(open_socket(address)) for address in addresses for _ in range(1200)]
        cluster.run_command("transfer", "--debit=1", "--credit=2", "--amount=1")
        with suppress(ConnectionResetError):
            assert connections[0].recv(1) == b""
