"""No damaged key, certificate or token file puts a secret into a log, a status or an error, at any log level."""

import json
import re
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress

import pytest
from attestlog import Client, Genesis
from local_cluster import start_cluster
from tcp_relay import clear_network_variables, create_certificate

from harness.cluster import GATEWAY, wait_until

NODE = "observer-0"
LEAK_LENGTH = 16
DAMAGES = {
    "truncated": lambda text: text[: len(text) * 3 // 4].encode(),
    "joined": lambda text: " ".join(text.split() * 2).encode() + b"\n",
    "quoted": lambda text: json.dumps(text).encode(),
    "control_byte": lambda text: (text[: len(text) // 2] + "\x01" + text[len(text) // 2 :]).encode(),
    "not_utf8": lambda text: text.encode() + b"\xff",
}
TRANSFER = ["transfer", "--debit=1", "--credit=2", "--amount=1"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--sequencers=1", "--verifiers=4", "--observers=1", "--accounts=10"]
    with start_cluster(tmp_path_factory.mktemp("secrets"), *options) as cluster:
        create_certificate(cluster.directory, "tls")
        (cluster.directory / "tls.key").chmod(0o600)
        # A combined file can serve as the certificate, the key and the authority.
        text = "".join((cluster.directory / name).read_text() for name in ("tls.key", "tls.pem"))
        (cluster.directory / "tls.pem").write_text(text)
        cluster.secret_parts = collect_secret_parts(cluster.directory)
        yield cluster


@pytest.fixture(autouse=True)
def set_environment(cluster, monkeypatch):
    clear_network_variables(monkeypatch)
    monkeypatch.setenv("RUST_LOG", "trace")


def collect_secret_parts(directory):
    paths = [path for pattern in ("*.key", "*.seed", "token") for path in directory.rglob(pattern)]
    lines = [line for path in paths for line in path.read_text().split("\n") if not line.startswith("-----")]
    secrets = [line.removeprefix("attestlog_v2_") for line in lines]
    return {text[index : index + LEAK_LENGTH] for text in secrets for index in range(len(text) - LEAK_LENGTH + 1)}


def check_no_secret(cluster, output, context):
    """Also searches Rust's lists of decimal bytes, and the last column of hexadecimal dumps."""
    byte_lists = re.findall(r"\[((?:\d{1,3}, ){15,}\d{1,3})\]", output)
    decoded = "".join(chr(int(number)) for byte_list in byte_lists for number in byte_list.split(", "))
    text = output + decoded + "".join(line.split()[-1] for line in output.splitlines() if line.strip())
    assert not [part for part in cluster.secret_parts if part in text], f"{context}: {output[-2000:]}"


def iter_damages(path, text=None):
    """Gives `path` each damaged form of `text` or of its content in turn, and then restores it."""
    content = path.read_text()
    try:
        for name, damage in DAMAGES.items():
            path.write_bytes(damage(text or content))
            yield f"{path.name} is {name}"
    finally:
        path.write_text(content)


def create_tls_settings(cluster):
    prefix = cluster.directory / "tls"
    return f'http.tls_certificate = "{prefix}.pem"\nhttp.tls_private_key = "{prefix}.key"\n'


@contextmanager
def capture_server_log(cluster, name, path):
    """Runs the server `name` with TLS, and yields its process."""
    settings = create_tls_settings(cluster)
    with path.open("w") as log, cluster.replace_process(name, settings, wait=False, stderr=log) as process:
        yield process


@pytest.mark.parametrize(
    ("file_name", "arguments"),
    [
        ("client/operator.key", TRANSFER),
        ("client/token", ["balance", "1"]),
        ("client/token", ["audit", "--url={http}"]),
        ("tls.pem", ["audit", "--url={https}", "--ca-file={file}"]),
        ("tls.pem", ["audit", "--url={https}"]),
        (
            "tls.pem",
            ["bench", "--gateway", "--gateway-url={https}", "--gateway-ca={file}", "--rate=1", "--duration=1s"],
        ),
        ("tls.pem", ["sink", "--once", "--database=host=localhost port={port} user=a sslrootcert={file}"]),
        ("tls.key", ["sink", "--once", "--database=host=localhost port={port} user=a sslcert={pem} sslkey={file}"]),
        ("tokens.toml", ["token", "list"]),
    ],
    ids=lambda value: value if isinstance(value, str) else value[0],
)
def test_command_prints_no_secret_of_a_damaged_file(cluster, monkeypatch, file_name, arguments):
    path, url = cluster.directory / file_name, cluster.urls[GATEWAY]
    port = cluster.base_port + 99
    values = {"file": path, "pem": cluster.directory / "tls.pem", "port": port}
    arguments = [it.format(http=url, https=f"https://localhost:{port}", **values) for it in arguments]
    if arguments[0] == "audit":
        monkeypatch.setenv("SSL_CERT_FILE", str(cluster.directory / "tls.pem"))
    pasted_token = f'[tokens.a]\nhash = "{cluster.token}"\n' if file_name == "tokens.toml" else None
    for context in iter_damages(path, pasted_token):
        result = cluster.try_command(*arguments)
        assert result.returncode == 1, f"{context}: {result.stderr[-2000:]}"
        check_no_secret(cluster, result.stdout + result.stderr, context)


def test_revocation_does_not_print_a_token_that_is_given_as_its_name(cluster):
    check_no_secret(cluster, cluster.run_failing_command("token", "revoke", cluster.token), "token revoke")


def test_package_raises_no_secret_of_a_damaged_ca_file(cluster):
    path, genesis = cluster.directory / "tls.pem", Genesis.load_file(cluster.directory / "genesis.json")
    messages, url = [], f"https://localhost:{cluster.base_port + 99}"
    for _ in iter_damages(path):
        try:
            Client(genesis, gateway_urls=[url], gateway_token=cluster.token, ca_file=path).close()
        except ValueError as error:
            messages.append(repr(error))
    assert any("tls.pem" in message for message in messages)
    check_no_secret(cluster, "\n".join(messages), "Client")


@pytest.mark.parametrize(
    ("name", "file_names"),
    [
        (GATEWAY, ["gateway/gateway.key", "tls.key", "tokens.toml"]),
        (NODE, [f"nodes/{NODE}/node.key", "tls.key", "tokens.toml"]),
    ],
)
def test_server_logs_no_secret_of_a_damaged_file_at_its_start(cluster, tmp_path, name, file_names):
    with capture_server_log(cluster, name, tmp_path / "log") as process:
        process.kill()
        process.wait()
        for file_name in file_names:
            pasted_token = f'[tokens.a]\nhash = "{cluster.token}"\n' if file_name == "tokens.toml" else None
            for context in iter_damages(cluster.directory / file_name, pasted_token):
                result = subprocess.run(process.args, capture_output=True, text=True, timeout=60)
                assert result.returncode == 1 and file_name.split("/")[-1] in result.stderr, context
                check_no_secret(cluster, result.stdout + result.stderr, context)


def test_gateway_logs_no_secret_of_a_damaged_token(cluster, tmp_path):
    path = cluster.directory / "gateway/token"
    content, log_path = path.read_text(), tmp_path / "log"
    with log_path.open("w") as log:
        path.write_bytes(DAMAGES["quoted"](content))
        try:
            with cluster.replace_process(GATEWAY, wait=False, stderr=log):
                status = wait_until(lambda: find_refusal(cluster), "the nodes refuse the token")
                path.write_text(content)
        finally:
            path.write_text(content)
    check_no_secret(cluster, status + log_path.read_text(), "gateway/token")


def find_refusal(cluster):
    status = json.dumps(cluster.get_status(GATEWAY))
    return status if "token" in status else None


@pytest.mark.parametrize("name", [GATEWAY, NODE])
def test_server_shows_no_secret_of_a_damaged_file_at_a_reload(cluster, tmp_path, name):
    log_path, replies = tmp_path / "log", []
    url = f"https://localhost:{cluster.urls[name].rsplit(':', 1)[1]}/v1/status"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {cluster.token}"})
    context = ssl.create_default_context(cafile=cluster.directory / "tls.pem")

    def fetch_status():
        with suppress(OSError):
            try:
                replies.append(urllib.request.urlopen(request, context=context, timeout=30).read().decode())
            except urllib.error.HTTPError as error:
                replies.append(error.read().decode())
            return replies[-1]

    def reload_until(is_expected):
        process.send_signal(signal.SIGHUP)
        wait_until(lambda: (reply := fetch_status()) and is_expected(reply), f"{name} has reloaded")

    with capture_server_log(cluster, name, log_path) as process:
        wait_until(fetch_status, f"{name} answers")
        key_text = (cluster.directory / "tls.key").read_text()
        pasted_token = f'[tokens.a]\nhash = "{cluster.token}"\n'
        for file_name, text, message in [
            ("tls.key", key_text, "previous TLS certificate"),
            ("tls.pem", key_text, "previous TLS certificate"),
            ("tokens.toml", pasted_token, "tokens.toml is unreadable"),
        ]:
            path = cluster.directory / file_name
            content = path.read_text()
            for _ in iter_damages(path, text):
                reload_until(lambda reply, message=message: message in reply)
                path.write_text(content)
                reload_until(lambda reply, message=message: message not in reply)
    check_no_secret(cluster, "\n".join(replies) + log_path.read_text(), name)
