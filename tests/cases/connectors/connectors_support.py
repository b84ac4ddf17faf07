"""Shared code of the scenarios for `feed`, `sink`, `export`, `import`, `audit` and `compare`."""

import contextlib
import json
import shutil
import subprocess
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

from case_support import BASE_PORT, BINARY, run_program, wait_until
from retention_settings import format_retention

SHORT_ID_WINDOW = ["--id-window-after=2s", "--id-window-before=1s"]


def run_command(*arguments, directory="cluster", check=True, timeout=120, prefix=()):
    """Runs attestlog with `--dir directory`, or without that option if `directory` is None."""
    return run_program([*prefix, BINARY, *arguments, *(["--dir", directory] if directory else [])], check, timeout)


def run_json(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


@contextlib.contextmanager
def start_cluster(*options, accounts="--accounts=20", observer_count=1):
    """Starts a cluster in a temporary working directory, and yields the output of `cluster status`."""
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        topology = ["--verifiers=4", "--sequencers=2", f"--observers={observer_count}", accounts]
        try:
            yield run_json("cluster", "up", *topology, f"--base-port={BASE_PORT}", *options)
        finally:
            run_command("cluster", "down", "--grace-period=1s", check=False)


@contextlib.contextmanager
def start_command(*arguments, directory="cluster", **options):
    """Runs attestlog in the background, and kills it at the end of the block."""
    options.setdefault("stderr", subprocess.DEVNULL)
    process = subprocess.Popen([BINARY, *map(str, arguments), "--dir", str(directory)], **options)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def restore_cluster(status):
    """Loses every data directory, and resumes the log from the directory `backup`."""
    run_command("cluster", "down", "--grace-period=1s")
    for path in list(Path("cluster").rglob("epochs.bin")):
        path.unlink()
    for node in status["nodes"]:
        shutil.rmtree(Path("cluster/data", node["name"]))
        run_command("restore", node["name"], "--input=backup")
    run_command("recover", "--accept-risk")
    run_command("cluster", "up")


def create_client_directory(path):
    """Copies the three files that a tool on another machine needs."""
    Path(path, "client").mkdir(parents=True)
    for name in ["genesis.json", "addresses.toml", "client/token"]:
        shutil.copy(Path("cluster", name), Path(path, name))
    return path


def submit_transfer(amount, debit=1, credit=2):
    """With `SHORT_ID_WINDOW`, a stall of 2 s lets the id expire. It then has no effect, so a new one is sent once."""
    arguments = ["transfer", f"--debit={debit}", f"--credit={credit}", f"--amount={amount}"]
    try:
        return run_json(*arguments)
    except RuntimeError as error:
        if "has expired without an outcome" not in str(error):
            raise
    return run_json(*arguments)


def send_request(base_url, path, token, body=None):
    """Returns the HTTP status code and the JSON body."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(urllib.request.Request(base_url + path, data, headers), timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.load(response)


def read_positions(*paths):
    """Returns the `position` of each complete line of the feed files at `paths`."""
    lines = [line for path in paths if Path(path).exists() for line in Path(path).read_bytes().splitlines(True)]
    return [json.loads(line)["position"] for line in lines if line.endswith(b"\n")]


def enable_retention(names):
    """Restarts the cluster with a retention of 1 s on the nodes `names`. It needs `SHORT_ID_WINDOW`."""
    run_command("cluster", "down", "--grace-period=1s")
    for name in names:
        path = Path("cluster/nodes", name, "node.toml")
        path.write_text(format_retention("1s") + "tuning.snapshot_interval_entries = 500\n" + path.read_text())
    run_command("cluster", "up")


def wait_for_pruning(status, names, height):
    """Returns once each of the nodes `names` has pruned the block at `height`."""
    urls = [node["url"] for node in status["nodes"] if node["name"] in names]

    def read_start_height(url):
        return send_request(url, "/v1/status", status["token"])[1]["history_start_height"]

    wait_until(lambda: all(read_start_height(url) > height for url in urls), 120, f"height {height} is pruned")
