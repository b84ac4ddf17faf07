"""`token create` and `token revoke` take effect, or fail loudly."""

import json
import os
import shutil
import socket
import subprocess
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import make_transfer, start_cluster

from harness.cluster import GATEWAY, Cluster, wait_until

NOBODY = 65534


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=1", "--verifiers=1", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("tokens"), *options) as cluster:
        yield cluster


def create_token(cluster, name, scopes="submit,read"):
    return cluster.run_json("token", "create", name, "--scopes", scopes)["token"]


def try_payment(cluster, token):
    return cluster.send_raw_request(GATEWAY, "/v1/transfers", {"transfers": [make_transfer(1, 2, 1)]}, token)[0]


def copy_gateway_files(cluster, directory):
    shutil.copytree(cluster.directory / GATEWAY, directory / GATEWAY)
    for name in ["genesis.json", "addresses.toml", "tokens.toml"]:
        shutil.copy(cluster.directory / name, directory)
    return Cluster(directory, cluster.binary)


@pytest.mark.skipif(os.geteuid() != 0, reason="running the gateway as another user needs root")
@pytest.mark.parametrize("umask", [0o027, 0o077])
def test_root_with_any_umask_changes_the_tokens_of_another_users_gateway(cluster, umask):
    # Another user cannot enter pytest's temporary directories.
    with tempfile.TemporaryDirectory() as directory:
        copy = copy_gateway_files(cluster, Path(directory))
        copy.binary = shutil.copy(cluster.binary, directory)
        token, path = create_token(copy, "first"), copy.directory / "tokens.toml"
        path.chmod(0o640)
        for owned_path in [copy.directory, *copy.directory.rglob("*")]:
            os.chown(owned_path, NOBODY, NOBODY)

        def run_as_root(*arguments):
            return subprocess.check_output(copy.build_command("token", *arguments), umask=umask, text=True).strip()

        with cluster.replace_process(GATEWAY, command=copy.build_command(GATEWAY), user=NOBODY, group=NOBODY):
            assert try_payment(cluster, token) == 200
            run_as_root("revoke", "first")
            assert try_payment(cluster, token) == 401
            assert (path.stat().st_uid, path.stat().st_gid, path.stat().st_mode & 0o777) == (NOBODY, NOBODY, 0o640)
            token = run_as_root("create", "second", "--scopes=submit")
            assert try_payment(cluster, token) == 200

            os.chown(path, 0, 0)
            wait_until(lambda: try_payment(cluster, token) == 503, "the unreadable file is noticed", 30)
            path.unlink()
            assert try_payment(cluster, run_as_root("create", "third", "--scopes=submit")) == 200


def test_directories_that_link_to_one_file_change_it_concurrently(cluster, tmp_path):
    copy = copy_gateway_files(cluster, tmp_path)
    (tmp_path / "tokens.toml").unlink()
    (tmp_path / "tokens.toml").symlink_to(cluster.directory / "tokens.toml")
    revoked_tokens = [create_token(cluster, f"old-{index}") for index in range(8)]

    def replace_token(index):
        directory = [cluster, copy][index % 2]
        directory.run_command("token", "revoke", f"old-{index}")
        return create_token(directory, f"new-{index}")

    with ThreadPoolExecutor(8) as pool:
        new_tokens = list(pool.map(replace_token, range(8)))
    assert [try_payment(cluster, token) for token in revoked_tokens + new_tokens] == [401] * 8 + [200] * 8
    assert (tmp_path / "tokens.toml").is_symlink()


@pytest.mark.parametrize("kind", ["hard-link", "bind-mount"])
def test_gateway_that_holds_only_the_inode_never_misses_a_revocation(cluster, tmp_path, kind):
    host, container = (copy_gateway_files(cluster, tmp_path / name) for name in ["host", "container"])
    path, container_path = host.directory / "tokens.toml", container.directory / "tokens.toml"
    container_path.unlink()
    with path.open() as file:
        if kind == "hard-link":
            os.link(path, container_path)
        else:
            # Like a bind mount, this path stays on its inode when the file is replaced. It needs no privilege.
            container_path.symlink_to(f"/proc/{os.getpid()}/fd/{file.fileno()}")
        with cluster.replace_process(GATEWAY, command=container.build_command(GATEWAY)):
            for name in ["first", "second"]:
                token = create_token(host, name)
                assert try_payment(cluster, token) == 200
                host.run_command("token", "revoke", name)
                assert try_payment(cluster, token) == 401
            if kind == "bind-mount":
                token = create_token(host, "removed-by-a-rename")
                assert try_payment(cluster, token) == 200
                os.replace(shutil.copy(cluster.directory / "tokens.toml", tmp_path), path)
                wait_until(lambda: try_payment(cluster, token) == 503, "the replacement is noticed", 30)


def test_invalid_file_stops_every_token_and_the_readiness(cluster):
    token, path = create_token(cluster, "removed-by-hand"), cluster.directory / "tokens.toml"
    text = path.read_text()
    stored_hash = tomllib.loads(text)["tokens"]["removed-by-hand"]["hash"]
    try:
        path.write_text(text.replace(f'"{stored_hash}"', ""))
        wait_until(lambda: b"token_file" in cluster.send_raw_request(GATEWAY, "/health/ready")[2], "not ready", 30)
        transfer = make_transfer(1, 2, 1)
        assert cluster.send_raw_request(GATEWAY, "/v1/transfers", {"transfers": [transfer]}, token)[0] == 503
    finally:
        path.write_text(text)
    assert try_payment(cluster, token) == 200
    assert cluster.fetch_json(f"/v1/transfers/{transfer['id']}")["status"] == "pending"


def start_request(cluster, token, request_line, headers=""):
    host, port = cluster.get_http_address(GATEWAY).split(":")
    connection = socket.create_connection((host, int(port)), timeout=30)
    connection.sendall(f"{request_line} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n{headers}\r\n".encode())
    return connection


def test_payment_whose_body_ends_after_the_revocation_is_refused(cluster):
    token, body = create_token(cluster, "slow"), json.dumps({"transfers": [make_transfer(3, 4, 1)]}).encode()
    headers = f"Content-Length: {len(body)}\r\nExpect: 100-continue\r\n"
    with start_request(cluster, token, "POST /v1/transfers", headers) as connection:
        assert connection.recv(1000).startswith(b"HTTP/1.1 100")
        cluster.run_command("token", "revoke", "slow")
        connection.sendall(body)
        assert connection.recv(1000).startswith(b"HTTP/1.1 401")


def test_long_poll_delivers_nothing_that_was_logged_after_the_revocation(cluster):
    token = create_token(cluster, "follower")
    position = cluster.submit_transfers(make_transfer(1, 2, 1))[0]["position"]
    with start_request(cluster, token, f"GET /v1/log?from={position + 1}&wait_ms=5000") as connection:
        cluster.run_command("token", "revoke", "follower")
        cluster.submit_transfers(make_transfer(1, 2, 1))
        assert connection.recv(1000).startswith(b"HTTP/1.1 401")
